// Package dateset implements the HTTP dates of a TrafficTarget for which hosts remove cache validations.
package dateset

import (
	"cmp"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// maxRangeCount bounds the size of a service's record.
const maxRangeCount = 32

// unorderedMargin covers the files that the previous revision or service writes until a change
// has reached every host, and the difference between the controller's clock and a host's.
const unorderedMargin = time.Minute

// Set is immutable. A nil Set is empty.
type Set struct {
	ranges                   []*clusterv1.DateRange
	lastUnorderedUnixSeconds int64
}

// New returns the union of the dates of targets, or nil if they have none. It retains their ranges.
func New(targets ...*clusterv1.TrafficTarget) *Set {
	var ranges []*clusterv1.DateRange
	var lastUnorderedUnixSeconds int64
	for _, target := range targets {
		ranges = append(ranges, target.AmbiguousDates...)
		lastUnorderedUnixSeconds = max(lastUnorderedUnixSeconds, target.LastUnorderedUnixSeconds)
	}
	if len(ranges) == 0 && lastUnorderedUnixSeconds == 0 {
		return nil
	}
	return &Set{ranges, lastUnorderedUnixSeconds}
}

// MarkUnordered records that another revision or service may have served the URLs of target until changeTime.
func MarkUnordered(target *clusterv1.TrafficTarget, changeTime time.Time) {
	target.LastUnorderedUnixSeconds = max(target.LastUnorderedUnixSeconds, changeTime.Add(unorderedMargin).Unix())
}

// IsUnordered reports whether TrafficTarget.last_unordered_unix_seconds covers date. It is independent of Contains.
func (s *Set) IsUnordered(date time.Time) bool {
	return s != nil && s.lastUnorderedUnixSeconds != 0 && date.Unix() <= s.lastUnorderedUnixSeconds
}

// Contains reports whether the second of date is in TrafficTarget.ambiguous_dates.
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
