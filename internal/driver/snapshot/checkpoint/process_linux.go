package checkpoint

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// outputAddress is a page that receives the output of injected system calls.
const outputAddress = syscallvm.ReservedEnd - image.PageSize

// Resources that kcmp compares.
const (
	kcmpFile, kcmpMemory, kcmpDescriptors, kcmpFilesystem = 0, 1, 2, 3
	kcmpEpollTarget                                       = 7
)

func isSameResource(firstPID, secondPID, resource, firstIndex, secondIndex int) (bool, error) {
	order, err := compareResources(firstPID, secondPID, resource, firstIndex, secondIndex)
	return order == 0 && err == nil, err
}

// compareResources returns -1, 0 or 1 for the kernel's arbitrary but stable order.
func compareResources(firstPID, secondPID, resource, firstIndex, secondIndex int) (int, error) {
	order, _, errno := unix.Syscall6(unix.SYS_KCMP, uintptr(firstPID), uintptr(secondPID), uintptr(resource), uintptr(firstIndex), uintptr(secondIndex), 0)
	if errno != 0 {
		return 0, fmt.Errorf("kcmp of resource type %d (needs CONFIG_CHECKPOINT_RESTORE): %w", resource, errno)
	}
	return decodeResourceOrder(order), nil
}

// decodeResourceOrder converts the result of kcmp. A failure counts as 1.
func decodeResourceOrder(result uintptr) int { return [...]int{0, -1, 1}[min(result, 2)] }

// queryKernel injects a system call that writes to outputAddress, and decodes
// what it wrote into output.
func (p *process) queryKernel(thread *tracee.Thread, output any, number int, arguments ...uint64) error {
	if _, err := thread.Syscall(p.syscallAddress, number, arguments...); err != nil {
		return err
	}
	return p.readValue(outputAddress, output)
}

func (p *process) readValue(address uint64, output any) error {
	return binary.Read(io.NewSectionReader(p.memory, int64(address), image.PageSize), binary.LittleEndian, output)
}

func (s *saver) saveProcesses() error {
	for _, process := range s.processes {
		if !process.Zombie {
			if err := s.saveProcess(process); err != nil {
				return process.wrapError(err)
			}
		}
	}
	return nil
}

func (s *saver) saveProcess(p *process) error {
	if err := s.checkSupported(p); err != nil {
		return err
	}
	areas, err := procfs.ReadAreas(p.hostPID, "smaps")
	if err != nil {
		return err
	}
	if p.memory, err = procfs.OpenMemory(p.hostPID); err != nil {
		return err
	}
	areas = p.removeStubAreas(areas)
	if err := p.abortRestartableSequences(); err != nil {
		return err
	}
	if err := p.prepareInjection(areas); err != nil {
		return err
	}
	// Timers precede signals, so that an expiry between the two is not lost.
	for _, step := range []func(*process) error{
		s.saveClocks, s.saveLastPID, s.saveAttributes, (*process).checkSystemVObjects, (*process).saveMemoryAttributes, s.saveLimits,
		(*process).saveLayout, s.saveThreads, (*process).saveThreadPolicies, s.saveCPUTimes, s.countWaitingThreads,
		s.saveRemainingTimes, s.saveTimers, (*process).saveSignals,
	} {
		if err := cmp.Or(step(p), s.checkAbort()); err != nil {
			return err
		}
	}
	if err := s.saveMappings(p, areas); err != nil {
		return err
	}
	p.dropConstantTimeouts()
	s.invalidateLibraryIDs(p, areas)
	return s.checkPathAccess(p)
}

// checkSupported rejects what a restore would silently drop.
func (s *saver) checkSupported(p *process) error {
	if p.threads[0].WasStopped {
		return newUnsupportedError("a process that a signal has stopped")
	}
	for _, link := range []string{"root", "ns/mnt", "ns/net", "ns/user", "ns/pid_for_children"} {
		own, ownErr := os.Readlink(procfs.FormatPath(p.hostPID, link))
		expected, err := os.Readlink(procfs.FormatPath(s.InitPID, link))
		if err != nil {
			return err
		}
		if ownErr != nil || own != expected {
			return newUnsupportedError("a changed root directory or namespace (%s)", link)
		}
	}
	for resource, name := range map[int]string{kcmpMemory: "an address space", kcmpDescriptors: "a descriptor table", kcmpFilesystem: "a working directory"} {
		if shared, err := isSameResource(p.hostPID, p.status.GetInt("PPid"), resource, 0, 0); err != nil {
			return err
		} else if shared {
			return newUnsupportedError("%s shared with the parent process", name)
		}
		for _, thread := range p.threads[1:] {
			if shared, err := isSameResource(p.hostPID, thread.ID, resource, 0, 0); err != nil {
				return err
			} else if !shared {
				return newUnsupportedError("%s private to one thread", name)
			}
		}
	}
	return nil
}

