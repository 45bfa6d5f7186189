package image

import (
	"errors"
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// Limits on what an image can hold.
const (
	// InheritedDescriptorLimit bounds the descriptors of the namespace's init
	// that an app can inherit.
	InheritedDescriptorLimit = 24

	// MaxWorkingSetSize bounds a process's ReadSet, and also its WriteSet.
	MaxWorkingSetSize = 64 << 20

	maxDescriptorNumber = 1 << 20
	maxTimerID          = 1 << 16 // a restore creates and deletes every lower ID
	minExtendedState    = 576     // the legacy area and the XSAVE header
)

var reservedRange = Range{syscallvm.ReservedStart, syscallvm.ReservedEnd}

// Validate checks that every index in s is in range, that every segment lies in
// the first dataSize bytes of the image, and that no address points into the
// stub. The last check matters because the values come from an untrusted app,
// and the restore program runs with a capability.
func (s *State) Validate(dataSize uint64) error {
	for index := range s.Inodes {
		inode := &s.Inodes[index]
		if err := validateSegments(inode.Segments, Range{0, inode.Size}, dataSize); err != nil {
			return fmt.Errorf("file %q: %w", inode.Path, err)
		}
	}
	for index := range s.Files {
		if !s.isValidFile(index) {
			return fmt.Errorf("open file %d of kind %d has an invalid reference", index, s.Files[index].Kind)
		}
	}
	if !hasIndex(s.Files, s.Listener) || s.Files[s.Listener].Kind != FileSocket {
		return fmt.Errorf("listener index %d is not a socket", s.Listener)
	}
	live := map[int]*Process{}
	for index := range s.Processes {
		process := &s.Processes[index]
		if process.PID <= InitPID || live[process.PID] != nil || process.ParentPID != InitPID && live[process.ParentPID] == nil {
			return fmt.Errorf("process %d with parent %d is not part of a tree", process.PID, process.ParentPID)
		}
		if process.Zombie {
			continue
		}
		live[process.PID] = process
		if err := s.validateProcess(process, dataSize); err != nil {
			return fmt.Errorf("process %d: %w", process.PID, err)
		}
	}
	if root := live[RootPID]; root == nil || root.ParentPID != InitPID {
		return fmt.Errorf("root pid %d is not a live child of init", RootPID)
	}
	for _, patch := range s.Patches {
		target := Range{patch.Address, patch.Address + uint64(max(len(patch.Data), patch.RandomLength))}
		if process := live[patch.PID]; process == nil || !process.IsWritable(target) {
			return fmt.Errorf("patch of %d bytes at %#x is not in writable memory of process %d", target.Size(), patch.Address, patch.PID)
		}
	}
	return nil
}

func hasIndex[T any](table []T, index int) bool { return index >= 0 && index < len(table) }

func (s *State) isValidDescriptor(number, file int) bool {
	return number >= 0 && number < maxDescriptorNumber && hasIndex(s.Files, file)
}

func (s *State) isValidFile(index int) bool {
	file := &s.Files[index]
	if slices.ContainsFunc(file.Watches, func(watch Watch) bool { return !s.isValidDescriptor(watch.Number, watch.File) }) {
		return false
	}
	switch file.Kind {
	case FileInherited:
		return file.Number >= 0 && file.Number < InheritedDescriptorLimit
	case FileInode, FileProc:
		return hasIndex(s.Inodes, file.Inode)
	case FilePipe:
		return hasIndex(s.Files[:index+1], file.Peer) && s.Files[file.Peer].Kind == FilePipe && s.Files[file.Peer].Peer == file.Peer
	case FileSocketPair, FileLoopbackConnection:
		return file.Peer == NoIndex || hasIndex(s.Files, file.Peer) && s.Files[file.Peer].Peer == index
	}
	return file.Kind <= FileKeptConnection
}

func (s *State) validateProcess(process *Process, dataSize uint64) error {
	if process.Executable != NoIndex && !hasIndex(s.Inodes, process.Executable) {
		return fmt.Errorf("executable index %d is out of range", process.Executable)
	}
	var previousEnd uint64
	for index := range process.Mappings {
		mapping := &process.Mappings[index]
		err := validateSegments(mapping.Segments, mapping.Range, dataSize)
		switch {
		case mapping.Start < previousEnd || mapping.Start >= mapping.End:
			err = errors.New("it is empty or out of order")
		case mapping.Overlaps(reservedRange):
			err = fmt.Errorf("it overlaps the range %#x-%#x that restores reserve", reservedRange.Start, reservedRange.End)
		case mapping.Kind == MappingFile && !hasIndex(s.Inodes, mapping.Inode):
			err = fmt.Errorf("inode index %d is out of range", mapping.Inode)
		}
		if err != nil {
			return fmt.Errorf("mapping %#x-%#x: %w", mapping.Start, mapping.End, err)
		}
		previousEnd = mapping.End
	}
	for _, descriptor := range process.Descriptors {
		if !s.isValidDescriptor(descriptor.Number, descriptor.File) {
			return fmt.Errorf("descriptor %d with file index %d is out of range", descriptor.Number, descriptor.File)
		}
	}
	remainingSize := uint64(2 * MaxWorkingSetSize)
	for _, pages := range slices.Concat(process.ReadSet, process.WriteSet) {
		if pages.Size() > remainingSize || pages.End > previousEnd {
			return fmt.Errorf("working set range %#x-%#x is out of range", pages.Start, pages.End)
		}
		remainingSize -= pages.Size()
	}
	previousID := -1
	for _, timer := range process.Timers {
		if timer.ID <= previousID || timer.ID > maxTimerID {
			return fmt.Errorf("POSIX timer ID %d is out of order or above the maximum of %d", timer.ID, maxTimerID)
		}
		previousID = timer.ID
	}
	if len(process.Threads) == 0 || process.Threads[0].ID != process.PID {
		return errors.New("the main thread is missing")
	}
	for index := range process.Threads {
		thread := &process.Threads[index]
		if len(thread.ExtendedState) < minExtendedState {
			return fmt.Errorf("thread %d has an XSAVE area of %d bytes", thread.ID, len(thread.ExtendedState))
		}
		if address := thread.RemainingTime.Address; address != 0 && !process.IsWritable(Range{address, address + 16}) {
			return fmt.Errorf("the timeout of thread %d at %#x is not in writable memory", thread.ID, address)
		}
		for _, address := range []uint64{thread.ClearTIDAddress, thread.RobustList, thread.RseqAddress} {
			if reservedRange.Overlaps(Range{address, address + PageSize}) {
				return fmt.Errorf("thread %d registered the address %#x, which restores reserve", thread.ID, address)
			}
		}
	}
	return nil
}

func validateSegments(segments []Segment, bounds Range, dataSize uint64) error {
	for _, segment := range segments {
		if !bounds.Contains(segment.Range) || !(Range{0, dataSize}).Contains(Range{segment.Offset, segment.Offset + segment.Size()}) {
			return fmt.Errorf("segment %#x-%#x at offset %d is out of range", segment.Start, segment.End, segment.Offset)
		}
		bounds.Start = segment.End
	}
	return nil
}

// IsWritable reports whether writable mappings cover target.
func (p *Process) IsWritable(target Range) bool {
	const protectionWrite = 2
	for index := range p.Mappings {
		mapping := &p.Mappings[index]
		if mapping.Protection&protectionWrite == 0 || target.Start < mapping.Start || target.Start >= mapping.End {
			continue
		}
		if mapping.Contains(target) {
			return true
		}
		target.Start = mapping.End
	}
	return false
}
