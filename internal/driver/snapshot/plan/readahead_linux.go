package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// requestLargeFolios makes a fault in a large, evicted range read 2 MiB folios. It
// would otherwise wait while the device's whole readahead window is allocated
// page by page (journal 152).
func (c *compiler) requestLargeFolios(pages image.Range) {
	const minRangeSize = 2 << 20 // a call for each smaller range would slow cached wakes
	if pages.Size() >= minRangeSize {
		c.CallOptional("read large folios", unix.SYS_MADVISE, pages.Start, pages.Size(), unix.MADV_HUGEPAGE)
	}
}

// limitFileReadahead takes the mappings of one of the app's own files. It skips
// sparsely used ranges, for which large folios would multiply the bytes read.
func (c *compiler) limitFileReadahead(mappings []*image.Mapping, readSet []image.Range) {
	const maxReadAmplification = 4
	var ranges []image.Range
	for _, mapping := range mappings {
		ranges = image.AppendRange(ranges, mapping.Range, 0)
	}
	for _, pages := range ranges {
		usedSize := pages.Size()
		for _, unused := range pages.Subtract(readSet) {
			usedSize -= unused.Size()
		}
		if usedSize*maxReadAmplification >= pages.Size() {
			c.requestLargeFolios(pages)
		}
	}
}

// startFileReadahead takes the mappings of one of the app's own files, which is not cached after a
// long sleep. It starts to read their used parts, so that the disk works while the pager loads memory.
func (c *compiler) startFileReadahead(descriptor syscallvm.Value, mappings []*image.Mapping, readSet []image.Range) {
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
	for _, part := range image.MergeRanges(0, used) {
		c.readFileRange(descriptor, part)
	}
}

func (c *compiler) readFileRange(descriptor syscallvm.Value, part image.Range) {
	const maxStepSize = 128 << 10 // The kernel truncates a request that exceeds the device's limits.
	for start := part.Start; start < part.End; start += maxStepSize {
		c.CallOptional("read a file ahead", unix.SYS_FADVISE64, descriptor, start, min(part.End-start, maxStepSize), unix.FADV_WILLNEED)
	}
}

// splitLargeFolios caches the mapped parts of a file again in single pages, for a
// recording. A fault maps a large folio whole, so most of the file would appear to be used.
func (c *compiler) splitLargeFolios(descriptor syscallvm.Value, mappings []*image.Mapping) {
	c.CallOptional("drop a file from the page cache", unix.SYS_FADVISE64, descriptor, 0, 0, unix.FADV_DONTNEED)
	for _, mapping := range mappings {
		c.readFileRange(descriptor, image.Range{Start: mapping.FileOffset, End: mapping.FileOffset + min(mapping.Size(), image.MaxWorkingSetSize)})
	}
}
