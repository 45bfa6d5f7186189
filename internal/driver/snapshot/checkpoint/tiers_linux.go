package checkpoint

import (
	"math/rand/v2"
	"os"
	"slices"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// This file selects the working set of a suspended instance. Fault-around maps the cached
// neighbors of a page that is read, so the page table proves only that a page was not read. A page
// that entered the set without a miss is therefore unconfirmed, and is evicted sooner or later.
// If the app needs it, it returns through a miss and then stays. See journal/364-resume-working-sets.md.

const (
	// maxNewHotPageCount bounds the pages that enter a working set only because they are new.
	maxNewHotPageCount = 3 << 20 / image.PageSize
	// A confirmed page that is not accessed stays for meanUnusedGenerationCount generations,
	// because a miss costs about as much as that many loads.
	meanUnusedGenerationCount = 32
)

// markNextPageHot returns the tier for the page that is written next.
func (s *saver) markNextPageHot(isUnconfirmed bool) pagefile.Tier {
	if isUnconfirmed {
		s.Suspension.UnconfirmedPages.Add(uint32(s.writer.Offset() / image.PageSize))
	}
	return pagefile.Hot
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
	return s.markNextPageHot(true)
}

// isSparselyWritten reports whether it is cheaper to evict all unwritten pages at once, and to learn the read
// ones from the misses of one wake. An app reads about 0.4 such pages for each that it writes, and a miss
// costs about 25 loads, so at minUnwrittenRatio the eviction is amortized after four wakes.
func (p *process) isSparselyWritten(areas []procfs.Area) bool {
	const minUnwrittenRatio = 2.5
	var totalBytes, writtenBytes float64
	for index := range areas {
		if area := &areas[index]; p.isImageArea(area) {
			totalBytes, writtenBytes = totalBytes+float64(area.Size()), writtenBytes+float64(area.AnonymousBytes)
		}
	}
	return totalBytes-writtenBytes >= minUnwrittenRatio*writtenBytes
}

func (a *imageArea) containsPage(pages pagefile.PageSet, address uint64) bool {
	return a.Offset != gapOffset && pages.Contains(uint32(a.getOffset(address)/image.PageSize))
}

func (a *imageArea) isUnconfirmed(address uint64) bool {
	return a.containsPage(a.SpeculativePages, address) || a.containsPage(a.UnconfirmedPages, address)
}

func (s *saver) selectUnwrittenPageTier(source *imageArea, address uint64) pagefile.Tier {
	if !source.containsPage(source.WorkingSet, address) {
		return pagefile.Cold
	}
	isMapped, isUnconfirmed := containsAddress(source.pages.File, address), source.isUnconfirmed(address)
	var evictionProbability float64
	switch {
	case source.IsFirstGeneration && isUnconfirmed && (!isMapped || s.isSparselyWritten):
		evictionProbability = 1
	case os.Getenv("Y") == "1" && source.containsPage(source.SpeculativePages, address) && source.containsPage(source.UnconfirmedPages, address):
		evictionProbability = 1
	case os.Getenv("Y") == "2" && source.containsPage(source.SpeculativePages, address):
		evictionProbability = 1
	case os.Getenv("Y") == "3" && isUnconfirmed:
		evictionProbability = 1
	case os.Getenv("Y") == "4" && source.containsPage(source.SpeculativePages, address):
		evictionProbability = 1
	case os.Getenv("Y") == "4" && isUnconfirmed:
		evictionProbability = 0.125
	case !isMapped && source.containsPage(source.SpeculativePages, address):
		evictionProbability = 1
	case isUnconfirmed:
		evictionProbability = source.EvictionProbability
	case !isMapped:
		evictionProbability = 1.0 / meanUnusedGenerationCount
	}
	if rand.Float64() < evictionProbability {
		return pagefile.Cold
	}
	return s.markNextPageHot(isUnconfirmed)
}
