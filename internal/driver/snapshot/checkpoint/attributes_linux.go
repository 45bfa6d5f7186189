package checkpoint

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// saveMemoryAttributes saves or rejects the settings of an address space. The app cannot have changed
// one whose query the kernel or the sandbox refuses, and the next injected call reports an exit.
func (p *process) saveMemoryAttributes() error {
	const getRegistrations = 1 << 9
	leader := p.threads[0]
	if flags, err := leader.Syscall(p.syscallAddress, unix.SYS_PRCTL, unix.PR_GET_MDWE); err == nil && flags != 0 {
		return newUnsupportedError("the restriction PR_SET_MDWE")
	}
	if flags, err := leader.Syscall(p.syscallAddress, unix.SYS_PRCTL, unix.PR_GET_THP_DISABLE); err == nil {
		p.HugePageDisabling = flags
	}
	if registrations, err := leader.Syscall(p.syscallAddress, unix.SYS_MEMBARRIER, getRegistrations); err == nil {
		p.BarrierRegistrations = registrations
		return nil
	}
	// Linux before 6.3 has no query. Each private command fails without its registration, which is the next bit.
	for _, command := range []uint64{1 << 3, 1 << 5, 1 << 7} {
		if _, err := leader.Syscall(p.syscallAddress, unix.SYS_MEMBARRIER, command); err == nil {
			p.BarrierRegistrations |= command << 1
		}
	}
	return nil
}

// saveThreadPolicies saves each thread's timer slack, and rejects a NUMA policy other than the inherited one.
func (p *process) saveThreadPolicies() (err error) {
	var inheritedPolicy int32
	_, _, _ = unix.Syscall6(unix.SYS_GET_MEMPOLICY, uintptr(unsafe.Pointer(&inheritedPolicy)), 0, 0, 0, 0, 0) // fails without NUMA
	for index, thread := range p.threads {
		var policy int32
		if p.queryKernel(thread, &policy, unix.SYS_GET_MEMPOLICY, outputAddress) == nil && policy != 0 && policy != inheritedPolicy {
			return newUnsupportedError("a thread with NUMA policy %d", policy)
		}
		if p.Threads[index].TimerSlack, err = thread.Syscall(p.syscallAddress, unix.SYS_PRCTL, unix.PR_GET_TIMERSLACK); err != nil {
			return err
		}
	}
	return nil
}

// injectPathCall makes the leader call a system call whose arguments are a path and an integer.
func (p *process) injectPathCall(number int, path string, argument uint64) (uint64, error) {
	if len(path) >= image.PageSize {
		return 0, unix.ENAMETOOLONG
	}
	if _, err := p.memory.WriteAt([]byte(path+"\x00"), outputAddress); err != nil {
		return 0, err
	}
	return p.threads[0].Syscall(p.syscallAddress, number, outputAddress, argument)
}

// saveLastPID reads the counter through the app, because the file shows that of its reader's namespace.
func (s *saver) saveLastPID(p *process) error {
	const maxLength = 16
	if p.PID != image.RootPID {
		return nil
	}
	descriptor, err := p.injectPathCall(unix.SYS_OPEN, "/proc/sys/kernel/ns_last_pid", unix.O_RDONLY)
	if errors.Is(err, unix.EMFILE) {
		return newUnsupportedError("a main process without a free descriptor")
	} else if err != nil {
		return fmt.Errorf("open ns_last_pid: %w", err)
	}
	var text [maxLength]byte
	readErr := p.queryKernel(p.threads[0], &text, unix.SYS_READ, descriptor, outputAddress, maxLength)
	_, closeErr := p.threads[0].Syscall(p.syscallAddress, unix.SYS_CLOSE, descriptor)
	_, parseErr := fmt.Sscanf(string(text[:]), "%d", &s.state.LastPID)
	return errors.Join(readErr, closeErr, parseErr)
}
