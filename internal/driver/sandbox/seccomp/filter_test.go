//go:build linux

package seccomp

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/bpf"
	"golang.org/x/sys/unix"
)

func TestFilterVerdicts(t *testing.T) {
	machine, err := bpf.NewVM(buildFilter())
	require.NoError(t, err)
	// runFilter returns the errno of a call, or zero if it is allowed.
	runFilter := func(architecture, number uint32, socket [3]uint32) unix.Errno {
		// The library's interpreter loads big-endian words.
		data, err := binary.Append(nil, binary.BigEndian, [16]uint32{0: number, 1: architecture, 4: socket[0], 6: socket[1], 8: socket[2]})
		require.NoError(t, err)
		verdict, err := machine.Run(data)
		require.NoError(t, err)
		require.Contains(t, []int{unix.SECCOMP_RET_ALLOW, unix.SECCOMP_RET_ERRNO}, verdict&unix.SECCOMP_RET_ACTION_FULL)
		return unix.Errno(verdict & unix.SECCOMP_RET_DATA)
	}
	for number := range uint32(600) {
		var expected unix.Errno
		if slices.Contains(forbiddenCalls, number) {
			expected = unix.EPERM
		} else if slices.Contains(unavailableCalls, number) || number > highestReviewedCall {
			expected = unix.ENOSYS
		}
		require.Equal(t, expected, runFilter(unix.AUDIT_ARCH_X86_64, number, [3]uint32{unix.AF_UNIX}), "call %d", number)
		require.Equal(t, unix.ENOSYS, runFilter(unix.AUDIT_ARCH_I386, number, [3]uint32{unix.AF_UNIX}))
		require.Equal(t, unix.ENOSYS, runFilter(unix.AUDIT_ARCH_X86_64, number|1<<30, [3]uint32{unix.AF_UNIX}), "x32")
	}
	require.Equal(t, unix.EPERM, runFilter(unix.AUDIT_ARCH_X86_64, unix.SYS_IOCTL, [3]uint32{0, unix.TIOCSETD}))
	for socket, expected := range map[[3]uint32]unix.Errno{
		{unix.AF_INET, unix.SOCK_STREAM | unix.SOCK_CLOEXEC, 0}:      0,
		{unix.AF_INET6, unix.SOCK_DGRAM, unix.IPPROTO_UDP}:           0,
		{unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_ROUTE}:         0,
		{unix.AF_UNIX, unix.SOCK_SEQPACKET, 0}:                       0,
		{unix.AF_INET, unix.SOCK_STREAM, unix.IPPROTO_MPTCP}:         unix.EPROTONOSUPPORT,
		{unix.AF_INET, unix.SOCK_STREAM, unix.IPPROTO_SCTP}:          unix.EPROTONOSUPPORT,
		{unix.AF_INET, unix.SOCK_SEQPACKET, 0}:                       unix.EPROTONOSUPPORT,
		{unix.AF_INET6, unix.SOCK_SEQPACKET | unix.SOCK_NONBLOCK, 0}: unix.EPROTONOSUPPORT,
		{unix.AF_NETLINK, unix.SOCK_RAW, unix.NETLINK_NETFILTER}:     unix.EPROTONOSUPPORT,
		{unix.AF_VSOCK, unix.SOCK_STREAM, 0}:                         unix.EAFNOSUPPORT,
	} {
		require.Equal(t, expected, runFilter(unix.AUDIT_ARCH_X86_64, unix.SYS_SOCKET, socket), "family, type and protocol %v", socket)
	}
}
