package nodejs

import (
	"errors"
	"math/bits"
	"regexp"
	"slices"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const xorshiftStateSize = 16

var glibcPath = regexp.MustCompile(`/libc(\.so\.6|-2\.\d+\.so)`)

// patchMathRandom reseeds Math.random in each native context.
// A context has three consecutive slots: the number of unused values in its
// cache, a byte array with the generator's state, and the cache of 64 doubles.
func (h heap) patchMathRandom() error {
	contextCount := 0
	const cacheLength, minSlotCount, maxSlotCount = 64, 200, 500
	isSlotCount := func(word uint64) bool {
		return isInteger(word) && word >= encodeInteger(minSlotCount) && word <= encodeInteger(maxSlotCount)
	}
	for address := range h.FindWords(isSlotCount) {
		context := address - memory.WordSize + pointerTag
		if !h.isNativeContext(context) {
			continue
		}
		for index := range h.readLength(context) {
			slot := getContentAddress(context) + index*memory.WordSize
			count, state, cache := h.ReadWord(slot), h.ReadWord(slot+memory.WordSize), h.ReadWord(slot+2*memory.WordSize)
			if isInteger(count) && count <= encodeInteger(cacheLength) && h.readLength(state) == xorshiftStateSize && h.readLength(cache) == cacheLength {
				if !h.isObject(state) {
					return errors.New("the state of Math.random has moved")
				}
				h.PatchInteger(slot, memory.WordSize, encodeInteger(0))
				h.RandomizeBytes(getContentAddress(state), xorshiftStateSize)
				contextCount++
				break
			}
		}
	}
	if contextCount == 0 {
		return errors.New("the state of Math.random was not found")
	}
	return nil
}

// isNativeContext reports whether object has a map of its own, which points back to it.
func (h heap) isNativeContext(object uint64) bool {
	const mapContextOffset = 32
	return h.ReadWord(h.readMap(object)-pointerTag+mapContextOffset) == object && h.isObject(object)
}

// patchIsolateGenerators randomizes each isolate's base::RandomNumberGenerator,
// which seeds Math.random in contexts that are created after a restore. It is three
// words outside the heap, a seed and a state, and is recognized by reaching that
// state from that seed.
func (h heap) patchIsolateGenerators() {
	const (
		chunkHeader, chunkFlags = 32, 7 // glibc's malloc, for 24 bytes
		maxStepCount            = 1 << 22
		maxTotalStepCount       = 1 << 27
	)
	if !slices.ContainsFunc(h.Areas, func(area procfs.Area) bool { return glibcPath.MatchString(area.Path) }) {
		h.ReportHazard("Node runs without glibc, so Math.random in later vm contexts is not reseeded")
		return
	}
	var candidates []uint64
	for header := range h.FindWords(func(word uint64) bool { return word&^chunkFlags == chunkHeader }) {
		if address := header + memory.WordSize; isPlausiblyRandom(h.ReadWord(address), h.ReadWord(address+8), h.ReadWord(address+16)) {
			candidates = memory.AppendResult(h.Space, candidates, address)
		}
	}
	// In an Isolate, the pointer precedes that of the fuzzer's generator, which is null.
	isReferenced := map[uint64]bool{}
	for slot := range h.FindPointers(candidates) {
		if h.ReadWord(slot+memory.WordSize) == 0 {
			isReferenced[h.ReadWord(slot)] = true
		}
	}
	for address := range isReferenced {
		first := mixMurmur(h.ReadWord(address))
		second, current := mixMurmur(^first), h.ReadWord(address+memory.WordSize)
		for range min(maxStepCount, maxTotalStepCount/len(isReferenced)) {
			if first == current {
				h.RandomizeBytes(address+memory.WordSize, xorshiftStateSize)
				break
			}
			first ^= first << 23
			first, second = second, first^first>>17^second^second>>26
		}
	}
}

// isPlausiblyRandom rejects most pointers, small integers and text, and fewer than
// one in a million triples of random words.
func isPlausiblyRandom(a, b, c uint64) bool {
	const nonASCIIBits = 0x8080808080808080
	return (a|b|c)&nonASCIIBits != 0 && min(a|b, a|c, b|c)>>48 != 0 &&
		min(bits.OnesCount64(a), bits.OnesCount64(b), bits.OnesCount64(c)) > 10
}

// mixMurmur is the finalizer of MurmurHash3.
func mixMurmur(value uint64) uint64 {
	value = (value ^ value>>33) * 0xff51afd7ed558ccd
	value = (value ^ value>>33) * 0xc4ceb9fe1a85ec53
	return value ^ value>>33
}
