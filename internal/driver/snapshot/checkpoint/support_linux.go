package checkpoint

import (
	"fmt"
	"os/exec"
	"runtime"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
)

// CheckSupport returns an error if this machine can take no checkpoint at all. It reads
// the registers of a child process that is stopped before its first instruction.
func CheckSupport() error {
	runtime.LockOSThread() // Only the thread that started the child may trace it.
	defer runtime.UnlockOSThread()
	child := exec.Command("/proc/self/exe")
	// As with an instance, the user namespace gives an unprivileged host CAP_SYS_PTRACE over the child.
	child.SysProcAttr = &syscall.SysProcAttr{Ptrace: true, Pdeathsig: syscall.SIGKILL, Cloneflags: syscall.CLONE_NEWUSER}
	if err := child.Start(); err != nil {
		return fmt.Errorf("a host needs ptrace; check kernel.yama.ptrace_scope and the seccomp profile: %w", err)
	}
	defer func() { _, _ = child.Process.Kill(), child.Wait() }()
	if _, err := unix.Wait4(child.Process.Pid, nil, 0, nil); err != nil {
		return fmt.Errorf("wait for a traced process: %w", err)
	}
	var state [64]byte
	vector := unix.Iovec{Base: &state[0], Len: uint64(len(state))}
	if _, err := (&tracee.Thread{ID: child.Process.Pid}).Request(unix.PTRACE_GETREGSET, unix.NT_X86_XSTATE, unsafe.Pointer(&vector)); err != nil {
		return fmt.Errorf("a host needs a CPU with XSAVE; check the virtual machine's CPU model and the kernel parameter noxsave: %w", err)
	}
	return nil
}
