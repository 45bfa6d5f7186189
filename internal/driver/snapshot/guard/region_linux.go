package guard

import (
	"cmp"
	"errors"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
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

// syscallInjector is implemented by tracee.Thread.
type syscallInjector interface {
	Syscall(address uint64, number int, arguments ...uint64) (uint64, error)
}

// replaceWithZeros maps unlocked anonymous memory over r. A new mapping would inherit the app's mlockall(MCL_FUTURE), so
// it uses growTemplate. That can count its range against RLIMIT_AS and RLIMIT_DATA twice, so it takes smaller parts after ENOMEM.
func replaceWithZeros(thread syscallInjector, r region) error {
	const minPartSize = 64 << 10 // bounds the count of injected calls
	for partSize := r.Size(); r.Size() > 0; {
		part := image.Range{Start: r.Start, End: min(r.Start+partSize, r.End)}
		switch err := growTemplate(thread, part, r.protection); {
		case err == nil:
			r.Start = part.End
		case !errors.Is(err, unix.ENOMEM):
			return err
		case partSize > minPartSize:
			partSize = max(partSize/2&^(image.PageSize-1), minPartSize)
		default: // Only mmap deducts the replaced memory before it checks the limits.
			_, err = thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MMAP, r.Start, r.Size(), uint64(r.protection), anonymousFlags|unix.MAP_FIXED)
			return err
		}
	}
	return nil
}

// growTemplate grows a copy of the page at plan.TemplateAddress onto target.
func growTemplate(thread syscallInjector, target image.Range, protection int) (err error) {
	const copyAddress, moveFlags = plan.TemplateAddress + image.PageSize, unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED
	call := func(number int, arguments ...uint64) {
		if err == nil {
			_, err = thread.Syscall(syscallvm.SyscallAddress, number, arguments...)
		}
	}
	call(unix.SYS_MUNLOCK, plan.TemplateAddress, image.PageSize) // MCL_CURRENT may have locked it.
	call(unix.SYS_MREMAP, plan.TemplateAddress, image.PageSize, image.PageSize, moveFlags|unix.MREMAP_DONTUNMAP, copyAddress)
	call(unix.SYS_MPROTECT, copyAddress, image.PageSize, uint64(protection))
	call(unix.SYS_MREMAP, copyAddress, image.PageSize, target.Size(), moveFlags, target.Start)
	return err
}

// copyToAnonymous converts r in place, since a second copy would count against RLIMIT_AS,
// RLIMIT_DATA and the memory limit. The new pages are charged to the app's cgroup.
func copyToAnonymous(thread *tracee.Thread, r region) error {
	var memory *procfs.Memory
	var areas []procfs.Area
	if err := retryWhileExhausted(func() (err error) {
		if areas, err = procfs.ReadAreas(thread.ID, "smaps"); err == nil {
			memory, err = procfs.OpenMemory(thread.ID)
		}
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
	slices.SortFunc(sources, func(left, right image.Range) int { return cmp.Compare(left.Start, right.Start) })
	if err := replacePages(thread, memory, r, sources, areas); err != nil {
		return err
	}
	return repeatAdvice(thread, areas, r.Range)
}

// replacePages maps anonymous memory over r, and keeps the content of the sorted ranges
// sources. It maps chunks in ascending order, so that the kernel merges each into its predecessor.
// Writes through memory ignore r.protection, so a read-only region never counts against RLIMIT_DATA.
func replacePages(thread syscallInjector, memory *procfs.Memory, r region, sources []image.Range, areas []procfs.Area) error {
	const chunkSize = 2 << 20
	protection := selectTemporaryProtection(r, areas)
	content := make([]byte, 0, min(chunkSize, r.Size()))
	var pageAddresses []uint64 // of the pages in content
	remaining := r.Range
	for _, source := range sources {
		for start := source.Start; start < source.End; start += chunkSize {
			chunk := image.Range{Start: start, End: min(start+chunkSize, source.End)}
			content, pageAddresses = content[:0], pageAddresses[:0]
			if err := memory.VisitNonzeroPages(chunk, func(address uint64, page []byte) error {
				content, pageAddresses = append(content, page...), append(pageAddresses, address)
				return nil
			}); err != nil {
				return err
			}
			if err := replaceWithZeros(thread, region{Range: image.Range{Start: remaining.Start, End: chunk.End}, protection: protection}); err != nil {
				return err
			}
			remaining.Start = chunk.End
			for index, address := range pageAddresses {
				if _, err := memory.WriteAt(content[index*image.PageSize:][:image.PageSize], int64(address)); err != nil {
					return err
				}
			}
		}
	}
	if remaining.Size() > 0 {
		if err := replaceWithZeros(thread, region{Range: remaining, protection: protection}); err != nil {
			return err
		}
	}
	_, err := thread.Syscall(syscallvm.SyscallAddress, unix.SYS_MPROTECT, r.Start, r.Size(), uint64(r.protection))
	return err
}

// selectTemporaryProtection returns a protection with which no chunk of r can merge into the memory after it.
// Linux 6.1 to 6.11 prefers that merge, and no kernel joins two areas that have received their pages separately.
func selectTemporaryProtection(r region, areas []procfs.Area) int {
	protection := r.protection ^ unix.PROT_READ
	if slices.ContainsFunc(areas, func(area procfs.Area) bool {
		return area.Start == r.End && area.Protection == protection && area.File.Inode == 0
	}) {
		return r.protection ^ unix.PROT_EXEC
	}
	return protection
}
