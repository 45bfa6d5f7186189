package checkpoint

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
)

// abortRestartableSequences creates p.Threads, and moves each thread that is in
// an rseq critical section to its abort handler, as the kernel does after a
// preemption. It precedes any injection, which clears the evidence.
func (p *process) abortRestartableSequences() error {
	for _, traced := range p.threads {
		var registration struct {
			address           uint64
			length, signature uint32
			_                 uint64
		}
		if _, err := traced.Request(unix.PTRACE_GET_RSEQ_CONFIGURATION, unsafe.Sizeof(registration), unsafe.Pointer(&registration)); err != nil {
			return err
		}
		thread := image.Thread{
			Registers: image.Registers(traced.Registers), SignalMask: traced.SignalMask,
			RseqAddress: registration.address, RseqLength: registration.length, RseqSignature: registration.signature,
		}
		var sectionAddress uint64
		var section struct{ _, Start, Length, AbortAddress uint64 }
		// A null pointer at either level fails to read.
		if p.readValue(registration.address+8, &sectionAddress) == nil && p.readValue(sectionAddress, &section) == nil &&
			thread.Registers.Rip-section.Start < section.Length {
			thread.Registers.Rip, traced.Registers.Rip = section.AbortAddress, section.AbortAddress
			if err := unix.PtraceSetRegs(traced.ID, &traced.Registers); err != nil {
				return err
			}
		}
		p.Threads = append(p.Threads, thread)
	}
	return nil
}

func (s *saver) saveThreads(p *process) error {
	for index, traced := range p.threads {
		if err := cmp.Or(s.saveThread(p, traced, &p.Threads[index]), s.checkAbort()); err != nil {
			return err
		}
	}
	return nil
}

func (s *saver) saveThread(p *process, traced *tracee.Thread, thread *image.Thread) error {
	const niceField = 19
	status, statusErr := procfs.ReadFields(traced.ID, "status")
	stat, statErr := procfs.ReadStat(traced.ID)
	name, nameErr := procfs.ReadText(traced.ID, "comm")
	if err := errors.Join(statusErr, statErr, nameErr); err != nil {
		return err
	}
	if status.GetInt("Seccomp_filters") > s.sandboxFilterCount {
		return newUnsupportedError("a seccomp filter that the app installed")
	}
	if err := s.checkScheduling(status, stat); err != nil {
		return err
	}
	thread.ID, thread.Name, thread.Nice = status.GetInt("NSpid"), strings.TrimSuffix(name, "\n"), int(stat.Numbers[niceField])

	if s.state.IsMultiUser {
		var err error
		if thread.Credentials, err = p.readCredentials(traced, status, s.IDs); err != nil {
			return err
		}
	}

	var listSize uint64
	if _, _, errno := unix.Syscall(unix.SYS_GET_ROBUST_LIST, uintptr(traced.ID), uintptr(unsafe.Pointer(&thread.RobustList)), uintptr(unsafe.Pointer(&listSize))); errno != 0 {
		return fmt.Errorf("get_robust_list of thread %d: %w", thread.ID, errno)
	}
	var deathSignal int32
	err := errors.Join(
		status.Err(),
		saveExtendedState(traced, thread),
		p.queryKernel(traced, &thread.SignalStack, unix.SYS_SIGALTSTACK, 0, outputAddress),
		p.queryKernel(traced, &thread.ClearTIDAddress, unix.SYS_PRCTL, unix.PR_GET_TID_ADDRESS, outputAddress),
		p.queryKernel(traced, &deathSignal, unix.SYS_PRCTL, unix.PR_GET_PDEATHSIG, outputAddress))
	thread.ParentDeathSignal = int(deathSignal)
	if err == nil && isInContinuedSleep(&traced.Registers) {
		return p.saveContinuedSleep(thread)
	}
	p.identifyRestartedCall(&thread.Registers)
	return err
}

func saveExtendedState(traced *tracee.Thread, thread *image.Thread) error {
	// A signal frame has no space for the AMX components, which come last.
	const noteXState, inUseOffset, componentsAMX, sizeWithoutAMX = 0x202, 512, 3 << 17, 2696
	area := make([]byte, sizeWithoutAMX)
	vector := unix.Iovec{Base: &area[0], Len: uint64(len(area))}
	if _, err := traced.Request(unix.PTRACE_GETREGSET, noteXState, unsafe.Pointer(&vector)); err != nil {
		return err
	}
	if binary.LittleEndian.Uint64(area[inUseOffset:])&componentsAMX != 0 {
		return newUnsupportedError("the AMX tile state of thread %d", thread.ID)
	}
	thread.ExtendedState = area[:vector.Len]
	return nil
}