// prepareInjection finds a syscall instruction and maps the output page.
func (p *process) prepareInjection(areas []procfs.Area) error {
	index := slices.IndexFunc(areas, func(area procfs.Area) bool { return area.Path == "[vdso]" })
	if index < 0 || areas[index].AnonymousBytes != 0 {
		return newUnsupportedError("an unmapped or modified vDSO")
	}
	code := make([]byte, areas[index].Size())
	if _, err := p.memory.ReadAt(code, int64(areas[index].Start)); err != nil {
		return err
	}
	offset := bytes.Index(code, []byte{0x0f, 0x05})
	if offset < 0 {
		return errors.New("the vDSO has no syscall instruction")
	}
	p.syscallAddress = areas[index].Start + uint64(offset)
	if err := p.selectStubInstruction(); err != nil {
		return err
	}
	_, err := p.threads[0].Syscall(p.syscallAddress, unix.SYS_MMAP, outputAddress, image.PageSize,
		unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON|unix.MAP_FIXED_NOREPLACE)
	if errors.Is(err, unix.EEXIST) {
		return newUnsupportedError("memory at the reserved address %#x", outputAddress)
	}
	if err != nil {
		return err
	}
	p.hasOutputPage = true
	_, err = p.threads[0].Syscall(p.syscallAddress, unix.SYS_MSYNC, outputAddress, image.PageSize, unix.MS_INVALIDATE)
	if errors.Is(err, unix.EBUSY) { // The new page is locked.
		return newUnsupportedError("the setting of mlockall(MCL_FUTURE)")
	}
	return err
}

func (s *saver) saveAttributes(p *process) error {
	directory, deleted, err := s.readPathLink(p.hostPID, "cwd")
	if err != nil {
		return err
	} else if deleted {
		return newUnsupportedError("the deleted working directory %q", directory)
	}
	p.WorkingDirectory = directory
	executable, deleted, err := s.readPathLink(p.hostPID, "exe")
	if err != nil {
		return err
	}
	if deleted {
		p.Executable, err = s.saveDeletedExecutable(p, executable)
		if err != nil {
			return err
		}
	} else {
		p.Executable = s.internPath(executable)
	}
	p.Umask = int(p.status.GetNumber("Umask", 8))

	const queryPersonality = 0xffffffff
	if p.Personality, err = p.threads[0].Syscall(p.syscallAddress, unix.SYS_PERSONALITY, queryPersonality); procfs.IsGone(err) {
		return err // if seccomp denies the call, the app cannot have changed the value
	}
	// pkey_alloc returns the lowest free key, or fails on a CPU that has none.
	if key, err := p.threads[0].Syscall(p.syscallAddress, unix.SYS_PKEY_ALLOC); err == nil && key > 0 {
		p.ProtectionKeyCount = uint8(key - 1)
		_, _ = p.threads[0].Syscall(p.syscallAddress, unix.SYS_PKEY_FREE, key) // the next call reports an exit
	}
	dumpable, err := p.threads[0].Syscall(p.syscallAddress, unix.SYS_PRCTL, unix.PR_GET_DUMPABLE)
	var subreaper int32
	err = errors.Join(err, p.queryKernel(p.threads[0], &subreaper, unix.SYS_PRCTL, unix.PR_GET_CHILD_SUBREAPER, outputAddress))
	p.Dumpable, p.ChildSubreaper = dumpable == 1, subreaper != 0
	return errors.Join(err, p.status.Err())
}

// saveLimits saves the limits that differ from those of init. RLIMIT_NOFILE is
// always saved, because a restore raises it temporarily.
func (s *saver) saveLimits(p *process) error {
	own, err := procfs.ReadLimits(p.hostPID)
	if err != nil {
		return err
	}
	inherited, err := procfs.ReadLimits(s.InitPID)
	for _, limit := range own {
		if limit.Resource == unix.RLIMIT_NOFILE || !slices.Contains(inherited, limit) {
			p.Limits = append(p.Limits, limit)
		}
	}
	return err
}

func (p *process) saveLayout() error {
	stat, err := procfs.ReadStat(p.hostPID)
	if err != nil {
		return err
	}
	programBreak, err := p.threads[0].Syscall(p.syscallAddress, unix.SYS_BRK)
	if err != nil {
		return err
	}
	field := &stat.Numbers
	p.Layout = [11]uint64{
		field[26], field[27], // code
		field[45], field[46], // data
		field[47], programBreak, // heap
		field[28],            // stack
		field[48], field[49], // arguments
		field[50], field[51], // environment
	}
	p.AuxiliaryVector, err = os.ReadFile(procfs.FormatPath(p.hostPID, "auxv"))
	return err
}
