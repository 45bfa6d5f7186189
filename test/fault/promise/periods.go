package promise

import "slices"

// periods is a multiset of time intervals. The zero value is empty.
type periods struct {
	startTimes, endTimes []int64
	isSorted             bool
}

func (p *periods) add(start, end int64) {
	p.startTimes, p.endTimes, p.isSorted = append(p.startTimes, start), append(p.endTimes, end), false
}

// countOverlaps returns the number of intervals that start before end and do not end before start.
func (p *periods) countOverlaps(start, end int64) int {
	if !p.isSorted {
		slices.Sort(p.startTimes)
		slices.Sort(p.endTimes)
		p.isSorted = true
	}
	startedCount, _ := slices.BinarySearch(p.startTimes, end)
	endedCount, _ := slices.BinarySearch(p.endTimes, start)
	return startedCount - endedCount
}
