// Package nodejs finds the random state in the JavaScript heaps of a Node process,
// those of worker threads and vm contexts included.
//
// It relies on a few properties of 64-bit V8 without pointer compression: a
// pointer is an address plus one, a small integer is the upper half of a word, and
// an object begins with a pointer to its map.
package nodejs

import (
	"cmp"
	"encoding/binary"
	"fmt"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
)

const (
	pointerTag = 1
	// headerSize is the size of the map and length that begin an array, a context or a string.
	headerSize = 2 * memory.WordSize
	// nodeMarker is a name from Node's module loader, and so a string in every Node heap.
	nodeMarker = "compileForInternalLoader"
)

// heap reads V8 objects, which it identifies by their tagged pointers.
type heap struct{ *memory.Space }

// PatchGenerators adds the patches for Math.random and for the buffers of random
// bytes that JavaScript code keeps. It does nothing unless the process runs Node.
func PatchGenerators(space *memory.Space) error {
	h := heap{space}
	if !h.isNode() {
		return nil
	}
	if err := cmp.Or(h.patchMathRandom(), h.patchCaches()); err != nil {
		// An object also cannot be found while the garbage collector moves it.
		return &checkpoint.TransientError{Cause: fmt.Errorf("%w; use Node 18 to 26", err)}
	}
	h.patchIsolateGenerators()
	return nil
}

func (h heap) isNode() bool {
	for range h.FindBytes(encodeString(nodeMarker)) {
		return true
	}
	return false
}

func encodeInteger(value uint64) uint64 { return value << 32 }

func decodeInteger(word uint64) uint64 { return word >> 32 }

func isInteger(word uint64) bool { return uint32(word) == 0 }

// encodeString returns the length and characters that end a one-byte string object.
func encodeString(text string) []byte {
	return append(binary.LittleEndian.AppendUint32(nil, uint32(len(text))), text...)
}

func (h heap) readMap(object uint64) uint64 { return h.ReadWord(object - pointerTag) }

// isObject reports whether word points to an object. The map of all maps is its own map.
func (h heap) isObject(word uint64) bool {
	if word%memory.WordSize != pointerTag {
		return false
	}
	metaMap := h.readMap(h.readMap(word))
	return metaMap != 0 && h.readMap(metaMap) == metaMap
}

// readLength returns the length of an array, a context or a string.
func (h heap) readLength(object uint64) uint64 {
	return decodeInteger(h.ReadWord(object - pointerTag + memory.WordSize))
}

// getContentAddress returns the address that follows the header of object.
func getContentAddress(object uint64) uint64 { return object - pointerTag + headerSize }
