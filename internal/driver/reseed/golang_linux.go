package reseed

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// The layout of internal/chacha8rand.State: a buffer of 32 words, the seed, and
// the 32-bit read index, buffer length and block counter.
const (
	chachaSeedOffset    = 256
	chachaIndexOffset   = 288
	chachaCounterOffset = 296
	chachaSize          = 304
)

// threadAlignment divides the allocator's size classes for a runtime.m, which are 1,792 and 2,048 bytes.
const threadAlignment = 256

// patchGo randomizes the ChaCha8 states of the runtime of Go 1.22 and later: one
// for each thread, which math/rand and math/rand/v2 use, and the global one that
// seeds new threads. It needs no symbols. A rand.ChaCha8 that the app created has
// the same layout. Its seed may be a constant, so it keeps its state and is a hazard.
//
// crypto/rand needs no patch. Its state is in wipe-on-fork memory, which a restore zeroes.
func patchGo(space *memory.Space) error {
	hasIndexAndLength := func(word uint64) bool {
		index, length := uint32(word), uint32(word>>32)
		return (length == 32 || length == 28) && index <= length
	}
	type threadState struct{ address, offset uint64 }
	var candidates []threadState
	var otherStates, threadStates []uint64
	var hasGlobalState bool
	isStateOffset := map[uint64]bool{}
	for address := range space.FindWords(hasIndexAndLength) {
		state := address - chachaIndexOffset
		counter := space.ReadInteger(state+chachaCounterOffset, 4)
		if counter%4 != 0 || counter > 16 {
			continue
		}
		isConsistent := isBufferFromSeed(space, state, counter)
		if !isConsistent && !hasOnlyRandomWords(space, state) {
			continue
		}
		if offset, found := findOffsetInThread(space, state); found {
			candidates = memory.AppendResult(space, candidates, threadState{state, offset})
			isStateOffset[offset] = isStateOffset[offset] || isConsistent
		} else if isConsistent && isGlobalState(space, state) {
			space.RandomizeBytes(state, chachaIndexOffset)
			hasGlobalState = true
		} else if isConsistent {
			otherStates = memory.AppendResult(space, otherStates, state)
		}
	}
	// A thread that stopped during a refill has an inconsistent state, at the same offset as the others.
	for _, candidate := range candidates {
		if isStateOffset[candidate.offset] {
			space.RandomizeBytes(candidate.address, chachaIndexOffset)
			// m.cheaprand follows, which libraries reach through go:linkname. A pointer there would mean another layout.
			if cheapState := candidate.address + chachaSize; space.ReadWord(cheapState)>>48 != 0 {
				space.RandomizeBytes(cheapState, memory.WordSize)
			}
			threadStates = append(threadStates, candidate.address)
		}
	}
	if hasGlobalState && len(threadStates) > 0 {
		inspectGoProgram(space)
	}
	isOutsideThread := func(state uint64) bool { return !isInExitedThread(space, state, threadStates) }
	if slices.ContainsFunc(otherStates, isOutsideThread) || len(otherStates) > 0 && canFillChaCha8Buffer(space) {
		space.ReportHazard("the app created a ChaCha8 generator of math/rand/v2 during boot")
	}
	return nil
}

// isInExitedThread recognizes the state in a freed runtime.m. It is aligned like that of a live
// thread, and is followed by m.cheaprand where a rand.ChaCha8 has its read buffer.
func isInExitedThread(space *memory.Space, state uint64, threadStates []uint64) bool {
	return space.ReadWord(state+chachaSize) != 0 &&
		slices.ContainsFunc(threadStates, func(live uint64) bool { return live%threadAlignment == state%threadAlignment })
}

// canFillChaCha8Buffer reports whether isInExitedThread can be true for a rand.ChaCha8.
func canFillChaCha8Buffer(space *memory.Space) bool {
	return hasGoFunction(space, "math/rand/v2.(*ChaCha8).Read") || hasGoFunction(space, "math/rand/v2.(*ChaCha8).UnmarshalBinary")
}

