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

// discardPages maps zeros over the call's part of each of c.imageAreas, and keeps the flags of a locked area.
// It stops at an area whose lock makes the call fail. isComplete reports that the call has nothing left to do.
func (c *blockedCall) discardPages(thread *tracee.Thread) (isComplete bool, err error) {
	addresses, advice := c.getAddresses(), uint32(c.arguments[2])
	var discardedSize uint64
	for _, area := range c.imageAreas {
		part := area.Intersect(addresses)
		flags, err := findLockedAreaFlags(thread, part.Start)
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
