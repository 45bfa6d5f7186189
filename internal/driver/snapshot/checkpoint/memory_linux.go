package checkpoint

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// maxSegmentGap is the longest run of zero pages that is stored in order
// to join two segments. A segment costs an mmap call at every restore, whereas a
// stored page costs only disk space.
const maxSegmentGap = 64 * image.PageSize

// The meanings of the VmFlags in smaps.
var (
	mapFlagByName = map[string]int{"gd": unix.MAP_GROWSDOWN, "nr": unix.MAP_NORESERVE}

	unsupportedByName = map[string]string{
		"ht": "hugetlb memory", "io": "device memory", "pf": "device memory", "ss": "a shadow stack",
		"um": "userfaultfd memory", "uw": "userfaultfd memory", "ui": "userfaultfd memory",
		"lo": "memory locked with mlock", "sl": "memory sealed with mseal",
	}
	// ignoredNames follow from the arguments of mmap, are saved elsewhere, or affect only speed and core dumps.
	ignoredNames = strings.Fields("rd wr ex sh mr mw me ms dw de ac sd mm dp gu sr rr nh mg dd")
)

func (s *saver) saveMappings(p *process, areas []procfs.Area) error {
	if s.mappingCount += len(areas); s.mappingCount > maxMappingCount {
		return newUnsupportedError("more than %d memory mappings", maxMappingCount)
	}
	p.markSmallGaps(areas)
	s.isPythonProcess = slices.ContainsFunc(areas, isPythonRuntime)
	executables := map[procfs.FileID]bool{}
	for _, area := range areas {
		// The JVM loads and relocates its class data archive like a library.
		if area.Protection&unix.PROT_EXEC != 0 || strings.HasSuffix(area.Path, ".jsa") {
			executables[area.File] = true
		}
	}
	for index := range areas {
		area := &areas[index]
		if p.isImageArea(area) { // The userfaultfd of plan.AddTracking may outlive its close, in a child that the host is forking.
			area.Flags = slices.DeleteFunc(area.Flags, func(flag string) bool { return flag == "uw" })
		}
		mapping, err := s.saveMapping(p, area, executables[area.File])
		if err == nil && p.isImageArea(area) {
			err = s.saveImageArea(p, area, &mapping)
		}
		if err == nil && s.Suspension != nil {
			err = s.recordFilePages(p, &mapping)
		}
		if err != nil {
			return fmt.Errorf("mapping %#x-%#x %q: %w", area.Start, area.End, area.Path, err)
		}
		if last := len(p.Mappings) - 1; last < 0 || !mergeMappings(&p.Mappings[last], &mapping) {
			p.Mappings = append(p.Mappings, mapping)
		}
	}
	return nil
}

// mergeMappings extends first by next if one mmap call can restore both.
func mergeMappings(first, next *image.Mapping) bool {
	if first.End != next.Start || first.Kind != image.MappingAnonymous || next.Kind != image.MappingAnonymous ||
		first.Protection != next.Protection || first.Flags != next.Flags || first.Advice != next.Advice {
		return false
	}
	first.End, first.GuardPages = next.End, append(first.GuardPages, next.GuardPages...)
	for _, segment := range next.Segments {
		first.Segments = image.AppendSegment(first.Segments, segment)
	}
	return true
}

func describeArea(area *procfs.Area) (image.Mapping, error) {
	mapping := image.Mapping{Range: area.Range, Protection: area.Protection, Flags: unix.MAP_PRIVATE}
	switch {
	case area.IsVDSO():
		mapping.Kind = image.MappingKernel
		return mapping, nil
	case strings.HasPrefix(area.Path, "/[aio]"), area.File.Inode != 0 && !strings.HasPrefix(area.Path, "/") && !strings.HasPrefix(area.Path, "[anon_shmem:"):
		return mapping, newUnsupportedError("memory shared with the kernel")
	case area.Shared:
		mapping.Flags, mapping.MayWriteFile = unix.MAP_SHARED, slices.Contains(area.Flags, "mw")
	case slices.Contains(area.Flags, "dp"):
		mapping.Flags = unix.MAP_DROPPABLE
	}
	for _, name := range area.Flags {
		if description, found := unsupportedByName[name]; found {
			return mapping, newUnsupportedError("%s", description)
		}
		mapping.Flags |= mapFlagByName[name]
		if advice, found := procfs.AdviceByFlag[name]; found {
			mapping.Advice |= 1 << advice
		} else if mapFlagByName[name] == 0 && !slices.Contains(ignoredNames, name) {
			return mapping, newUnsupportedError("memory with the unknown flag %q", name)
		}
	}
	return mapping, nil
}

