package workingset

import "cirrus.example/cirrus/internal/driver/snapshot/pagefile"

// Accesses is the result of FindMappedPages at the end of a wake.
type Accesses struct {
	Mapped pagefile.PageSet
	// IsExact is false if Mapped includes the cached neighbors of the pages that were read: see plan.AddTracking.
	IsExact bool
}

// PageHistory summarizes the accesses to one page by the generations of an instance. The high two bits count
// the wakes that accessed it, and the others the wakes for which it stays in the working set.
type PageHistory uint8

const lifetimeBitCount = 6

// lifetimeByAccessCount is in wakes. A miss delays a wake as long as loading 50 to 200 pages, so pages
// that were accessed repeatedly stay for long. Most of the others held temporary objects.
var lifetimeByAccessCount = [...]PageHistory{1, 6, 24, 48}

// NewPageHistory is the history of a page that is loaded once, to see whether a wake accesses it.
const NewPageHistory PageHistory = 1

// IsInWorkingSet reports whether the next wake loads the page in advance.
func (h PageHistory) IsInWorkingSet() bool { return h%(1<<lifetimeBitCount) > 0 }

// CountAccesses returns the number of wakes that accessed the page, up to 3.
func (h PageHistory) CountAccesses() int { return int(h >> lifetimeBitCount) }

// AddWake returns the history after one more wake.
func (h PageHistory) AddWake(wasAccessed bool) PageHistory {
	switch {
	case wasAccessed:
		count := min(h.CountAccesses()+1, len(lifetimeByAccessCount)-1)
		return PageHistory(count<<lifetimeBitCount) | lifetimeByAccessCount[count]
	case h.IsInWorkingSet():
		return h - 1
	}
	return h
}
