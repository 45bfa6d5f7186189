package image

import (
	"cmp"
	"slices"
	"sort"
)

// Range is the half-open interval [Start, End) of addresses or file positions.
type Range struct{ Start, End uint64 }

// Size returns the number of bytes in r.
func (r Range) Size() uint64 { return r.End - r.Start }

// Overlaps reports whether r and other have a byte in common.
func (r Range) Overlaps(other Range) bool { return r.Start < other.End && other.Start < r.End }

// Contains reports whether other is a well-formed part of r.
func (r Range) Contains(other Range) bool {
	return r.Start <= other.Start && other.Start <= other.End && other.End <= r.End
}

// Intersect returns the common part of two overlapping ranges.
func (r Range) Intersect(other Range) Range {
	return Range{max(r.Start, other.Start), min(r.End, other.End)}
}

// AppendRange appends next to sorted ranges, or extends the last range if at
// most maxGap bytes separate the two.
func AppendRange(ranges []Range, next Range, maxGap uint64) []Range {
	if last := len(ranges) - 1; last >= 0 && next.Start <= ranges[last].End+maxGap {
		ranges[last].End = max(ranges[last].End, next.End)
		return ranges
	}
	return append(ranges, next)
}

// ContainsAddress reports whether address is in one of the sorted, disjoint ranges.
func ContainsAddress(ranges []Range, address uint64) bool {
	index := sort.Search(len(ranges), func(index int) bool { return ranges[index].End > address })
	return index < len(ranges) && ranges[index].Start <= address
}

// Segment is a range of memory, or of a file, whose content is in the image.
type Segment struct {
	Range
	Offset uint64 // position in the image file
}

// AppendSegment appends next to sorted segments, or extends the last segment if
// next follows it both in its range and in the image.
func AppendSegment(segments []Segment, next Segment) []Segment {
	if len(segments) > 0 {
		if last := &segments[len(segments)-1]; last.End == next.Start && last.Offset+last.Size() == next.Offset {
			last.End = next.End
			return segments
		}
	}
	return append(segments, next)
}

// Subtract returns the parts of r that none of others covers. others is sorted
// by Start.
func (r Range) Subtract(others []Range) []Range {
	var remainder []Range
	for _, other := range others {
		if r.Start < r.End && r.Overlaps(other) {
			if r.Start < other.Start {
				remainder = append(remainder, Range{r.Start, other.Start})
			}
			r.Start = other.End
		}
	}
	if r.Start < r.End {
		remainder = append(remainder, r)
	}
	return remainder
}

// MergeRanges returns the sorted union of lists, in which ranges that are at
// most maxGap bytes apart are joined.
func MergeRanges(maxGap uint64, lists ...[]Range) []Range {
	all := slices.Concat(lists...)
	slices.SortFunc(all, func(first, second Range) int { return cmp.Compare(first.Start, second.Start) })
	var merged []Range
	for _, next := range all {
		merged = AppendRange(merged, next, maxGap)
	}
	return merged
}
