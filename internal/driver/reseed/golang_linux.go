package reseed

import (
	"math/rand/v2"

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

// patchGo randomizes the ChaCha8 states of the runtime of Go 1.22 and later: one
// for each thread, which math/rand and math/rand/v2 use, and the global one that
// seeds new threads. It needs no symbols. A rand.ChaCha8 that the app created has
// the same layout. Its seed may be a constant, so it keeps its state.
//
// crypto/rand needs no patch. Its state is in wipe-on-fork memory, which a restore zeroes.
func patchGo(space *memory.Space) error {
	hasIndexAndLength := func(word uint64) bool {
		index, length := uint32(word), uint32(word>>32)
		return (length == 32 || length == 28) && index <= length
	}
	type threadState struct{ address, offset uint64 }
	var candidates []threadState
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
		}
	}
	if hasGlobalState {
		patchGoReadBuffer(space)
	}
	return nil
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
