package workingset

import (
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// FindMappedPages returns the pages of its image that are in the page tables of a running
// instance, or whose copies are. initPID is the caller's pid for its pid 1. Processes that exit are omitted.
func FindMappedPages(initPID int, imageSize uint64) (pages pagefile.PageSet) {
	pending, _ := procfs.ListChildren(initPID)
	for index := 0; index < len(pending); index++ {
		addMappedPages(&pages, pending[index], imageSize)
		children, _ := procfs.ListChildren(pending[index])
		pending = append(pending, children...)
	}
	return pages
}

func addMappedPages(pages *pagefile.PageSet, pid int, imageSize uint64) {
	finder, err := procfs.OpenAreaFinder(pid)
	if err != nil {
		return
	}
	defer finder.Close()
	memory, err := procfs.OpenMemory(pid)
	if err != nil {
		return
	}
	defer memory.Close()
	areas, _ := finder.FindAreas(image.Range{End: math.MaxInt64})
	marker := slices.IndexFunc(areas, func(area procfs.Area) bool { return area.Start == plan.MarkerAddress && area.File.Inode != 0 })
	for _, area := range areas {
		// The app controls its areas, so their offsets need a bound.
		if marker < 0 || area.File != areas[marker].File || area.Protection == unix.PROT_NONE || area.Offset+area.Size() > imageSize {
			continue
		}
		found, _ := memory.FindPages(area.Range)
		for _, addresses := range slices.Concat(found.Private, found.File) {
			for address := addresses.Start; address < addresses.End; address += image.PageSize {
				pages.Add(uint32((area.Offset + address - area.Start) / image.PageSize))
			}
		}
	}
}
