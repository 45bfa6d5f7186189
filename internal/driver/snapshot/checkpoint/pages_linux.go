package checkpoint

import (
	"bytes"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/workingset"
)

const (
	// These bound the work of recordFilePages, and what it makes each resume read.
	maxScannedFileSize, maxReadSetSize = 256 << 20, 32 << 20
	// gapOffset is the Offset of an area that markSmallGaps selected.
	gapOffset = math.MaxUint64
)

// Parent is the image from which an instance was restored.
type Parent struct {
	Reader *pagefile.Reader
	// Descriptor is the plain file that the instance maps.
	Descriptor int
	// PreloadedPages were loaded before the instance ran, and MissedPages on demand.
	PreloadedPages, MissedPages pagefile.PageSet
	// Accesses are those of the instance's wake.
	Accesses workingset.Accesses
	// PageHistories is the result of image.ReadPageHistories.
	PageHistories []byte
	// IsFirstGeneration means that the image was saved from a booted instance, so its Hot tier is the whole app.
	IsFirstGeneration bool
	// IsCopied makes the new image independent. Otherwise it refers to unchanged pages: see pagefile.Writer.ShareFrom.
	IsCopied bool

	// UnsharedPageCount is set by Save: see pagefile.Writer.CountUnsharedPages.
	UnsharedPageCount int
}

func (p *process) isImageArea(area *procfs.Area) bool {
	return p.isRestored() && area.File == p.imageFile
}

// markSmallGaps turns each small anonymous area between two areas of the image into one of
// them. The guard creates such areas, and each generation would otherwise have more segments.
func (p *process) markSmallGaps(areas []procfs.Area) {
	for index := 1; index+1 < len(areas); index++ {
		previous, area, next := &areas[index-1], &areas[index], &areas[index+1]
		isEnclosed := p.isImageArea(previous) && p.isImageArea(next) && previous.End == area.Start && area.End == next.Start
		isPlain := area.File.Inode == 0 && !area.IsVDSO() && !slices.Contains(area.Flags, "wf") && !slices.Contains(area.Flags, "gd")
		if isEnclosed && isPlain && area.Protection == previous.Protection && area.Size() <= maxSegmentGap {
			area.File, area.Path, area.Offset = p.imageFile, previous.Path, gapOffset
		}
	}
}

// copyPages appends the memory at addresses to the image.
func (s *saver) copyPages(p *process, addresses image.Range, selectTier func(address uint64, page []byte) pagefile.Tier) error {
	if s.pageBuffer == nil {
		s.pageBuffer = make([]byte, 256<<10)
	}
	for address := addresses.Start; address < addresses.End; {
		pages := s.pageBuffer[:min(uint64(len(s.pageBuffer)), addresses.End-address)]
		if _, err := p.memory.ReadAt(pages, int64(address)); err != nil {
			return fmt.Errorf("read memory at %#x: %w", address, err)
		}
		for page := range slices.Chunk(pages, image.PageSize) {
			s.writer.SetTier(selectTier(address, page))
			if _, err := s.writer.Write(page); err != nil {
				return err
			}
			if err := s.checkAbortAt(s.writer.Offset()); err != nil {
				return err
			}
			address += image.PageSize
		}
	}
	return nil
}

// recordFilePages adds the mapped pages of one of the app's own files to p.ReadSet, so that a resume reads them ahead.
func (s *saver) recordFilePages(p *process, mapping *image.Mapping) error {
	if mapping.Kind != image.MappingFile || mapping.Protection == unix.PROT_NONE || s.state.Inodes[mapping.Inode].Kind != image.InodeExisting {
		return nil
	}
	pages, err := p.memory.FindPages(mapping.Intersect(image.Range{Start: mapping.Start, End: mapping.Start + maxScannedFileSize}))
	for _, resident := range pages.File {
		if s.readSetSize+resident.Size() <= maxReadSetSize {
			p.ReadSet, s.readSetSize = append(p.ReadSet, resident), s.readSetSize+resident.Size()
		}
	}
	return err
}

// imageArea is memory that maps a Parent.
type imageArea struct {
	*procfs.Area
	*Parent
	pages procfs.Pages
}

func (a *imageArea) getOffset(address uint64) uint64 { return a.Offset + address - a.Start }

// saveImageArea reads from the process only the pages that it has written.
func (s *saver) saveImageArea(p *process, area *procfs.Area, mapping *image.Mapping) error {
	if s.Suspension == nil || s.Suspension.Parent == nil {
		return newUnsupportedError("memory in the range that restores reserve")
	}
	if err := s.checkSize(area.Size()); err != nil {
		return err
	}
	pages, err := p.memory.FindPages(area.Range)
	if err != nil {
		return err
	}
	source := &imageArea{area, s.Suspension.Parent, pages}
	mapping.GuardPages = pages.Guard
	for _, segment := range area.Subtract(pages.Guard) {
		mapping.Segments = append(mapping.Segments, image.Segment{Range: segment, Offset: s.writer.AlignToPage()})
		position := segment.Start
		for _, unchanged := range append(segment.Subtract(pages.Private), image.Range{Start: segment.End, End: segment.End}) {
			if err := s.copyWrittenPages(p, source, image.Range{Start: position, End: unchanged.Start}); err != nil {
				return err
			}
			if err := s.shareUnchangedPages(source, unchanged); err != nil {
				return err
			}
			position = unchanged.End
		}
	}
	return nil
}

// copyWrittenPages also selects the pages to pre-fault. A page that was pre-faulted
// is private even if the app did not write it, so the selection compares the content.
func (s *saver) copyWrittenPages(p *process, source *imageArea, addresses image.Range) error {
	var previous [image.PageSize]byte
	return s.copyPages(p, addresses, func(address uint64, page []byte) pagefile.Tier {
		history := s.updateHistory(source, address, true)
		tier := s.recordHistory(history)
		// A page that only one wake has written is likely to hold temporary objects.
		isLikelyAccessed := source.containsPage(source.Accesses.Mapped, address) && (history.CountAccesses() > 1 || source.IsFirstGeneration)
		if !isLikelyAccessed || source.Protection&unix.PROT_WRITE == 0 || p.writeSetSize >= image.MaxWorkingSetSize {
			return tier
		}
		if _, err := unix.Pread(source.Descriptor, previous[:], int64(source.getOffset(address))); err != nil || bytes.Equal(page, previous[:]) {
			return tier
		}
		p.WriteSet = image.AppendRange(p.WriteSet, image.Range{Start: address, End: address + image.PageSize}, 0)
		p.writeSetSize += image.PageSize
		return pagefile.Written
	})
}

func (s *saver) shareUnchangedPages(source *imageArea, addresses image.Range) error {
	if source.Offset == gapOffset {
		s.writer.SkipToPage(uint32((s.writer.Offset() + addresses.Size()) / image.PageSize))
		return nil
	}
	defer func() { source.UnsharedPageCount = s.writer.CountUnsharedPages() }()
	appendPages := s.writer.ShareFrom
	if source.IsCopied {
		appendPages = s.writer.CopyFrom
	}
	for address := addresses.Start; address < addresses.End; address += image.PageSize {
		s.writer.SetTier(s.recordHistory(s.updateHistory(source, address, false)))
		if err := appendPages(source.Reader, source.getOffset(address), image.PageSize); err != nil {
			return err
		}
		if err := s.checkAbortAt(s.writer.Offset()); err != nil {
			return err
		}
	}
	return nil
}
