//go:build linux

// Package sandboxtest runs a test in a child process with another network
// namespace or user, which a Go process cannot change for itself.
package sandboxtest

import (
	"net"
	"os"
	"os/exec"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"github.com/vishvananda/netlink"

	"cirrus.example/cirrus/internal/driver/fusemount"
)

const childVariable = "CIRRUS_TEST_CHILD"

// IsChild reports whether this process was started by NewChildCommand for t.
func IsChild(t *testing.T) bool { return os.Getenv(childVariable) == t.Name() }

// NewChildCommand returns a command that runs only the top-level test t.
func NewChildCommand(t *testing.T) *exec.Cmd {
	command := exec.CommandContext(t.Context(), "/proc/self/exe", "-test.run=^"+t.Name()+"$")
	if deadline, hasDeadline := t.Deadline(); hasDeadline { // The child times out first, so that its stacks are reported.
		command.Args = append(command.Args, "-test.timeout="+(time.Until(deadline)*9/10).String())
	}
	command.Env = append(os.Environ(), childVariable+"="+t.Name())
	return command
}

// AddUserNamespace makes a child root in a new user namespace.
func AddUserNamespace(attributes *syscall.SysProcAttr) {
	attributes.Cloneflags |= syscall.CLONE_NEWUSER
	attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
	attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
}

// RunChild runs command, and fails t with its output if it fails.
func RunChild(t *testing.T, command *exec.Cmd) {
	t.Helper()
	command.Args = append(command.Args, "-test.v="+strconv.FormatBool(testing.Verbose()))
	output, err := command.CombinedOutput()
	require.NoError(t, err, "%s", output)
	t.Logf("%s", output)
}

// EnterPrivateNetwork reruns t in a new network namespace whose only device is
// loopback. It returns true there, and false in the original process once the
// rerun has ended.
func EnterPrivateNetwork(t *testing.T, flags ...string) bool {
	t.Helper()
	if IsChild(t) {
		AddAddress(t, "lo", "")
		return true
	}
	command := NewChildCommand(t)
	command.Args = append(command.Args, flags...)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if os.Geteuid() != 0 {
		AddUserNamespace(command.SysProcAttr)
	}
	RunChild(t, command)
	return false
}

// AddAddress brings a device of the private network up and, unless address is
// empty, adds address/24 to it.
func AddAddress(t *testing.T, device, address string) {
	t.Helper()
	require.True(t, IsChild(t), "call EnterPrivateNetwork first")
	link, err := netlink.LinkByName(device)
	require.NoError(t, err)
	require.NoError(t, netlink.LinkSetUp(link))
	if address != "" {
		require.NoError(t, netlink.AddrAdd(link, &netlink.Addr{IPNet: &net.IPNet{IP: net.ParseIP(address), Mask: net.CIDRMask(24, 32)}}))
	}
}

// SkipWithoutArtifactFilesystem skips the test on a machine where instances read their files unverified.
func SkipWithoutArtifactFilesystem(t testing.TB) {
	mount, err := fusemount.Start(fusemount.Config{IsPrivileged: os.Geteuid() == 0, WatchedPID: os.Getpid(), IsDetached: true})
	if err != nil {
		t.Skipf("the machine cannot mount the artifact file system: %v", err)
	}
	mount.AbortConnection()
	syscall.Close(mount.Device)
	syscall.Close(mount.Root)
}
