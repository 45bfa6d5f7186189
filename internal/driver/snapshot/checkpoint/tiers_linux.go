package checkpoint

import (
	"math/rand/v2"
	"path"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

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

	// These apply in each generation to a page that the instance did not write.
	unconfirmedUnusedEvictionProbability = 1.0 / 4
	// This bounds the set of a long-lived instance, for about ten misses in each wake.
	unconfirmedMappedEvictionProbability = 1.0 / 128
	// Another route may need the page, and a miss costs about as much as 32 loads.
	confirmedUnusedEvictionProbability = 1.0 / 32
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

// isPythonRuntime recognizes the code of CPython. It writes the reference count of each object that it
// reads, so its written pages are nearly its working set, and one wake can learn the rest from misses.
func isPythonRuntime(area procfs.Area) bool {
	return area.Protection&unix.PROT_EXEC != 0 && strings.HasPrefix(strings.TrimPrefix(path.Base(area.Path), "lib"), "python")
}

func (a *imageArea) containsPage(pages pagefile.PageSet, address uint64) bool {
	return a.Offset != gapOffset && pages.Contains(uint32(a.getOffset(address)/image.PageSize))
}

func (a *imageArea) isUnconfirmed(address uint64) bool {
	return a.containsPage(a.PrefetchedPages, address) || a.containsPage(a.UnconfirmedPages, address)
}

func (s *saver) selectUnwrittenPageTier(source *imageArea, address uint64) pagefile.Tier {
	if !source.containsPage(source.WorkingSet, address) {
		return pagefile.Cold
	}
	isMapped, isUnconfirmed := containsAddress(source.pages.File, address), source.isUnconfirmed(address)
	var evictionProbability float64
	switch {
	case isUnconfirmed && source.IsFirstGeneration && (!isMapped || s.isPythonProcess), !isMapped && source.containsPage(source.PrefetchedPages, address):
		evictionProbability = 1
	case isUnconfirmed && !isMapped:
		evictionProbability = unconfirmedUnusedEvictionProbability
	case isUnconfirmed:
		evictionProbability = unconfirmedMappedEvictionProbability
	case !isMapped:
		evictionProbability = confirmedUnusedEvictionProbability
	}
	if rand.Float64() < evictionProbability {
		return pagefile.Cold
	}
	return s.markNextPageHot(isUnconfirmed)
}
