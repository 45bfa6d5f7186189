package checkpoint

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"slices"
	"syscall"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// linkMap is the dynamic loader's record of a library, in the form that debuggers read.
type linkMap struct {
	_, _, DynamicSection, Next uint64
}

// invalidateLibraryIDs erases the device and inode number by which the dynamic loader recognizes each
// library that is not a system file. A restore gives that pair to another file, for which dlopen would return
// the loaded library. The pair's offset in the loader's record is private, so it comes from a library that matches.
func (s *saver) invalidateLibraryIDs(p *process, areas []procfs.Area) {
	const maxLibraryCount, maxRecordSize, pairSize = 4096, 1280, 16
	inodeByRecord, pairOffset := map[uint64]uint64{}, -1
	var library linkMap
	for address, count := p.findFirstLinkMap(), 0; count < maxLibraryCount && p.readValue(address, &library) == nil; address, count = library.Next, count+1 {
		index := slices.IndexFunc(areas, func(area procfs.Area) bool { return area.End > library.DynamicSection })
		if index < 0 || areas[index].File.Inode == 0 || p.isImageArea(&areas[index]) { // An earlier restore has handled the last kind.
			continue
		}
		id := areas[index].File
		path, deleted := s.parsePath(areas[index].Path)
		if inode, found := s.inodeByPath[path]; deleted || !found || s.state.Inodes[inode].Kind != image.InodeHost {
			inodeByRecord[address] = id.Inode
		}
		if pairOffset >= 0 {
			continue
		}
		if info, err := s.root.Lstat("." + path); err == nil && !deleted { // On an overlay, maps shows another device.
			id.Device = info.Sys().(*syscall.Stat_t).Dev
		}
		record := make([]byte, maxRecordSize)
		_, _ = p.memory.ReadAt(record, int64(address)) // The record may be shorter.
		pairOffset = bytes.Index(record, binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, id.Device), id.Inode))
	}
	for address, inode := range inodeByRecord {
		var pair procfs.FileID
		if address += uint64(pairOffset); pairOffset >= 0 && p.readValue(address, &pair) == nil && pair.Inode == inode {
			s.state.Patches = append(s.state.Patches, image.Patch{PID: p.PID, Address: address, Data: bytes.Repeat([]byte{0xff}, pairSize)})
		}
	}
}

// findFirstLinkMap follows the executable's DT_DEBUG entry. It returns 0 for a static executable.
func (p *process) findFirstLinkMap() uint64 {
	const keyHeaders, keyHeaderCount, maxHeaderCount, maxEntryCount = 3, 5, 64, 256
	auxiliary := map[uint64]uint64{}
	for vector := p.AuxiliaryVector; len(vector) >= 16; vector = vector[16:] {
		auxiliary[binary.LittleEndian.Uint64(vector)] = binary.LittleEndian.Uint64(vector[8:])
	}
	headers := make([]elf.Prog64, min(auxiliary[keyHeaderCount], maxHeaderCount))
	_ = p.readValue(auxiliary[keyHeaders], headers) // Each failed read leaves zeros.
	headerByType := map[elf.ProgType]elf.Prog64{}
	for _, header := range headers {
		headerByType[elf.ProgType(header.Type)] = header
	}
	dynamic := headerByType[elf.PT_DYNAMIC]
	entries := make([]elf.Dyn64, min(dynamic.Memsz/16, maxEntryCount))
	_ = p.readValue(auxiliary[keyHeaders]-headerByType[elf.PT_PHDR].Vaddr+dynamic.Vaddr, entries)
	var debug struct{ _, FirstLinkMap uint64 }
	if index := slices.IndexFunc(entries, func(entry elf.Dyn64) bool { return elf.DynTag(entry.Tag) == elf.DT_DEBUG }); index >= 0 {
		_ = p.readValue(entries[index].Val, &debug)
	}
	return debug.FirstLinkMap
}
