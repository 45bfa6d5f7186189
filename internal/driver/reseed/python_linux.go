package reseed

import (
	"encoding/binary"
	"path"
	"regexp"
	"slices"
	"unicode/utf8"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/reseed/preload"
)

var pythonName = regexp.MustCompile(`^python(3[.0-9]*t?)?$`)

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

// hasCachedGaussValue reports whether the first attribute of the object, which Random.seed makes gauss_next, is a float.
func (g pythonGenerator) hasCachedGaussValue(space *memory.Space) bool {
	const word, dictionaryValuesOffset = memory.WordSize, 24
	hasType := func(object uint64, name string) bool {
		return space.ReadWord(object) != 0 && pythonGenerator{object, g.headerSize}.readTypeName(space) == name
	}
	end := (g.getStateAddress() + 4*twisterWordCount + word - 1) &^ (word - 1)
	// The values follow the object in 3.14. In 3.11 and 3.12 a pointer to them precedes it, in 3.12 less one.
	// Otherwise they belong to a dictionary, whose pointer follows the object up to 3.10, and then precedes it.
	for _, values := range []uint64{end, space.ReadWord(g.address - 4*word), (space.ReadWord(g.address-3*word) + 1) &^ 1, space.ReadWord(end)} {
		if hasType(values, "dict") {
			values = space.ReadWord(values + g.headerSize + dictionaryValuesOffset)
		}
		if hasType(space.ReadWord(values), "float") || hasType(space.ReadWord(values+word), "float") { // 3.13 adds a header
			return true
		}
	}
	return false
}

// inspectPythonProgram marks the runtime as known if the executable is CPython, and reports its use of entropy.
func inspectPythonProgram(space *memory.Space) error {
	if pythonName.MatchString(path.Base(space.Executable)) {
		space.MarkRuntimeKnown()
		preload.FindEntropyUse(space, "a virtual environment or Debian's sitecustomize")
	}
	return nil
}

// patchPython randomizes each Mersenne Twister of CPython's random module that the
// kernel seeded. An explicit seed may be a constant, a time or a process ID, so neither keeping
// nor replacing its state is safe.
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
		} else {
			space.ReportHazard("the app seeded a generator of Python's random module during boot")
		}
		if generator.hasCachedGaussValue(space) {
			space.ReportHazard("random.gauss has computed its next value during boot")
		}
		// Another generator may be that of tempfile, or one that the preload has given to a harmless module.
		if generator == shared && state.hasProducedOutput() {
			space.ReportHazard("the app used Python's random module before the snapshot")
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