func (s *saver) saveMapping(p *process, area *procfs.Area, isExecutable bool) (image.Mapping, error) {
	mapping, err := describeArea(area)
	// A restore counts as a fork: generators keep their state in wipe-on-fork
	// memory so that it is never duplicated.
	isWipedOnFork := mapping.Advice&(1<<unix.MADV_WIPEONFORK) != 0
	if err != nil || mapping.Kind == image.MappingKernel || isWipedOnFork && (s.Suspension == nil || slices.Contains(area.Flags, "dp")) {
		return mapping, err
	}
	if s.Suspension != nil && (area.File.Inode == 0 || p.isImageArea(area)) {
		mapping.Flags |= unix.MAP_NORESERVE // as in the guard's areas, so that those merge with their neighbors
	}
	if p.isImageArea(area) {
		return mapping, nil
	}
	// glibc finds the main stack's bounds by looking for one area in maps.
	mapping.MustCopy = mapping.Flags&unix.MAP_GROWSDOWN != 0 || isWipedOnFork

	if area.File.Inode != 0 {
		path, deleted := s.parsePath(area.Path)
		inode, known := s.unlinkedInode[area.File]
		if scratch, hasOtherName := s.scratchInode[area.File]; deleted && hasOtherName { // as after sem_open
			path, deleted = s.state.Inodes[scratch].Path, false
		}
		switch {
		case !deleted && strings.HasPrefix(path, "/"):
			if inode = s.internMappedPath(path); area.Shared {
				if err := s.saveMappingLock(inode); err != nil {
					return mapping, err
				}
			}
		case area.Shared:
			if inode, err = s.saveSharedMemory(p, area); err != nil {
				return mapping, err
			}
		case !known || s.sharedMemory[inode] != nil:
			// The deleted file has no descriptor, so save the pages as anonymous.
			err = s.writeSegments(p, &mapping, []image.Range{p.trimToReadable(area.Range)})
			return mapping, err
		}
		mapping.Kind, mapping.Inode, mapping.FileOffset = image.MappingFile, inode, area.Offset
		// MADV_DONTNEED must bring back the file's content. No program does that
		// to the relocated data of its own executables.
		mapping.MustCopy = !isExecutable
	}
	if area.Shared || area.AnonymousBytes == 0 && !slices.Contains(area.Flags, "gu") {
		return mapping, nil
	}
	modified, err := s.findModifiedRanges(p, &mapping)
	if err == nil {
		err = s.writeSegments(p, &mapping, modified)
	}
	return mapping, err
}

// findModifiedRanges returns ranges that cover the pages which differ from a
// new mapping of the same kind. It also sets mapping.GuardPages.
func (s *saver) findModifiedRanges(p *process, mapping *image.Mapping) (modified []image.Range, err error) {
	used, err := p.memory.FindPages(mapping.Range)
	mapping.GuardPages = used.Guard
	if err != nil || mapping.Kind == image.MappingFile {
		return used.Private, err
	}
	var maxGap uint64
	if !mapping.MustCopy {
		maxGap = maxSegmentGap
	}
	for _, pages := range used.Private {
		if err := p.memory.VisitNonzeroPages(pages, func(address uint64, _ []byte) error {
			modified = image.AppendRange(modified, image.Range{Start: address, End: address + image.PageSize}, maxGap)
			return s.checkAbortAt(address)
		}); err != nil {
			return nil, err
		}
	}
	var readable []image.Range
	for _, pages := range modified {
		readable = append(readable, pages.Subtract(used.Guard)...)
	}
	return readable, nil
}

// trimToReadable removes the pages that lie beyond the end of a mapped file.
func (p *process) trimToReadable(addresses image.Range) image.Range {
	low, high := addresses.Start/image.PageSize, addresses.End/image.PageSize
	for low < high {
		middle := (low + high) / 2
		if _, err := p.memory.ReadAt(make([]byte, 1), int64(middle*image.PageSize)); err == nil {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return image.Range{Start: addresses.Start, End: low * image.PageSize}
}

func (s *saver) writeSegments(p *process, mapping *image.Mapping, ranges []image.Range) error {
	for _, addresses := range ranges {
		if addresses.Size() == 0 {
			continue
		}
		if err := s.checkSize(addresses.Size()); err != nil {
			return err
		}
		mapping.Segments = append(mapping.Segments, image.Segment{Range: addresses, Offset: s.writer.AlignToPage()})
		if err := s.copyPages(p, addresses, func(uint64, []byte) pagefile.Tier { return s.selectNewPageTier(p, mapping) }); err != nil {
			return err
		}
	}
	return nil
}

// saveSharedMemory returns the inode of a shared mapping that has no path. If no
// descriptor refers to it, its content is read through the mapping, because
// /proc/PID/map_files needs a capability in the initial user namespace.
func (s *saver) saveSharedMemory(p *process, area *procfs.Area) (int, error) {
	index, known := s.unlinkedInode[area.File]
	if known && s.sharedMemory[index] == nil {
		return index, nil
	}
	if !known {
		index = len(s.state.Inodes)
		s.unlinkedInode[area.File] = index
		s.state.Inodes = append(s.state.Inodes, image.Inode{Kind: image.InodeUnlinked, Path: "shared memory", Mode: 0o600})
	}
	// Reading a hole allocates it, so the limit applies to the mapped size.
	if err := s.checkSize(area.Size()); err != nil {
		return 0, err
	}
	inode := &s.state.Inodes[index]
	positions := image.Range{Start: area.Offset, End: area.Offset + p.trimToReadable(area.Range).Size()}
	inode.Size = max(inode.Size, positions.End)
	for _, missing := range positions.Subtract(s.sharedMemory[index]) {
		content := io.NewSectionReader(p.memory, int64(area.Start+missing.Start-area.Offset), int64(missing.Size()))
		if err := s.writeContent(inode, missing, content); err != nil {
			return 0, err
		}
	}
	s.sharedMemory[index] = image.MergeRanges(0, s.sharedMemory[index], []image.Range{positions})
	slices.SortFunc(inode.Segments, func(first, second image.Segment) int { return cmp.Compare(first.Start, second.Start) })
	return index, nil
}
