package pagefile

import "fmt"

// maxLevel bounds a chain of bases. A file without a base has level 0, and any other that of its base plus one.
const maxLevel = 2

// Sharing selects the pages that Writer.ShareFrom stores as references, and counts them.
type Sharing struct {
	// BaseLevel selects the new file's base: the source, or one of its bases. That file and its own base must stay at their paths.
	BaseLevel int
	// CopiesHotPages must be set for a file that will be a base, since a load follows only one reference.
	CopiesHotPages bool

	// ShareFrom adds each page that is not zero to one of these counts.
	CopiedHotPageCount, CopiedColdPageCount int
	// RootPageCount has the Cold pages that stay in the file of level 0.
	RootPageCount, OtherSharedPageCount int
}

// Level returns the number of files that r depends on.
func (r *Reader) Level() (level int) {
	for file := r.base; file != nil; file = file.base {
		level++
	}
	return level
}

// findBasePage returns the page of base to which a page of r refers. base is r or one of its bases.
func (r *Reader) findBasePage(base *Reader, page uint32) (basePage uint32, isFound bool) {
	if r == base {
		return page, true
	}
	tier, slot, isStored := r.index.findPage(page)
	if !isStored || !tier.isInBase() {
		return 0, false
	}
	return r.base.findBasePage(base, slot)
}

// ShareFrom is CopyFrom for whole pages, but stores a reference for each Cold page that the base has,
// and for each page that is Hot in both files. All calls must pass the same source and sharing.
func (w *Writer) ShareFrom(source *Reader, sharing *Sharing, offset, size uint64) error {
	if (offset|size|w.Offset())%PageSize != 0 {
		return fmt.Errorf("offset %d, size %d or the writer's offset %d is not a multiple of %d", offset, size, w.Offset(), PageSize)
	}
	if limit := min(source.Level(), maxLevel-1); sharing.BaseLevel < 0 || sharing.BaseLevel > limit {
		return fmt.Errorf("BaseLevel %d is not between 0 and %d", sharing.BaseLevel, limit)
	}
	base := source
	for base.Level() > sharing.BaseLevel {
		base = base.base
	}
	if w.index.basePath != "" && w.index.BaseID != base.ID() {
		return fmt.Errorf("source %s differs from the base %s", base.path, w.index.basePath)
	}
	for end := offset + size; offset < end; offset += PageSize {
		if w.addReference(source, base, sharing, uint32(offset/PageSize)) {
			continue
		}
		if err := w.CopyFrom(source, offset, PageSize); err != nil {
			return err
		}
	}
	return nil
}

// addReference counts a page of source, and reports false if it must be copied.
func (w *Writer) addReference(source, base *Reader, sharing *Sharing, page uint32) bool {
	chunk, _, isStored := source.findChunk(page)
	if !isStored {
		return false
	}
	basePage, isShared := source.findBasePage(base, page)
	referenceTier, copiedCount, sharedCount := inBase, &sharing.CopiedColdPageCount, &sharing.OtherSharedPageCount
	if tier := w.selectTier(); tier != Cold {
		baseTier, _, _ := base.index.findPage(basePage)
		referenceTier, copiedCount = hotInBase, &sharing.CopiedHotPageCount
		isShared = isShared && tier == Hot && baseTier == Hot && !sharing.CopiesHotPages
	} else if chunk.reader.base == nil {
		sharedCount = &sharing.RootPageCount
	}
	if !isShared {
		*copiedCount++
		return false
	}
	*sharedCount++
	w.index.basePath, w.index.BaseKey, w.index.BaseID = base.path, base.key, base.ID()
	w.index.addPage(uint32(w.index.Size/PageSize), referenceTier, basePage)
	w.index.Size += PageSize
	return true
}
