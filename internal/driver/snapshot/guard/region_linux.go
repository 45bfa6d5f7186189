package guard

import (
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/tracee"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// region is a run of adjacent areas that is to become one anonymous area.
type region struct {
	image.Range
	protection        int
	mapped, anonymous []image.Range // its parts, by whether the image backs them
}

// selectRegions groups the parts of areas in addresses that imageFile backs.
// With joinAnonymous it includes anonymous areas too: mremap needs its range to
// be one area, as it was before a restore or the guard divided it.
func selectRegions(areas []procfs.Area, addresses image.Range, imageFile procfs.FileID, joinAnonymous bool) []region {
	var regions []region
	for _, area := range areas {
		isMapped := area.File == imageFile
		if area.Shared || !isMapped && (!joinAnonymous || area.File.Inode != 0) {
			continue
		}
		part := area.Intersect(addresses)
		if last := len(regions) - 1; last < 0 || regions[last].End != part.Start || regions[last].protection != area.Protection {
			regions = append(regions, region{Range: part, protection: area.Protection})
		}
		current := &regions[len(regions)-1]
		if current.End = part.End; isMapped {
			current.mapped = append(current.mapped, part)
		} else {
			current.anonymous = append(current.anonymous, part)
		}
	}
	return slices.DeleteFunc(regions, func(r region) bool { return len(r.mapped) == 0 && len(r.anonymous) == 1 })
}

const anonymousFlags = unix.MAP_PRIVATE | unix.MAP_ANON | unix.MAP_NORESERVE

func replaceWithZeros(thread *tracee.Thread, r region) error {
	_, err := thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MMAP, r.Start, r.Size(), uint64(r.protection), anonymousFlags|unix.MAP_FIXED)
	return err
}

// copyToAnonymous fills a new anonymous area with the content of r, and moves it
// over r. The new pages are charged to the app's cgroup.
func copyToAnonymous(thread *tracee.Thread, r region) error {
	var memory *procfs.Memory
	if err := retryWhileExhausted(func() (err error) {
		memory, err = procfs.OpenMemory(thread.ID)
		return err
	}); err != nil {
		return err
	}
	defer memory.Close()
	sources := r.mapped
	for _, part := range r.anonymous {
		pages, err := memory.FindPages(part)
		if err != nil {
			return err
		}
		sources = append(sources, pages.Private...)
	}
	const readWrite = unix.PROT_READ | unix.PROT_WRITE
	destination, err := thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MMAP, 0, r.Size(), readWrite, anonymousFlags)
	if err != nil {
		return err
	}
	for _, source := range sources {
		if err := memory.VisitNonzeroPages(source, func(address uint64, page []byte) error {
			_, err := memory.WriteAt(page, int64(destination+address-r.Start))
			return err
		}); err != nil {
			return err
		}
	}
	if r.protection != readWrite {
		if _, err := thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MPROTECT, destination, r.Size(), uint64(r.protection)); err != nil {
			return err
		}
	}
	_, err = thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MREMAP, destination, r.Size(), r.Size(), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, r.Start)
	return err
}
