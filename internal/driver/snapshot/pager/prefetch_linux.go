package pager

import (
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/lab"
)

const (
	regionPageCount = 32 // the kernel's largest read request

	// prefetchMissCount misses in a region decode it.
	prefetchMissCount = 2
	// With PrefetchSparingly, a wake's threshold is exactWakeMissCount, until
	// slowWakeMissCount misses show that the working set is far from complete.
	exactWakeMissCount, slowWakeMissCount = 8, 256
	// Each doublingMissCount misses double the regions that a miss decodes, up to 1<<maxWindowShift.
	doublingMissCount, maxWindowShift = 16, 3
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
	readsRegion bool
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
	case isWaking && p.policy == PrefetchEagerly:
		return 1, 1
	case isWaking && *missCount < slowWakeMissCount:
		return exactWakeMissCount, 1
	case isWaking:
		return prefetchMissCount + 1, 1
	case lab.Has("late64") && *missCount < 64:
		return 4, 1
	case lab.Has("late64"):
		return 1, 1 << min((*missCount-64)/doublingMissCount, maxWindowShift)
	case *missCount < doublingMissCount:
		return prefetchMissCount, 1
	}
	return 1, 1 << min(*missCount/doublingMissCount-1, maxWindowShift)
}

func (p *prefetcher) recordMiss(page uint32, isWaking bool) prefetchDecision {
	if p.missCountByRegion == nil {
		p.missCountByRegion = map[uint32]int{}
	}
	region := page / regionPageCount
	p.missCountByRegion[region]++
	threshold, windowSize := p.countMiss(isWaking)
	decision := prefetchDecision{readsRegion: p.missCountByRegion[region] == min(threshold, prefetchMissCount)}
	if lab.Has("norr") && threshold == 1 {
		decision.readsRegion = false
	}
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
