package checkpoint

import (
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/snapshot/workingset"
	"cirrus.example/cirrus/internal/lab"
)

// This file selects the working set of a suspended instance.

const (
	// maxNewHotPageCount bounds the pages that enter a working set only because they are new.
	maxNewHotPageCount = 3 << 20 / image.PageSize
	// inexactAgingProbability is how often a page counts as not accessed although it is in a
	// sample that is not exact. If the app needs the page, it returns through a miss.
	inexactAgingProbability = 1.0 / 64
)

// recordHistory returns the tier for the page that is written next.
func (s *saver) recordHistory(history workingset.PageHistory) pagefile.Tier {
	page := int(s.writer.Offset() / image.PageSize)
	s.pageHistories = append(append(s.pageHistories, make([]byte, page-len(s.pageHistories))...), byte(history))
	if history.IsInWorkingSet() {
		return pagefile.Hot
	}
	return pagefile.Cold
}

// isFirstWorker reports whether p is neither a supervisor nor a later child of one.
func (s *saver) isFirstWorker(p *process) bool {
	firstSibling := slices.IndexFunc(s.processes, func(other *process) bool { return other.ParentPID == p.ParentPID && !other.Zombie })
	return s.processes[firstSibling] == p && !slices.ContainsFunc(s.processes, func(other *process) bool { return other.ParentPID == p.PID && !other.Zombie })
}

// selectNewPageTier is for a page that has no counterpart in a parent.
func (s *saver) selectNewPageTier(p *process, mapping *image.Mapping) pagefile.Tier {
	switch {
	case s.Suspension == nil:
		return pagefile.Cold
	case mapping.MustCopy:
		return pagefile.Startup
	case s.Suspension.Parent == nil && s.isFirstWorker(p):
		// A request accesses most regions of a heap, and a parallel load is faster than serial misses.
	case s.newHotPageCount < maxNewHotPageCount:
		s.newHotPageCount++
	default:
		return pagefile.Cold
	}
	return s.recordHistory(workingset.NewPageHistory)
}

// isPythonRuntime recognizes the code of CPython. It writes the reference count of each object that it
// reads, so its written pages are nearly its working set, and one wake can learn the rest from misses.
func isPythonRuntime(area procfs.Area) bool {
	return area.Protection&unix.PROT_EXEC != 0 && strings.HasPrefix(strings.TrimPrefix(path.Base(area.Path), "lib"), "python")
}

func (a *imageArea) containsPage(pages pagefile.PageSet, address uint64) bool {
	return a.Offset != gapOffset && pages.Contains(uint32(a.getOffset(address)/image.PageSize))
}

// getHistory returns the history of the page at address before the last wake.
func (a *imageArea) getHistory(address uint64) workingset.PageHistory {
	if page := a.getOffset(address) / image.PageSize; a.Offset != gapOffset && page < uint64(len(a.PageHistories)) {
		return workingset.PageHistory(a.PageHistories[page])
	}
	if len(a.PageHistories) == 0 && a.containsPage(a.PreloadedPages, address) {
		return workingset.NewPageHistory.AddWake(true) // Another clone of the deploy's snapshot has accessed it.
	}
	return 0
}

// updateHistory adds the last wake to the history of the page at address.
func (s *saver) updateHistory(source *imageArea, address uint64, isWritten bool) workingset.PageHistory {
	history, wasAccessed := source.getHistory(address), source.containsPage(source.Accesses.Mapped, address)
	if !wasAccessed || source.Accesses.IsExact || isWritten || source.containsPage(source.MissedPages, address) {
		return history.AddWake(wasAccessed)
	}
	switch {
	case !history.IsInWorkingSet(): // It was prefetched.
		return history | workingset.NewPageHistory
	case source.IsFirstGeneration && s.isPythonProcess, rand.Float64() < inexactAgingProbability:
		return history.AddWake(false)
	}
	return history
}

// selectPrefaultedReads adds each fault-around window of segments to p.ReadSet if wakes access nearly all of its working set.
// One fault then maps those pages, but their accesses are not tracked, so each window is sometimes omitted.
func (s *saver) selectPrefaultedReads(p *process, segments []image.Segment) {
	const minPageCount, trackingProbability = 3, 1.0 / 8
	minAccessedPercent := 101
	if lab.Has("win100") {
		minAccessedPercent = 100
	}
	if lab.Has("win70") {
		minAccessedPercent = 70
	}
	for _, segment := range segments {
		for start := segment.Start; start < segment.End; {
			end := min(start&^(plan.FaultAroundSize-1)+plan.FaultAroundSize, segment.End)
			var hotCount, accessedCount int
			var accessed uint64
			for ; start < end; start += image.PageSize {
				page := (segment.Offset + start - segment.Start) / image.PageSize
				if page >= uint64(len(s.pageHistories)) {
					return // The checkpoint has failed.
				}
				if history := workingset.PageHistory(s.pageHistories[page]); history.IsInWorkingSet() && !image.ContainsAddress(p.WriteSet, start) {
					hotCount++
					if history == history.AddWake(true) {
						accessedCount, accessed = accessedCount+1, start
					}
				}
			}
			if accessedCount >= minPageCount && accessedCount*100 >= hotCount*minAccessedPercent && rand.Float64() >= trackingProbability {
				p.ReadSet = append(p.ReadSet, image.Range{Start: accessed, End: accessed + image.PageSize})
			}
		}
	}
}
