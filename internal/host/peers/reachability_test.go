package peers

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/host/core/escrow"
)

// startFullListener returns the connection that fills the accept queue of a new listener. The kernel drops further SYNs.
func startFullListener(t *testing.T) *net.TCPConn {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	socket, err := listener.SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) { require.NoError(t, unix.Listen(int(fd), 0)) }))
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestUnansweredSYNEndsTheCheckBeforeTheDialTimeout(t *testing.T) {
	t.Parallel()
	sender := newTestHost(t.Context(), pkitest.NewIssuer(t)(pki.RoleHost, "sender"), startFullListener(t).RemoteAddr().String())
	require.Eventually(t, func() bool { // A stall of this process can prolong a check.
		startTime, deliveryCount := time.Now(), len(sender.deliveries)
		sender.checkReachability("home")
		return len(sender.deliveries) > deliveryCount && time.Since(startTime) < escrow.FailureTimeout
	}, time.Minute, time.Millisecond)
}

// A starved process runs the timer of a check after the kernel has completed the handshake.
func TestEstablishedSocketHasNoUnansweredSYN(t *testing.T) {
	socket, err := startFullListener(t).SyscallConn()
	require.NoError(t, err)
	require.False(t, hasUnansweredSYN(socket))
}
