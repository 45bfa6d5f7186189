// Package dateset implements the bounded set of HTTP dates in TrafficTarget.ambiguous_dates.
package dateset

import (
	"cmp"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// maxRangeCount bounds the size of a service's record.
const maxRangeCount = 32

// Set is immutable. A nil Set is empty.
type Set struct{ ranges []*clusterv1.DateRange }

// New returns nil if ranges is empty. It retains ranges.
func New(ranges []*clusterv1.DateRange) *Set {
	if len(ranges) == 0 {
		return nil
	}
	return &Set{ranges}
}

// Contains reports whether the second of date is in the set.
func (s *Set) Contains(date time.Time) bool {
	return s != nil && slices.ContainsFunc(s.ranges, func(r *clusterv1.DateRange) bool {
		return r.FirstUnixSeconds <= date.Unix() && date.Unix() <= r.LastUnixSeconds
	})
}

// MergeRanges returns at most maxRangeCount sorted, disjoint ranges that cover ranges, which it does
// not modify. If that takes more ranges, the result also covers the shortest gaps.
func MergeRanges(ranges []*clusterv1.DateRange) []*clusterv1.DateRange {
	ranges = slices.SortedFunc(slices.Values(ranges), func(a, b *clusterv1.DateRange) int {
		return cmp.Compare(a.FirstUnixSeconds, b.FirstUnixSeconds)
	})
	for maxDistance := int64(1); ; maxDistance *= 2 {
		var merged []*clusterv1.DateRange
		var last *clusterv1.DateRange
		for _, next := range ranges {
			if last != nil && next.FirstUnixSeconds-last.LastUnixSeconds <= maxDistance {
				last.LastUnixSeconds = max(last.LastUnixSeconds, next.LastUnixSeconds)
				continue
			}
			last = &clusterv1.DateRange{FirstUnixSeconds: next.FirstUnixSeconds, LastUnixSeconds: next.LastUnixSeconds}
			merged = append(merged, last)
		}
		if len(merged) <= maxRangeCount {
			return merged
		}
		ranges = merged
	}
}
