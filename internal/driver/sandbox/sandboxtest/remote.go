//go:build linux

package sandboxtest

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// The link that AddRemoteMachine creates.
const (
	HostDevice    = "host0"
	HostAddress   = "198.51.100.1"
	RemoteDevice  = "remote0"
	RemoteAddress = "198.51.100.2"
)

// AddRemoteMachine links a second network namespace to that of
// EnterPrivateNetwork. The sockets that listen opens, on the calling goroutine,
// belong to it, so instances can reach them at RemoteAddress.
func AddRemoteMachine(t *testing.T, listen func()) {
	t.Helper()
	require.True(t, IsChild(t), "call EnterPrivateNetwork first")
	runtime.LockOSThread() // after a failure the thread stays locked, and ends with the test
	host, err := os.Open("/proc/thread-self/ns/net")
	require.NoError(t, err)
	defer host.Close()
	require.NoError(t, unix.Unshare(unix.CLONE_NEWNET))
	require.NoError(t, netlink.LinkAdd(&netlink.Veth{
		LinkAttrs: netlink.LinkAttrs{Name: RemoteDevice}, PeerName: HostDevice, PeerNamespace: netlink.NsFd(host.Fd()),
	}))
	AddAddress(t, "lo", "")
	AddAddress(t, RemoteDevice, RemoteAddress)
	listen()
	require.NoError(t, unix.Setns(int(host.Fd()), unix.CLONE_NEWNET))
	runtime.UnlockOSThread()
	AddAddress(t, HostDevice, HostAddress)
}
