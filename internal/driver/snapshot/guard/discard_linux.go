package guard

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// discardPages maps zeros over the call's part of each of c.imageAreas, and keeps MADV_DONTFORK and the flags of a locked area.
// It stops at an area whose lock makes the call fail. isComplete reports that the call has nothing left to do.
func (c *blockedCall) discardPages(thread *tracee.Thread) (isComplete bool, err error) {
	addresses, advice := c.getAddresses(), uint32(c.arguments[2])
	exclusions, err := c.readForkExclusions()
	if err != nil {
		return false, err
	}
	var discardedSize uint64
	for _, area := range c.imageAreas {
		part := area.Intersect(addresses)
		flags, err := findLockedAreaFlags(thread, part.Start)
		if err != nil || slices.Contains(flags, "lo") && advice != unix.MADV_DONTNEED_LOCKED {
			return false, err
		}
		if slices.ContainsFunc(exclusions, part.Overlaps) {
			flags = append(flags, "dc")
		}
		if err := replaceWithZeros(thread, region{Range: part, protection: area.Protection}); err != nil {
			return false, err
		}
		if err := applyFlags(thread, part, flags); err != nil {
			return false, err
		}
		discardedSize += part.Size()
	}
	return discardedSize == addresses.Size() && advice != image.AdviceGuardInstall, nil
}

// readForkExclusions returns the ranges at plan.ForkExclusionsPointerAddress. They stay valid, because
// memory is converted before it moves, and before MADV_DONTFORK or MADV_DOFORK applies to it.
func (c *blockedCall) readForkExclusions() ([]image.Range, error) {
	const maxCount, countSize = 1 << 16, 8
	var address, count [1]uint64
	if transferValues(c, unix.SYS_PROCESS_VM_READV, plan.ForkExclusionsPointerAddress, address[:]) &&
		transferValues(c, unix.SYS_PROCESS_VM_READV, address[0], count[:]) {
		exclusions := make([]image.Range, min(count[0], maxCount))
		if transferValues(c, unix.SYS_PROCESS_VM_READV, address[0]+countSize, exclusions) {
			return exclusions, nil
		}
	}
	return nil, errors.New("the list of ranges with MADV_DONTFORK is unreadable")
}

// findLockedAreaFlags returns the flags of the area at address, or nil if it is not locked.
// Only smaps lists flags, but it walks all page tables, which is too slow for each discard of a garbage collector.
func findLockedAreaFlags(thread *tracee.Thread, address uint64) (flags []string, err error) {
	_, err = thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MSYNC, address, image.PageSize, unix.MS_INVALIDATE)
	if isLocked := errors.Is(err, unix.EBUSY); !isLocked {
		return nil, nil
	}
	err = retryWhileExhausted(func() error {
		areas, err := procfs.ReadAreas(thread.ID, "smaps")
		if index := slices.IndexFunc(areas, func(other procfs.Area) bool { return other.End > address }); index >= 0 {
			flags = areas[index].Flags
		}
		return err
	})
	return flags, err
}
