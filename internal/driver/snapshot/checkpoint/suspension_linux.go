package checkpoint

import (
	"encoding/binary"
	"errors"
	"io"
	"net/netip"
	"slices"
	"unsafe"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

var reservedRange = image.Range{Start: syscallvm.ReservedStart, End: syscallvm.ReservedEnd}

func isReserved(address uint64) bool {
	return reservedRange.Overlaps(image.Range{Start: address, End: address + 1})
}

// Suspension makes Save write an image that is valid for one restore. If Save fails before
// Commit, the app continues as after SIGSTOP and SIGCONT. After any error other than
// that of CheckAbort or a TransientError, it cannot be saved again.
type Suspension struct {
	// Parent is nil if the instance was booted.
	Parent *Parent
	// CheckAbort is called between short steps. Save returns its error.
	CheckAbort func() error
	// Awaited is closed once a wake may wait for Save, which then stops yielding to wakes.
	Awaited <-chan struct{}
	// VerifyConnection accepts an outbound TCP connection if its other end has no data in transit. If that
	// end has closed the connection, it must repeat unreadData and the close when the restore connects.
	VerifyConnection func(source, destination netip.AddrPort, unreadData []byte) error
	// RecreatesDirectory, if set, reports whether the caller restores the directory at sandboxPath on a new
	// tmpfs, by creating each entry once, in the reverse order of its listing.
	RecreatesDirectory func(sandboxPath string) bool
	// Commit is called when the image is complete. If it returns nil, the app never runs again.
	Commit func() error
}

type suspensionState struct {
	isCommitted     bool
	newHotPageCount int
	pageHistories   []byte // a workingset.PageHistory for each page of the image
	readSetSize     uint64
	pageBuffer      []byte
	// isPythonProcess describes the process that is being saved.
	isPythonProcess bool
}

func (s *saver) checkAbort() error {
	if s.Suspension == nil {
		return nil
	}
	return s.Suspension.CheckAbort()
}

// checkAbortAt takes each page's address or position, and calls checkAbort once per MiB.
func (s *saver) checkAbortAt(position uint64) error {
	if position%(1<<20) != 0 {
		return nil
	}
	return s.checkAbort()
}

func (s *saver) checkRestoreComplete() error {
	for _, p := range s.processes {
		for _, thread := range p.threads {
			if isReserved(thread.Registers.Rip) && !isInContinuedSleep(&thread.Registers) {
				return &TransientError{errors.New("a thread still executes the restore program")}
			}
		}
	}
	return nil
}

func (p *process) isRestored() bool { return p.imageFile.Inode != 0 }

// removeStubAreas sets p.imageFile, and returns the areas that belong to the app.
func (p *process) removeStubAreas(areas []procfs.Area) []procfs.Area {
	index := slices.IndexFunc(areas, func(area procfs.Area) bool { return area.Start == plan.MarkerAddress })
	if index < 0 {
		return areas
	}
	p.imageFile = areas[index].File
	return slices.DeleteFunc(areas, func(area procfs.Area) bool { return reservedRange.Contains(area.Range) })
}

// selectStubInstruction injects the calls of a restored process from the stub's code,
// which the guard ignores. The guard could not trace a thread that Save traces.
func (p *process) selectStubInstruction() error {
	if !p.isRestored() {
		return nil
	}
	var instruction [2]byte
	if err := p.readValue(syscallvm.SyscallAddress, &instruction); err != nil || instruction != [2]byte{0x0f, 0x05} {
		return newUnsupportedError("modified memory at the reserved address %#x", syscallvm.SyscallAddress)
	}
	p.syscallAddress = syscallvm.SyscallAddress
	return nil
}

// addRestoredCPUTimes adds what the guard adds when the app reads its CPU time.
func (s *saver) addRestoredCPUTimes(p *process) {
	var address uint64
	var header plan.CPUTimeHeader
	if p.readValue(plan.CPUTimePointerAddress, &address) != nil || p.readValue(address, &header) != nil || header.PID != int64(p.PID) {
		return
	}
	p.CPUTime, p.ChildrenCPUTime = p.CPUTime.Add(header.Self), p.ChildrenCPUTime.Add(header.Children)
	for _, entry := range readTable[plan.ThreadCPUTime](p, address+uint64(unsafe.Sizeof(header)), header.ThreadCount) {
		if index := slices.IndexFunc(p.Threads, func(thread image.Thread) bool { return int64(thread.ID) == entry.ID }); index >= 0 {
			p.Threads[index].CPUTime = p.Threads[index].CPUTime.Add(entry.CPUTime)
		}
	}
	for _, entry := range readTable[plan.ProcessCPUTime](p, header.ProcessTableAddress, header.ProcessCount) {
		if entry.ReaperPID != header.PID {
			continue
		}
		if index := slices.IndexFunc(s.processes, func(child *process) bool { return int64(child.PID) == entry.PID }); index < 0 {
			p.ChildrenCPUTime = p.ChildrenCPUTime.Add(entry.Self).Add(entry.Children)
		} else if child := s.processes[index]; child.Zombie { // A live child has its own header.
			child.CPUTime, child.ChildrenCPUTime = child.CPUTime.Add(entry.Self), child.ChildrenCPUTime.Add(entry.Children)
		}
	}
}

// readTable returns the entries of a table of CPU times, or nil if it is unreadable.
func readTable[T any](p *process, address, count uint64) []T {
	entries := make([]T, min(count, plan.MaxCPUTimeEntryCount))
	if binary.Read(io.NewSectionReader(p.memory, int64(address), int64(binary.Size(entries))), binary.LittleEndian, entries) != nil {
		return nil
	}
	return entries
}
