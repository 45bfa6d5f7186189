package reseed

import (
	"math"
	"path"
	"regexp"
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// knownOpenSSLVersion matches the version text of the releases whose DRBG has the layout below.
var knownOpenSSLVersion = regexp.MustCompile(`OpenSSL (1\.1\.1|3\.[0-6]\.\d)`)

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
	hasGenerator := false
	for address := range space.FindWords(func(word uint64) bool { return word == maxRequestSize }) {
		isInRange := func(offset, minimum, maximum uint64) bool {
			value := space.ReadWord(address + offset)
			return minimum <= value && value <= maximum
		}
		if space.ReadWord(address+maxInputOffset) == math.MaxInt32 && isInRange(minEntropyOffset, 1, maxSeedSize) &&
			isInRange(reseedTimeOffset, earliestTime, lastTime) && isInRange(reseedIntervalOffset, 1, maxReseedInterval) {
			space.PatchInteger(address+reseedTimeOffset, memory.WordSize, 0)
			hasGenerator = true
		}
	}
	if !hasGenerator {
		checkOpenSSLIsUnused(space)
	}
	return nil
}

// checkOpenSSLIsUnused reports a hazard unless the absence of a DRBG proves that there is none.
func checkOpenSSLIsUnused(space *memory.Space) {
	if path.Base(space.Executable) == "node" { // it instantiates one at startup
		space.ReportHazard("the generator of Node's OpenSSL was not found")
	}
	isKnownByPath := map[string]bool{}
	for _, area := range space.Areas {
		name := path.Base(area.Path)
		if strings.HasPrefix(name, "libcrypto.so") || strings.HasPrefix(name, "libcrypto-") {
			isKnownByPath[area.Path] = isKnownByPath[area.Path] || knownOpenSSLVersion.Match(space.ReadArea(area))
		}
	}
	for library, isKnown := range isKnownByPath {
		if !isKnown {
			space.ReportHazard("the library %q is not OpenSSL 1.1.1 to 3.6", library)
		}
	}
}
