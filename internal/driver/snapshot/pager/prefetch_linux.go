package pager

import (
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/lab"
)

const (
	regionPageCount = 32 // the kernel's largest read request

	// regionReadMissCount misses in a region start its disk read, and prefetchMissCount decode it.
	regionReadMissCount, prefetchMissCount = 2, 3
	// With PrefetchSparingly, a wake's threshold is exactWakeMissCount, until
	// slowWakeMissCount misses show that the working set is far from complete.
	exactWakeMissCount, slowWakeMissCount = 8, 256
	// These counts suggest code that runs for the first time, or a scan of the heap. They start the disk read of the whole
	// file. From then on, each doublingMissCount misses double the regions that a miss decodes, up to 1<<maxWindowShift.
	wakeScanMissCount, lateScanMissCount = 20, 96
	doublingMissCount, maxWindowShift    = 8, 3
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
	// isCPULimited delays the growth of the wake's window until lateScanMissCount. Earlier growth
	// shortens a wake only if idle CPUs decode the added regions: see journal/454-fuse-readers.md.
	isCPULimited bool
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

// countMiss returns by how many misses the current phase has exceeded its count for a scan, which may be negative.
func (p *prefetcher) countMiss(isWaking bool) (scanMissCount int) {
	if isWaking {
		p.wakeMissCount++
		return p.wakeMissCount - wakeScanMissCount
	}
	p.lateMissCount++
	return p.lateMissCount - lateScanMissCount
}

// selectWindow returns the number of misses in a region that starts a prefetch, and the regions that it covers.
func (p *prefetcher) selectWindow(isWaking bool, scanMissCount int) (threshold int, windowSize uint32) {
	isSparing := isWaking && p.policy != PrefetchEagerly
	switch {
	case isSparing && p.wakeMissCount < slowWakeMissCount:
		return exactWakeMissCount, 1
	case isWaking && lab.Has("late"):
		scanMissCount = p.wakeMissCount - lateScanMissCount
	case isWaking && lab.Has("nogrow"):
		return 1, 1
	case isWaking && lab.Has("pf3"):
		return 3, 1
	case isWaking && lab.Has("pf2"):
		return 2, 1
	case isSparing, !isWaking && scanMissCount < 0:
		return prefetchMissCount, 1
	case isWaking && p.isCPULimited:
		scanMissCount = p.wakeMissCount - lateScanMissCount
	}
	return 1, 1 << min(max(scanMissCount, 0)/doublingMissCount, maxWindowShift)
}

func (p *prefetcher) recordMiss(page uint32, isWaking bool) prefetchDecision {
	if p.missCountByRegion == nil {
		p.missCountByRegion = map[uint32]int{}
	}
	region := page / regionPageCount
	p.missCountByRegion[region]++
	scanMissCount := p.countMiss(isWaking)
	threshold, windowSize := p.selectWindow(isWaking, scanMissCount)
	decision := prefetchDecision{readsRegion: p.missCountByRegion[region] == min(threshold, regionReadMissCount), readsFile: scanMissCount == 0}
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
