package reseed

import (
	"encoding/binary"
	"slices"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// pythonGenerator is an instance of random.Random: an object header that ends with
// ob_type, `int index` and `uint32_t state[624]`.
type pythonGenerator struct{ address, headerSize uint64 }

func (g pythonGenerator) getStateAddress() uint64 { return g.address + g.headerSize + 4 }

func (g pythonGenerator) readType(space *memory.Space) uint64 {
	return space.ReadWord(g.address + g.headerSize - memory.WordSize)
}

func (g pythonGenerator) readTypeName(space *memory.Space) string {
	return space.ReadString(space.ReadWord(g.readType(space) + g.headerSize + memory.WordSize))
}

// readState rejects an object that was freed, or whose state contains pointers, small integers or text.
func (g pythonGenerator) readState(space *memory.Space) (state twisterState, isValid bool) {
	if space.ReadWord(g.address) == 0 || space.ReadInteger(g.address+g.headerSize, 4) > twisterWordCount {
		return state, false
	}
	highBitCount, smallWordCount := 0, 0
	for index := range state {
		state[index] = uint32(space.ReadInteger(g.getStateAddress()+4*uint64(index), 4))
		highBitCount += int(state[index] >> 31)
		if state[index]>>16 == 0 {
			smallWordCount++
		}
	}
	return state, isPlausibleHighBitCount(highBitCount) && smallWordCount <= 4
}

// patchPython randomizes each Mersenne Twister of CPython's random module that the
// kernel seeded. One with an explicit seed keeps its state, as it would in a forked worker.
func patchPython(space *memory.Space) error {
	const maxGeneratorCount = 64
	shared, found := findSharedGenerator(space)
	if !found {
		for range space.FindBytes([]byte("_randbelow_with_getrandbits")) { // a method of Random
			space.ReportHazard("the state of Python's random module was not found")
			break
		}
		return nil
	}
	generatorCount := 0
	for slot := range space.FindPointers(listGeneratorTypes(space, shared)) {
		generator := pythonGenerator{slot + memory.WordSize - shared.headerSize, shared.headerSize}
		state, isValid := generator.readState(space)
		if !isValid {
			continue
		}
		generatorCount++
		if generatorCount > maxGeneratorCount {
			space.ReportHazard("it has more than %d instances of random.Random", maxGeneratorCount)
			break
		}
		if key := state.recoverSeed(); key == nil || generator == shared && isSeedFromURandom(key) {
			space.RandomizeBytes(generator.getStateAddress(), twisterWordCount*4)
		}
	}
	return nil
}

// findSharedGenerator returns random._inst, which the module's functions use. It finds the
// string "_inst", and then the dictionary entry with that key, in which the value follows the key.
func findSharedGenerator(space *memory.Space) (generator pythonGenerator, found bool) {
	var (
		stringHeaderSizes = []uint64{48, 40, 56} // up to 3.11, from 3.12, free-threaded
		objectHeaderSizes = []uint64{16, 32}     // default, free-threaded
	)
	var keys []uint64
	for text := range space.FindBytes([]byte("_inst\x00")) {
		if text%memory.WordSize == 0 {
			for _, size := range stringHeaderSizes {
				keys = memory.AppendResult(space, keys, text-size)
			}
		}
	}
	for entry := range space.FindPointers(keys) {
		for _, size := range objectHeaderSizes {
			generator = pythonGenerator{space.ReadWord(entry + memory.WordSize), size}
			if generator.readTypeName(space) == "Random" {
				if _, isValid := generator.readState(space); isValid {
					return generator, true
				}
			}
		}
	}
	return generator, false
}

// listGeneratorTypes returns _random.Random, the base of random.Random, and all of its subclasses.
func listGeneratorTypes(space *memory.Space, shared pythonGenerator) []uint64 {
	const sizeOffset, baseOffset = 16, 240 // of tp_basicsize and tp_base, after the object header
	const minSize, maxSize = 4 * twisterWordCount, 1 << 16
	types := []uint64{space.ReadWord(shared.readType(space) + shared.headerSize + baseOffset), shared.readType(space)}
	for searchedCount := 0; searchedCount < len(types); {
		bases := types[searchedCount:]
		searchedCount = len(types)
		for slot := range space.FindPointers(bases) {
			subclass, size := slot-baseOffset-shared.headerSize, space.ReadWord(slot-baseOffset+sizeOffset)
			if size >= minSize && size <= maxSize && !slices.Contains(types, subclass) {
				types = memory.AppendResult(space, types, subclass)
			}
		}
	}
	return types
}

// isSeedFromURandom recognizes random.seed(os.urandom(64)), which gunicorn calls in
// each worker. The key is those bytes followed by their SHA-512, as a big-endian integer.
func isSeedFromURandom(key []uint32) bool {
	const keyLength, seedSize = 32, 64
	var content []byte
	for _, word := range slices.Backward(key) {
		content = binary.BigEndian.AppendUint32(content, word)
	}
	return len(key) == keyLength && !utf8.Valid(content[:seedSize])
}
