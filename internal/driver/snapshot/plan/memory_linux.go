package plan

import (
	"fmt"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// maxTransferSize is below the kernel's limit for one read or sendfile call.
const maxTransferSize = 1 << 30

func (c *compiler) restoreMemory(process *image.Process) {
	if c.mode != Eager {
		c.prepareForGuard(process)
	}
	// Mappings are grouped by file, so that each file is opened once.
	type source struct{ inode, accessMode int }
	var sources []source
	mappingsBySource := map[source][]*image.Mapping{}
	var vdsoStart uint64
	for index := range process.Mappings {
		switch mapping := &process.Mappings[index]; mapping.Kind {
		case image.MappingKernel:
			if vdsoStart == 0 {
				vdsoStart = mapping.Start
			}
			c.Call("move the vDSO", unix.SYS_MREMAP, VDSOAddress+(mapping.Start-vdsoStart)%(LoadAddress-VDSOAddress),
				mapping.Size(), mapping.Size(), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED, mapping.Start)
		case image.MappingFile:
			key := source{mapping.Inode, unix.O_RDONLY}
			if mapping.MayWriteFile {
				key.accessMode = unix.O_RDWR
			}
			if mappingsBySource[key] == nil {
				sources = append(sources, key)
			}
			mappingsBySource[key] = append(mappingsBySource[key], mapping)
		default:
			c.restoreMapping(mapping, unix.MAP_ANON, syscallvm.Value{})
		}
	}
	for _, key := range sources {
		descriptor := c.openInode(key.inode, key.accessMode)
		if operation := c.state.Inodes[key.inode].MappingLock; operation != 0 {
			c.CallOptional("flock", unix.SYS_FLOCK, descriptor, operation|unix.LOCK_NB) // fails if another mapping has restored it
		}
		for _, mapping := range mappingsBySource[key] {
			c.restoreMapping(mapping, 0, descriptor)
		}
		if c.mode == Mapped && c.state.Inodes[key.inode].Kind == image.InodeExisting {
			c.startFileReadahead(descriptor, mappingsBySource[key], process.ReadSet)
		}
		c.closeDescriptor(descriptor)
	}
	c.restoreAdvice(process.Mappings)
	for index := range process.Mappings {
		for _, pages := range process.Mappings[index].GuardPages {
			c.Call("install guard pages", unix.SYS_MADVISE, pages.Start, pages.Size(), image.AdviceGuardInstall)
		}
	}
}

// restoreMapping restores an anonymous or file mapping with its segments.
func (c *compiler) restoreMapping(mapping *image.Mapping, sourceFlags int, source syscallvm.Value) {
	description := fmt.Sprintf("map %#x-%#x", mapping.Start, mapping.End)
	flags := mapping.Flags | unix.MAP_FIXED
	if len(mapping.Segments) > 0 && (c.mode == Eager || mapping.MustCopy) {
		c.Call(description, unix.SYS_MMAP, mapping.Start, mapping.Size(), mapping.Protection|unix.PROT_WRITE, flags|sourceFlags, source, mapping.FileOffset)
		for _, segment := range mapping.Segments {
			c.copySegment(segment)
		}
		if mapping.Protection&unix.PROT_WRITE == 0 {
			c.Call(description, unix.SYS_MPROTECT, mapping.Start, mapping.Size(), mapping.Protection)
		}
		return
	}
	// Mapping the gaps one by one is cheaper than splitting one large area.
	position := mapping.Start
	mapGap := func(end uint64) {
		if position < end {
			c.Call(description, unix.SYS_MMAP, position, end-position, mapping.Protection, flags|sourceFlags, source, mapping.FileOffset+position-mapping.Start)
		}
	}
	for _, segment := range mapping.Segments {
		mapGap(segment.Start)
		c.Call(description+" from the image", unix.SYS_MMAP, segment.Start, segment.Size(), mapping.Protection, flags, c.descriptors.Image, segment.Offset)
		position = segment.End
	}
	mapGap(mapping.End)
}

func (c *compiler) copySegment(segment image.Segment) {
	if segment.Size() > image.PageSize {
		c.Call("allocate memory", unix.SYS_MADVISE, segment.Start, segment.Size(), unix.MADV_POPULATE_WRITE)
	}
	for done := uint64(0); done < segment.Size(); done += maxTransferSize {
		size := min(segment.Size()-done, maxTransferSize)
		c.CallExpect("copy memory from the image", size, unix.SYS_PREAD64, c.descriptors.Image, segment.Start+done, size, segment.Offset+done)
	}
}

// restoreAdvice issues one madvise call for each run of mappings with the same
// advice. The call applies to every mapping in its range, and then reports
// ENOMEM if the range has gaps.
func (c *compiler) restoreAdvice(mappings []image.Mapping) {
	for _, advice := range []int{unix.MADV_DONTFORK, unix.MADV_WIPEONFORK, unix.MADV_HUGEPAGE} {
		for _, run := range listAdvisedRanges(mappings, advice) {
			c.CallOptional("madvise", unix.SYS_MADVISE, run.Start, run.Size(), advice)
		}
	}
}

// listAdvisedRanges returns the extent of each run of mappings that have advice. None spans the stub's range.
func listAdvisedRanges(mappings []image.Mapping, advice int) (runs []image.Range) {
	for first := 0; first < len(mappings); first++ {
		end := first
		for end < len(mappings) && mappings[end].Advice&(1<<advice) != 0 &&
			(mappings[end].Start < syscallvm.ReservedStart) == (mappings[first].Start < syscallvm.ReservedStart) {
			end++
		}
		if end > first {
			runs = append(runs, image.Range{Start: mappings[first].Start, End: mappings[end-1].End})
			first = end - 1
		}
	}
	return runs
}

func (c *compiler) applyPatches(pid int) {
	for _, patch := range c.state.Patches {
		switch {
		case patch.PID != pid:
		case patch.RandomLength > 0:
			c.CallExpect("randomize memory", uint64(patch.RandomLength), unix.SYS_GETRANDOM, patch.Address, patch.RandomLength, 0)
		default:
			c.Copy(patch.Address, patch.Data, len(patch.Data))
		}
	}
}

// restoreLayout sets the program break, /proc/self/exe, cmdline and auxv.
func (c *compiler) restoreLayout(process *image.Process) {
	const structureSize, executableOffset = 104, 100
	var fields []any
	for _, address := range process.Layout {
		fields = append(fields, address)
	}
	layout := c.Words(append(fields, process.AuxiliaryVector, len(process.AuxiliaryVector)|-1<<32)...)
	if process.Executable != image.NoIndex {
		executable := c.openInode(process.Executable, unix.O_RDONLY)
		defer c.closeDescriptor(executable)
		c.Store(layout.Add(executableOffset), executable)
	}
	c.Call("PR_SET_MM_MAP", unix.SYS_PRCTL, unix.PR_SET_MM, unix.PR_SET_MM_MAP, layout, structureSize, 0)
}
