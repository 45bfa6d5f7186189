package reseed

import (
	"math"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// patchOpenSSL expires the seed of every DRBG of OpenSSL 1.1.1 and later, which
// Node and Python use for TLS, and Node for its crypto module. On its next use
// each one reseeds from its parent, and the primary one from the kernel.
//
// A DRBG is recognized by the limits that it stores, from max_request on.
func patchOpenSSL(space *memory.Space) error {
	const (
		maxRequestSize         = 1 << 16
		minEntropyOffset       = 8
		maxInputOffset         = 48
		reseedTimeOffset       = 64
		reseedIntervalOffset   = 72
		maxSeedSize            = 64
		maxReseedInterval      = 1 << 20
		earliestTime, lastTime = 1 << 30, 1 << 33 // the years 2004 and 2242
	)
	for address := range space.FindWords(func(word uint64) bool { return word == maxRequestSize }) {
		isInRange := func(offset, minimum, maximum uint64) bool {
			value := space.ReadWord(address + offset)
			return minimum <= value && value <= maximum
		}
		if space.ReadWord(address+maxInputOffset) == math.MaxInt32 && isInRange(minEntropyOffset, 1, maxSeedSize) &&
			isInRange(reseedTimeOffset, earliestTime, lastTime) && isInRange(reseedIntervalOffset, 1, maxReseedInterval) {
			space.PatchInteger(address+reseedTimeOffset, memory.WordSize, 0)
		}
	}
	return nil
}