// inspectGoProgram marks the runtime as known if the executable, and not only a
// library, is written in Go, and so has build information.
func inspectGoProgram(space *memory.Space) {
	for _, area := range space.Areas {
		if area.Path == space.Executable && area.Protection&unix.PROT_WRITE != 0 && bytes.Contains(space.ReadArea(area), []byte("\xff Go buildinf:")) {
			space.MarkRuntimeKnown()
		}
	}
	// The state of each of these is at most 16 arbitrary bytes, and cannot be found.
	for _, generator := range [][2]string{
		{"math/rand/v2.(*PCG).next", "a PCG generator of math/rand/v2"},
		{"golang.org/x/exp/rand.(*PCGSource).Uint64", "a PCG generator of golang.org/x/exp/rand"},
		{"github.com/valyala/fastrand.(*RNG).Uint32", "a generator of github.com/valyala/fastrand"},
	} {
		if hasGoFunction(space, generator[0]) {
			space.ReportHazard("the app uses %s", generator[1])
		}
	}
	findGoSources(space)
	findGoEntropyUse(space)
	findGoRandomDeviceUse(space)
	patchGoReadBuffer(space)
}

// hasGoFunction searches the table of function names, which omits unused functions, and includes inlined ones even if stripped.
func hasGoFunction(space *memory.Space, name string) bool {
	return hasConstant(space, space.Executable, "\x00"+name+"\x00")
}

// findGoSources reports a source from math/rand.NewSource, whose seed is often the time.
// It is two indexes at a constant distance, followed by 607 random words.
func findGoSources(space *memory.Space) {
	const length, distance, minSeededWordCount = 607, 334, 36
	for address := range space.FindWords(func(word uint64) bool { return word < length }) {
		for _, source := range []uint64{address, address - memory.WordSize} { // FindWords skips an index of zero
			tap, feed := space.ReadWord(source), space.ReadWord(source+memory.WordSize)
			wordCount := length
			if tap == 0 {
				wordCount = minSeededWordCount // Seed sets the indexes first, and may still be running.
			}
			if tap < length && feed == (tap+distance)%length && isRandomData(space.ReadBytes(source+2*memory.WordSize, wordCount*memory.WordSize)) {
				space.ReportHazard("the app created a source of math/rand during boot")
				return
			}
		}
	}
}

// isRandomData rejects data with over four pointers or small integers, and text or filler, in which under a quarter or over
// three quarters of the bytes have the top bit. It rejects 36 to 607 random words with a probability below 1e-12.
func isRandomData(data []byte) bool {
	const maxSmallWordCount = 4
	smallWordCount, topBitCount := 0, 0
	for encoded := range slices.Chunk(data, memory.WordSize) {
		word := binary.LittleEndian.Uint64(encoded)
		topBitCount += bits.OnesCount64(word & 0x8080808080808080)
		if word>>48 == 0 {
			smallWordCount++
		}
	}
	return smallWordCount <= maxSmallWordCount && topBitCount >= len(data)/4 && topBitCount <= len(data)*3/4
}

// hasOnlyRandomWords rejects a state that contains a pointer or a small integer, whose top 16 bits are zero.
func hasOnlyRandomWords(space *memory.Space, state uint64) bool {
	for offset := uint64(0); offset < chachaIndexOffset; offset += memory.WordSize {
		if space.ReadWord(state+offset)>>48 == 0 {
			return false
		}
	}
	return true
}

func isBufferFromSeed(space *memory.Space, state, counter uint64) bool {
	const wordsPerBlock = 8
	generator := rand.NewChaCha8([32]byte(space.ReadBytes(state+chachaSeedOffset, 32)))
	for range counter * wordsPerBlock {
		generator.Uint64()
	}
	for offset := uint64(0); offset < chachaSeedOffset; offset += memory.WordSize {
		if generator.Uint64() != space.ReadWord(state+offset) {
			return false
		}
	}
	return true
}

// findOffsetInThread returns the offset of state in the runtime.m that contains
// it. An m is recognized by m.g0.m == m, and g0 is its first field.
func findOffsetInThread(space *memory.Space, state uint64) (offset uint64, found bool) {
	const maxThreadSize, goroutineThreadOffset = 2048, 48
	for offset = 0; offset+chachaSize <= maxThreadSize; offset += memory.WordSize {
		if thread := state - offset; space.ReadWord(space.ReadWord(thread)+goroutineThreadOffset) == thread {
			return offset, true
		}
	}
	return 0, false
}

// isGlobalState recognizes runtime.globalRand, where the state is between an erased seed and a true flag.
func isGlobalState(space *memory.Space, state uint64) bool {
	return [32]byte(space.ReadBytes(state-32, 32)) == [32]byte{} && space.ReadWord(state+chachaSize) == 1
}
