package nodejs

import (
	"fmt"
	"slices"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// cache is a buffer of random bytes in the top-level variables of a module.
type cache struct {
	// marker is a variable whose name identifies the module.
	marker string
	// position is the variable that holds the read position.
	position string
	// exhaustedPosition makes the module refill the buffer before its next use.
	exhaustedPosition uint64
	// isBuiltIn makes it an error if the module is loaded but its variables are not found.
	isBuiltIn bool
}

var caches = []cache{
	{marker: "uuidNotBuffered", position: "uuidBatch", exhaustedPosition: 0, isBuiltIn: true},                        // crypto.randomUUID
	{marker: "asyncCacheFillInProgress", position: "randomCacheOffset", exhaustedPosition: 6 << 10, isBuiltIn: true}, // crypto.randomInt
	{marker: "rnds8Pool", position: "poolPtr", exhaustedPosition: 256},                                               // the uuid package
	{marker: "POOL_SIZE_MULTIPLIER", position: "poolOffset", exhaustedPosition: 1 << 29},                             // the nanoid package, up to version 5
	{marker: "poolNext", position: "poolOffset", exhaustedPosition: 1 << 29},                                         // nanoid 6
}

// patchCaches empties each cache. It follows pointers backwards: from the marker's
// name to the ScopeInfo that lists it, and from there to the contexts that hold the
// values of that scope.
func (h heap) patchCaches() error {
	cacheByMarker := h.findMarkers()
	variablesByScope := h.findScopes(cacheByMarker)
	isPatched := map[*cache]bool{}
	for _, slot := range findSlots(h, variablesByScope) {
		// A context has its ScopeInfo, its parent, an optional extension, and then the variables.
		context := slot - headerSize + pointerTag
		slotCount := h.readLength(context)
		for _, position := range variablesByScope[h.ReadWord(slot)] {
			address := slot + (slotCount-position.scopeSize+position.index)*memory.WordSize
			if (slotCount == position.scopeSize+2 || slotCount == position.scopeSize+3) && h.isObject(context) && isInteger(h.ReadWord(address)) {
				h.PatchInteger(address, memory.WordSize, encodeInteger(position.cache.exhaustedPosition))
				isPatched[position.cache] = true
			}
		}
	}
	for _, cache := range cacheByMarker {
		if cache.isBuiltIn && !isPatched[cache] {
			return fmt.Errorf("variable %s of node:crypto was not found", cache.position)
		}
	}
	return nil
}

// findMarkers returns the string objects that are the marker of a cache.
func (h heap) findMarkers() map[uint64]*cache {
	const lengthOffset = headerSize - 4
	var patterns [][]byte
	for _, cache := range caches {
		patterns = append(patterns, encodeString(cache.marker))
	}
	var objects []uint64
	for address := range h.FindBytes(patterns...) {
		objects = memory.AppendResult(h.Space, objects, address-lengthOffset+pointerTag)
	}
	cacheByMarker := map[uint64]*cache{}
	for _, object := range objects {
		if index := slices.IndexFunc(caches, func(c cache) bool { return h.isString(object, c.marker) }); index >= 0 {
			cacheByMarker[object] = &caches[index]
		}
	}
	return cacheByMarker
}

func (h heap) isString(object uint64, text string) bool {
	return h.isObject(object) && h.readLength(object) == uint64(len(text)) && string(h.ReadBytes(getContentAddress(object), len(text))) == text
}
