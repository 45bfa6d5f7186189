package checkpoint

import (
	"errors"
	"runtime"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// denyPtraceRequest makes request fail with errno on the calling thread, which ends with its goroutine.
func denyPtraceRequest(t *testing.T, request uint32, errno unix.Errno) {
	const firstArgumentOffset = 16 // in struct seccomp_data
	runtime.LockOSThread()
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_PTRACE, Jf: 3},
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: firstArgumentOffset},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: request, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(errno)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	err := unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0)
	if _, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, 0, uintptr(unsafe.Pointer(&program))); errno != 0 {
		err = errors.Join(err, errno)
	}
	require.NoError(t, err)
}

func TestCheckSupportNamesMissingFeature(t *testing.T) {
	require.NoError(t, CheckSupport())
	t.Run("ptrace", func(t *testing.T) {
		denyPtraceRequest(t, unix.PTRACE_TRACEME, unix.EPERM)
		require.ErrorContains(t, CheckSupport(), "needs ptrace")
	})
	t.Run("XSAVE", func(t *testing.T) {
		denyPtraceRequest(t, unix.PTRACE_GETREGSET, unix.ENODEV) // The result of the kernel's xstateregs_get.
		require.ErrorContains(t, CheckSupport(), "needs a CPU with XSAVE")
	})
}
