package reseed

import "cirrus.example/cirrus/internal/driver/reseed/memory"

// patchPython randomizes random._inst, the Mersenne Twister behind the functions
// of CPython's random module. Instances that the app created keep their state, as
// they do in a fork.
//
// It finds the string "_inst", and then the dictionary entry with that key, in
// which the value follows the key.
func patchPython(space *memory.Space) error {
	const stateWordCount = 624
	var (
		stringHeaderSizes = []uint64{48, 40, 56} // up to 3.11, from 3.12, free-threaded
		objectHeaderSizes = []uint64{16, 32}     // default, free-threaded; ob_type is last
	)
	var keys []uint64
	for text := range space.FindBytes([]byte("_inst\x00")) {
		if text%memory.WordSize == 0 {
			for _, size := range stringHeaderSizes {
				keys = memory.AppendResult(space, keys, text-size)
			}
		}
	}
	isPatched := map[uint64]bool{}
	for entry := range space.FindPointers(keys) {
		object := space.ReadWord(entry + memory.WordSize)
		for _, size := range objectHeaderSizes {
			objectType := space.ReadWord(object + size - memory.WordSize)
			typeName := space.ReadString(space.ReadWord(objectType + size + memory.WordSize))
			// The header precedes `int index` and `uint32_t state[624]`.
			if typeName == "Random" && space.ReadInteger(object+size, 4) <= stateWordCount && !isPatched[object] {
				isPatched[object] = true
				space.RandomizeBytes(object+size+4, stateWordCount*4)
			}
		}
	}
	return nil
}
