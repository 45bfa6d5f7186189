package reseed

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// findGoEntropyUse reports any use of crypto/rand. The result may be a pool, a seed or a prefix of
// identifiers, which no search can find. Calls of the functions of math/rand/v2 leave no trace, and are missed.
func findGoEntropyUse(space *memory.Space) {
	const readFunction, readFunctionBeforeGo124 = "crypto/internal/sysrand.Read", "crypto/rand.(*reader).Read"
	// BoringCrypto and the OpenSSL backends of other Go distributions bypass readFunction, which stays linked.
	for _, backendPackage := range []string{"/boring", "/openssl", "/openssl/v2"} {
		if hasConstant(space, space.Executable, backendPackage+".randReader.Read\x00") {
			space.ReportHazard("its use of crypto/rand is unknown; build it without BoringCrypto or OpenSSL")
			return
		}
	}
	var flags []uint64
	if hasGoFunction(space, readFunction) {
		flags = listFirstUseFlags(space)
	} else if !hasGoFunction(space, readFunctionBeforeGo124) {
		return
	}
	if len(flags) == 0 {
		space.ReportHazard("its use of crypto/rand is unknown; build it with Go 1.24 or later and the default optimizations")
	}
	for _, flag := range flags {
		if space.ReadInteger(flag, 4) != 0 {
			space.ReportHazard("the app used crypto/rand before the snapshot")
		}
	}
}

// findGoRandomDeviceUse reports the NUL-terminated copy that a system call makes of a random device's path. The runtime's
// own copy is in the executable. It misses one whose memory has been reused after a garbage collection.
func findGoRandomDeviceUse(space *memory.Space) {
	for address := range space.FindBytes([]byte("/dev/urandom\x00"), []byte("/dev/random\x00")) {
		if !slices.ContainsFunc(space.Areas, func(area procfs.Area) bool {
			return area.Path == space.Executable && area.Start <= address && address < area.End
		}) {
			space.ReportHazard("the app may have read %s before the snapshot", space.ReadString(address))
			return
		}
	}
}

// listFirstUseFlags returns the address of sysrand.firstUse, and of any variable that other code uses in the same way.
// It needs no symbols. sysrand.Read starts with `if firstUse.CompareAndSwap(false, true) { time.AfterFunc(time.Minute, ...`, or:
//
//	LEAQ firstUse(IP), SI
//	MOVL $1, DI
//	LOCK CMPXCHGL DI, (SI)
//	...
//	MOVQ $time.Minute, AX
func listFirstUseFlags(space *memory.Space) (flags []uint64) {
	const (
		loadAddress, displacementOffset, loadSize = "\x48\x8d\x35", 3, 7
		compareAndSwap                            = "\xbf\x01\x00\x00\x00\xf0\x0f\xb1\x3e"
		maxMinuteDistance                         = 64
	)
	loadMinute := binary.LittleEndian.AppendUint64([]byte("\x48\xb8"), uint64(time.Minute))
	for _, area := range space.Areas {
		if area.Path != space.Executable || area.Protection&unix.PROT_EXEC == 0 {
			continue
		}
		address := area.Start
		for code := range bytes.SplitAfterSeq(space.ReadArea(area), []byte(compareAndSwap)) {
			address += uint64(len(code))
			code, found := bytes.CutSuffix(code, []byte(compareAndSwap))
			if !found || len(code) < loadSize {
				continue
			}
			if load := code[len(code)-loadSize:]; bytes.HasPrefix(load, []byte(loadAddress)) && bytes.Contains(space.ReadBytes(address, maxMinuteDistance), loadMinute) {
				displacement := int32(binary.LittleEndian.Uint32(load[displacementOffset:]))
				flags = memory.AppendResult(space, flags, address-uint64(len(compareAndSwap))+uint64(displacement))
			}
		}
	}
	return flags
}
