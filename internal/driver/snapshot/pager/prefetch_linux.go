package pager

import "cirrus.example/cirrus/internal/lab"
import "cirrus.example/cirrus/internal/driver/snapshot/pagefile"

const (
	regionPageCount = 32 // the kernel's largest read request

	// regionReadMissCount misses in a region start its disk read, and prefetchMissCount decode it.
	regionReadMissCount, prefetchMissCount = 2, 3
	// With PrefetchSparingly, a wake's threshold is exactWakeMissCount, until
	// slowWakeMissCount misses show that the working set is far from complete.
	exactWakeMissCount, slowWakeMissCount = 8, 256
	// scanMissCount misses after the wake suggest a scan of the heap; the next few requests miss fewer pages. From
	// then on, each doublingMissCount misses double the regions that a miss decodes, up to 1<<maxWindowShift.
	scanMissCount, doublingMissCount, maxWindowShift = 96, 8, 3
)

// PrefetchPolicy selects how readily a wake's misses load their neighbors.
type PrefetchPolicy uint8

const (
	// PrefetchSparingly is for a wake whose prefetched pages enter the working set whether it uses them or not.
	PrefetchSparingly PrefetchPolicy = iota
	// PrefetchEagerly is for a wake whose accesses are tracked.
	PrefetchEagerly
	// PrefetchNever keeps every page out of the cache that is not in the working set and was not accessed.
	PrefetchNever
)

// prefetcher decides what to load after a miss, by the ski-rental rule: a range is loaded once its
// misses have cost about as much as loading it. A miss costs as much as decoding a region.
type prefetcher struct {
	policy                       PrefetchPolicy
	wakeMissCount, lateMissCount int // during and after the wake
	missCountByRegion            map[uint32]int
	prefetchedRegions            pagefile.PageSet
}

type prefetchDecision struct {
	// readsRegion starts the disk read of the missed page's region.
	readsRegion, readsFile bool
	// regions are to be decoded. The first has the missed page.
	regions []uint32
}

func (p *prefetcher) hasPrefetched(page uint32) bool {
	return p.prefetchedRegions.Contains(page / regionPageCount)
}

// countMiss returns the number of misses in a region that starts a prefetch, and the regions that it covers.
func (p *prefetcher) countMiss(isWaking bool) (threshold int, windowSize uint32) {
	missCount := &p.lateMissCount
	if isWaking {
		missCount = &p.wakeMissCount
	}
	*missCount++
	switch {
	case isWaking && lab.Has("grow") && *missCount >= 12:
		return 1, 1 << min(*missCount/6-1, maxWindowShift)
	case isWaking && lab.Has("pf2"):
		return 2, 1
	case isWaking && lab.Has("pf3"):
		return 3, 1
	case isWaking && lab.Has("pf8"):
		return 8, 1
	case isWaking && p.policy == PrefetchEagerly:
		return 1, 1
	case isWaking && *missCount < slowWakeMissCount:
		return exactWakeMissCount, 1
	case isWaking, *missCount < scanMissCount:
		return prefetchMissCount, 1
	}
	return 1, 1 << min((*missCount-scanMissCount)/doublingMissCount, maxWindowShift)
}

func (p *prefetcher) recordMiss(page uint32, isWaking bool) prefetchDecision {
	if p.missCountByRegion == nil {
		p.missCountByRegion = map[uint32]int{}
	}
	region := page / regionPageCount
	p.missCountByRegion[region]++
	threshold, windowSize := p.countMiss(isWaking)
	decision := prefetchDecision{readsRegion: p.missCountByRegion[region] == min(threshold, regionReadMissCount)}
	if lab.Has("norr") {
		decision.readsRegion = false
	}
	decision.readsFile = isWaking && (lab.Has("file") || lab.Has("mem")) && p.wakeMissCount == 6
	if p.policy == PrefetchNever || p.missCountByRegion[region] < threshold {
		return decision
	}
	for index := range windowSize {
		if next := region&^(windowSize-1) + (region+index)%windowSize; !p.prefetchedRegions.Contains(next) {
			p.prefetchedRegions.Add(next)
			decision.regions = append(decision.regions, next)
		}
	}
	return decision
}
