package plan

import (
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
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
