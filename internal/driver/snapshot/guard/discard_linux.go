package guard

import (
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// discardPages maps zeros over the call's part of each of c.imageAreas, and keeps MADV_DONTFORK and the lock.
// It stops at an area whose lock makes the call fail. isComplete reports that the call has nothing left to do.
func (c *blockedCall) discardPages(thread *tracee.Thread) (isComplete bool, err error) {
	addresses, advice := c.getAddresses(), uint32(c.arguments[2])
	var discardedSize uint64
	for _, area := range c.imageAreas {
		part := area.Intersect(addresses)
		flags, err := findAreaFlags(thread, area, part.Start)
		if err != nil || slices.Contains(flags, "lo") && advice != unix.MADV_DONTNEED_LOCKED {
			return false, err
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

// findAreaFlags returns at least "dc" and "lo" of the flags of area, and may clear "dc" of its page at address.
// Only smaps lists flags, but it walks all page tables, which is too slow for each discard of a garbage collector.
func findAreaFlags(thread *tracee.Thread, area procfs.Area, address uint64) (flags []string, err error) {
	_, err = thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MSYNC, address, image.PageSize, unix.MS_INVALIDATE)
	if isLocked := errors.Is(err, unix.EBUSY); !isLocked && area.Size() > image.PageSize {
		return probeForkFlag(thread, area, address)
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

// probeForkFlag returns "dc" if MADV_DOFORK separates the page at address from an adjacent page of area.
func probeForkFlag(thread *tracee.Thread, area procfs.Area, address uint64) (flags []string, err error) {
	_, _ = thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MADVISE, address, image.PageSize, unix.MADV_DOFORK) // fails at vm.max_map_count
	start := min(address, area.End-2*image.PageSize)
	err = retryWhileExhausted(func() error {
		finder, err := procfs.OpenAreaFinder(thread.ID)
		if err != nil {
			return err
		}
		defer finder.Close()
		found, err := finder.FindAreas(image.Range{Start: start, End: start + 2*image.PageSize})
		// Another thread may have replaced the adjacent page, or changed its protection.
		if len(found) == 2 && found[0].File == found[1].File && found[0].Protection == found[1].Protection {
			flags = []string{"dc"}
		}
		return err
	})
	return flags, err
}
