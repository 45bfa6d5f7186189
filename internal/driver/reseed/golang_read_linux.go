package reseed

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// patchGoReadBuffer discards the bytes that math/rand.Read has kept from its last value. The global Rand has two
// interfaces that each point to a runtimeSource, and then readVal and readPos.
func patchGoReadBuffer(space *memory.Space) {
	const maxUnreadCount, countOffset = 6, 5 * memory.WordSize
	isRuntimeSource := map[uint64]bool{}
	programStart, programEnd := uint64(math.MaxUint64), uint64(0)
	for _, area := range space.Areas {
		if area.Path == space.Executable {
			programStart, programEnd = min(programStart, area.Start), max(programEnd, area.End)
		}
	}
	for address := range space.FindWords(func(word uint64) bool { return word >= programStart && word < programEnd }) {
		readField := func(index uint64) uint64 { return space.ReadWord(address + index*memory.WordSize) }
		if readField(1) == 0 || readField(3) == 0 || readField(0) == readField(2) {
			continue
		}
		sourceType := readInterfaceType(space, readField(0))
		if sourceType == 0 || sourceType != readInterfaceType(space, readField(2)) {
			continue
		}
		if _, isKnown := isRuntimeSource[sourceType]; !isKnown {
			isRuntimeSource[sourceType] = hasTypeName(space, sourceType, "*rand.runtimeSource")
		}
		if isRuntimeSource[sourceType] {
			if unreadCount := readField(5); unreadCount > 0 && unreadCount <= maxUnreadCount && readField(4)>>(8*unreadCount+7) == 0 {
				space.PatchInteger(address+countOffset, 1, 0)
			}
		}
	}
}

// readInterfaceType returns the dynamic type in an itab, which repeats that type's hash, or 0 if table is no itab.
func readInterfaceType(space *memory.Space, table uint64) uint64 {
	const hashOffset = 16 // in both structures
	dynamicType := space.ReadWord(table + memory.WordSize)
	if hash := space.ReadInteger(table+hashOffset, 4); hash == 0 || hash != space.ReadInteger(dynamicType+hashOffset, 4) {
		return 0
	}
	return dynamicType
}

// hasTypeName reports whether the type at address has name. The type stores the offset of its
// name from moduledata.types, so a copy of name matches if the implied base is in the program's data.
func hasTypeName(space *memory.Space, address uint64, name string) bool {
	const nameOffset, flagsSize = 40, 1
	var bases []uint64
	for _, area := range space.Areas {
		if area.Path != space.Executable {
			continue
		}
		if index := bytes.Index(space.ReadArea(area), append([]byte{byte(len(name))}, name...)); index >= 0 {
			bases = append(bases, area.Start+uint64(index)-flagsSize-space.ReadInteger(address+nameOffset, 4))
		}
	}
	return slices.ContainsFunc(space.Areas, func(area procfs.Area) bool {
		return area.Path == space.Executable && area.Protection&unix.PROT_WRITE != 0 && slices.ContainsFunc(bases, func(base uint64) bool {
			return bytes.Contains(space.ReadArea(area), binary.LittleEndian.AppendUint64(nil, base))
		})
	})
}
