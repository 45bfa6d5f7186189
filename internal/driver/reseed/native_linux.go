package reseed

import (
	"bytes"
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
)

// generatorImports are the symbols with which a library keeps or seeds a generator
// whose state has no recognizable layout. Each is followed by its name in messages.
var generatorImports = [][2]string{
	{"\x00rand_r\x00", "rand_r"},
	{"\x00_ZNSt13random_device", "std::random_device"},
}

// findNativeGenerators reports the generators of C and C++ code. Their seeds
// may be constants or times, so neither keeping nor replacing the state is safe.
func findNativeGenerators(space *memory.Space) error {
	findLibcRandom(space)
	findTwister(space)
	// The addend, the initialization flag and the multiplier of a struct drand48_data.
	for range space.FindBytes([]byte("\x0b\x00\x01\x00\x6d\xe6\xec\xde\x05\x00\x00\x00")) {
		space.ReportHazard("the app used drand48 of the C library during boot")
		break
	}
	for _, area := range space.Areas {
		// The first segment of a library has the names of its imports.
		if area.Offset != 0 || area.Path == space.Executable || !strings.HasPrefix(area.Path, rootfs.AppDirectory+"/") || string(space.ReadBytes(area.Start, 4)) != "\x7fELF" {
			continue
		}
		content := space.ReadArea(area)
		for _, symbol := range generatorImports {
			if bytes.Contains(content, []byte(symbol[0])) {
				space.ReportHazard("the library %q imports %s, and so has its own generator", area.Path, symbol[1])
			}
		}
	}
	return nil
}

// findLibcRandom reports a struct random_data of glibc that is not in its initial state. That covers
// rand, random and random_r. Its fields are three pointers into a table, three constants and the table's end.
func findLibcRandom(space *memory.Space) {
	const tableSize, initialFirstWord = 31 * 4, 0x991539b1
	for address := range space.FindBytes([]byte("\x03\x00\x00\x00\x1f\x00\x00\x00\x03\x00\x00\x00")) {
		table, tableEnd := space.ReadWord(address-memory.WordSize), space.ReadWord(address+2*memory.WordSize)
		if table != 0 && tableEnd == table+tableSize && space.ReadInteger(table, 4) != initialFirstWord {
			space.ReportHazard("the app used rand or random of the C library during boot")
			return
		}
	}
}

// findTwister reports a std::mt19937 of libstdc++: 624 random 32-bit values in 64-bit words, and then an index.
func findTwister(space *memory.Space) {
	var runLength int
	var nextAddress uint64
	for address := range space.FindWords(func(word uint64) bool { return word>>32 == 0 && word > twisterWordCount }) {
		if address != nextAddress {
			runLength = 0
		}
		runLength, nextAddress = runLength+1, address+memory.WordSize
		if runLength < twisterWordCount || space.ReadWord(nextAddress)-1 >= twisterWordCount {
			continue
		}
		highBitCount := 0
		for index := range uint64(twisterWordCount) {
			highBitCount += int(space.ReadWord(address-index*memory.WordSize) >> 31)
		}
		if isPlausibleHighBitCount(highBitCount) {
			space.ReportHazard("a native library created a std::mt19937 during boot")
			return
		}
	}
}

// isPlausibleHighBitCount reports whether count of a Mersenne Twister's words can have their top bit set.
func isPlausibleHighBitCount(count int) bool {
	const minCount, maxCount = 230, 394 // 312, and 6.5 standard deviations
	return count >= minCount && count <= maxCount
}
