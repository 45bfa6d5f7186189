package reseed

import "slices"

const twisterWordCount = 624

// twisterState is the state of a Mersenne Twister, MT19937.
type twisterState [twisterWordCount]uint32

// isPlausibleHighBitCount reports whether count of a Mersenne Twister's words can have their top bit set.
func isPlausibleHighBitCount(count int) bool {
	const minCount, maxCount = 230, 394 // 312, and 6.5 standard deviations
	return count >= minCount && count <= maxCount
}

// hasProducedOutput reports whether the first word, which init_by_array sets to a constant, has been replaced.
func (s *twisterState) hasProducedOutput() bool { return s[0] != 0x80000000 }

// recoverSeed runs the generator backwards, and returns the key that init_by_array
// was given, least significant word first. It returns nil for a key of more than
// 616 words, such as the 624 that CPython reads from the kernel, and after 40
// million outputs.
func (s twisterState) recoverSeed() []uint32 {
	const maxTwistCount = 1 << 16
	if !s.hasProducedOutput() {
		return s.findPeriodicKey()
	}
	for range maxTwistCount {
		s.reverseTwist()
		if key := s.findPeriodicKey(); key != nil {
			return key
		}
	}
	return nil
}

// reverseTwist replaces s with the state that precedes it by 624 outputs.
func (s *twisterState) reverseTwist() {
	const middleOffset, matrix, upperBit = 397, 0x9908b0df, 0x80000000
	// recoverPair returns the upper bit of the previous s[index], and the other bits of the previous s[index+1].
	recoverPair := func(index int) uint32 {
		product := s[index] ^ s[(index+middleOffset)%twisterWordCount]
		lowestBit := product >> 31
		return (product^lowestBit*matrix)<<1 | lowestBit
	}
	for index := twisterWordCount - 1; index >= 0; index-- {
		s[index] = recoverPair(index)&upperBit | recoverPair((index+twisterWordCount-1)%twisterWordCount)&^upperBit
	}
}

func mixTwisterWord(word, multiplier uint32) uint32 { return (word ^ word>>30) * multiplier }

// twisterBase is the state into which init_by_array mixes the key.
var twisterBase = func() (base twisterState) {
	base[0] = 19650218
	for index := 1; index < twisterWordCount; index++ {
		base[index] = mixTwisterWord(base[index-1], 1812433253) + uint32(index)
	}
	return base
}()

// findPeriodicKey inverts both passes of init_by_array. The first adds key[j]+j to
// each word, repeating a short key, so these terms are periodic only in an initial state.
func (s *twisterState) findPeriodicKey() []uint32 {
	const firstIndex, maxKeyLength = 4, 616 // earlier words are mixed again when a pass wraps around
	undoSecondPass := func(index int) uint32 { return (s[index] + uint32(index)) ^ mixTwisterWord(s[index-1], 1566083941) }
	var terms twisterState
	for index := firstIndex; index < twisterWordCount; index++ {
		terms[index] = undoSecondPass(index) - (twisterBase[index] ^ mixTwisterWord(undoSecondPass(index-1), 1664525))
	}
	for length := 1; length <= maxKeyLength; length++ {
		if slices.Equal(terms[firstIndex:twisterWordCount-length], terms[firstIndex+length:]) {
			key := make([]uint32, length)
			for index := firstIndex; index < firstIndex+length; index++ {
				key[(index-1)%length] = terms[index] - uint32((index-1)%length)
			}
			return key
		}
	}
	return nil
}
