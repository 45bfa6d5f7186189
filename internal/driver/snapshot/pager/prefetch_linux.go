package pager

import (
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/lab"
)

const (
	regionPageCount = 32 // the kernel's largest read request

	// regionReadMissCount misses in a region start its disk read, and fileReadMissCount in the image that of the whole file.
	regionReadMissCount, fileReadMissCount = 2, 24
	// prefetchMissCount misses in a region decode it.
	prefetchMissCount = 2
	// What a wake prefetches enters the working set, and delays every later wake. So its threshold is
	// exactWakeMissCount, until slowWakeMissCount misses show that the set is far from complete.
	exactWakeMissCount, slowWakeMissCount = 8, 256
	// After the wake, each doublingMissCount misses double the regions that a miss decodes, up to 1<<maxWindowShift.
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
	policy                   PrefetchPolicy
	missCount, lateMissCount int // all misses, and those after the wake
	missCountByRegion        map[uint32]int
	prefetchedRegions        pagefile.PageSet
}

type prefetchDecision struct {
	// readsRegion and readsFile start the disk read of the missed page's region, and of the whole file.
	readsRegion, readsFile bool
	// regions are to be decoded. The first has the missed page.
	regions []uint32
}

func (p *prefetcher) hasPrefetched(page uint32) bool {
	return p.prefetchedRegions.Contains(page / regionPageCount)
}

func (p *prefetcher) recordMiss(page uint32, isWaking bool) prefetchDecision {
	if p.missCountByRegion == nil {
		p.missCountByRegion = map[uint32]int{}
	}
	region := page / regionPageCount
	p.missCountByRegion[region]++
	p.missCount++
	if !isWaking {
		p.lateMissCount++
	}
	decision := prefetchDecision{readsRegion: p.missCountByRegion[region] == regionReadMissCount, readsFile: p.missCount == fileReadMissCount}
	threshold, windowSize := prefetchMissCount, uint32(1)
	if lab.Has("nofile") {
		decision.readsFile = false
	} // LAB
	if lab.Has("rr1") {
		decision.readsRegion = p.missCountByRegion[region] == 1
	} // LAB
	switch {
	case isWaking && lab.Has("grow") && p.missCount >= 12: // LAB
		threshold, windowSize = 1, 1<<min(p.missCount/12-1, maxWindowShift) // LAB
	case isWaking && lab.Has("pf1"): // LAB
		threshold = 1 // LAB
	case isWaking && lab.Has("pf2"): // LAB
	case isWaking && p.missCount < slowWakeMissCount:
		threshold = exactWakeMissCount
	case isWaking:
		threshold = prefetchMissCount + 1
	case p.lateMissCount >= doublingMissCount:
		threshold, windowSize = 1, 1<<min(p.lateMissCount/doublingMissCount-1, maxWindowShift)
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
