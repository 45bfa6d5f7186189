package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
	"cirrus.example/cirrus/internal/lab"
)

// startFileReadahead takes the mappings of one of the app's own files, which is not cached after a
// long sleep. It starts to read their used parts, so that the disk works while the pager loads memory.
func (c *compiler) startFileReadahead(descriptor syscallvm.Value, mappings []*image.Mapping, readSet []image.Range) {
	const maxStepSize = 128 << 10 // The kernel truncates a request that exceeds the device's limits.
	for _, part := range listUsedFileRanges(mappings, readSet) {
		for start := part.Start; start < part.End; start += maxStepSize {
			c.CallOptional("read a file ahead", unix.SYS_FADVISE64, descriptor, start, min(part.End-start, maxStepSize), unix.FADV_WILLNEED)
		}
	}
}

// listReadaheadSteps returns the used parts of the app's own mapped files, which are not cached after a long sleep.
func (c *compiler) listReadaheadSteps(process *image.Process) (steps []prefaultStep) {
	const maxStepSize = 128 << 10 // The kernel truncates a request that exceeds the device's limits.
	for index := range process.Mappings {
		mapping := &process.Mappings[index]
		if mapping.Kind != image.MappingFile || c.state.Inodes[mapping.Inode].Kind != image.InodeExisting || !lab.Has("par") {
			continue
		}
		for _, part := range listUsedFileRanges([]*image.Mapping{mapping}, process.ReadSet) {
			part = image.Range{Start: part.Start - mapping.FileOffset + mapping.Start, End: part.End - mapping.FileOffset + mapping.Start}
			for start := part.Start; start < part.End; start += maxStepSize {
				steps = append(steps, prefaultStep{image.Range{Start: start, End: min(start+maxStepSize, part.End)}, startReadahead})
			}
		}
	}
	return steps
}

// listUsedFileRanges returns the file positions of the pages in readSet that the image does not replace.
func listUsedFileRanges(mappings []*image.Mapping, readSet []image.Range) []image.Range {
	var used []image.Range
	for _, mapping := range mappings {
		excluded := mapping.Subtract(readSet)
		for _, segment := range mapping.Segments {
			excluded = append(excluded, segment.Range)
		}
		for _, pages := range mapping.Subtract(image.MergeRanges(0, excluded)) {
			start := mapping.FileOffset + pages.Start - mapping.Start
			used = append(used, image.Range{Start: start, End: start + pages.Size()})
		}
	}
	return image.MergeRanges(0, used)
}
