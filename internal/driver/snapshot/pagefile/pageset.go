package pagefile

import (
	"iter"
	"math/bits"
)

// PageSet is a bitmap of logical page numbers. The zero value is empty.
type PageSet []uint64

// Add inserts page.
func (s *PageSet) Add(page uint32) {
	if missingCount := int(page/64) + 1 - len(*s); missingCount > 0 {
		*s = append(*s, make(PageSet, missingCount)...)
	}
	(*s)[page/64] |= 1 << (page % 64)
}

// AddAll inserts the pages of other.
func (s *PageSet) AddAll(other PageSet) {
	for page := range other.All() {
		s.Add(page)
	}
}

// Intersect removes the pages that are not in other.
func (s *PageSet) Intersect(other PageSet) {
	*s = (*s)[:min(len(*s), len(other))]
	for index := range *s {
		(*s)[index] &= other[index]
	}
}

// Contains reports whether page is in the set.
func (s PageSet) Contains(page uint32) bool {
	return int(page/64) < len(s) && s[page/64]&(1<<(page%64)) != 0
}

// Len returns the number of pages.
func (s PageSet) Len() (count int) {
	for _, word := range s {
		count += bits.OnesCount64(word)
	}
	return count
}

// All yields the pages in ascending order.
func (s PageSet) All() iter.Seq[uint32] {
	return func(yield func(uint32) bool) {
		for index, word := range s {
			for ; word != 0; word &= word - 1 {
				if !yield(uint32(index*64 + bits.TrailingZeros64(word))) {
					return
				}
			}
		}
	}
}
