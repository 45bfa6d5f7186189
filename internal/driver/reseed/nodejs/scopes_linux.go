package nodejs

import (
	"maps"
	"slices"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// variable is the position variable of a cache in the scope of its module.
type variable struct {
	cache     *cache
	index     uint64
	scopeSize uint64 // the number of variables in the scope
}

// findScopes returns the position variables of caches by their ScopeInfo. A
// ScopeInfo has a map, a few integers, and then the names of the variables, or from
// 75 variables on a pointer to a hash table of them.
func (h heap) findScopes(cacheByMarker map[uint64]*cache) map[uint64][]variable {
	variablesByScope, variablesByTable := map[uint64][]variable{}, map[uint64][]variable{}
	for _, slot := range findSlots(h, cacheByMarker) {
		cache := cacheByMarker[h.ReadWord(slot)]
		if cache == nil {
			continue // reading has failed
		}
		if firstSlot, position, found := h.searchNameList(slot, cache); found {
			scope := h.findScopeHeader(firstSlot)
			variablesByScope[scope] = append(variablesByScope[scope], position)
		} else if table, position, found := h.searchNameTable(slot, cache); found {
			variablesByTable[table] = append(variablesByTable[table], position)
		}
	}
	for _, slot := range findSlots(h, variablesByTable) {
		variablesByScope[h.findScopeHeader(slot)] = variablesByTable[h.ReadWord(slot)]
	}
	return variablesByScope
}

// findSlots returns the address of each pointer to a key of objects.
func findSlots[T any](h heap, objects map[uint64]T) (slots []uint64) {
	for slot := range h.FindPointers(slices.Collect(maps.Keys(objects))) {
		slots = memory.AppendResult(h.Space, slots, slot)
	}
	return slots
}

func (h heap) findScopeHeader(namesSlot uint64) (scope uint64) {
	const maxHeaderSize = 8 * memory.WordSize
	header := namesSlot - memory.WordSize
	for namesSlot-header < maxHeaderSize && !h.isObject(h.ReadWord(header)) {
		header -= memory.WordSize
	}
	return header + pointerTag
}

// searchNameList treats the pointers around markerSlot as the names in a ScopeInfo.
func (h heap) searchNameList(markerSlot uint64, cache *cache) (firstSlot uint64, position variable, found bool) {
	const maxListSize = 75 * memory.WordSize
	start, end := markerSlot, markerSlot
	for markerSlot-start < maxListSize && h.isObject(h.ReadWord(start-memory.WordSize)) {
		start -= memory.WordSize
	}
	for end-markerSlot < maxListSize && h.isObject(h.ReadWord(end)) {
		end += memory.WordSize
	}
	for slot := start; slot < end; slot += memory.WordSize {
		if h.isString(h.ReadWord(slot), cache.position) {
			return start, variable{cache, (slot - start) / memory.WordSize, (end - start) / memory.WordSize}, true
		}
	}
	return 0, variable{}, false
}

// searchNameTable treats markerSlot as a key in a NameToIndexHashTable, an array
// of an entry count, a deletion count, a capacity, and pairs of a name and an index.
func (h heap) searchNameTable(markerSlot uint64, cache *cache) (table uint64, position variable, found bool) {
	const prefixLength, entrySize, maxCapacity = 3, 2 * memory.WordSize, 1 << 14
	for entries := markerSlot; markerSlot-entries < maxCapacity*entrySize && h.isObject(h.ReadWord(entries)); entries -= entrySize {
		table = entries - prefixLength*memory.WordSize - headerSize + pointerTag
		capacity := decodeInteger(h.ReadWord(entries - memory.WordSize))
		if capacity > maxCapacity || h.readLength(table) != prefixLength+2*capacity {
			continue
		}
		for entry := entries; entry < entries+capacity*entrySize; entry += entrySize {
			if h.isString(h.ReadWord(entry), cache.position) {
				index, count := h.ReadWord(entry+memory.WordSize), h.ReadWord(getContentAddress(table))
				return table, variable{cache, decodeInteger(index), decodeInteger(count)}, index < count
			}
		}
		break
	}
	return 0, variable{}, false
}
