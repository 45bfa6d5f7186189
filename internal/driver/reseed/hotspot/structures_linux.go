package hotspot

import (
	"debug/elf"
	"encoding/binary"
	"strings"

	"cirrus.example/cirrus/internal/driver/reseed/memory"
)

// maxTableLength bounds each table that is read from the JVM.
const maxTableLength = 1 << 16

// machine reads a JVM through the description of its C++ structures that HotSpot
// exports for debuggers.
type machine struct {
	*memory.Space
	// members has the offset of each "Type::member", or the address of a static
	// one, and the size of each "Type".
	members map[string]uint64
	// missingMember is the first member that was needed but not described.
	missingMember string
}

func readStructure[T any](space *memory.Space, address uint64) (value T) {
	_, _ = binary.Decode(space.ReadBytes(address, binary.Size(value)), binary.LittleEndian, &value) // the size matches
	return value
}

// readExports returns the addresses of the gHotSpot symbols of the library that is loaded at base.
func readExports(space *memory.Space, base uint64) map[string]uint64 {
	const dynamicEntrySize, maxDynamicSize = 16, 4096
	header := readStructure[elf.Header64](space, base)
	tables := map[elf.DynTag]uint64{} // glibc's loader has made these addresses absolute
	for index := range uint64(header.Phnum) {
		segment := readStructure[elf.Prog64](space, base+header.Phoff+index*uint64(header.Phentsize))
		if elf.ProgType(segment.Type) == elf.PT_DYNAMIC {
			for offset := uint64(0); offset < min(segment.Memsz, maxDynamicSize); offset += dynamicEntrySize {
				entry := readStructure[elf.Dyn64](space, base+segment.Vaddr+offset)
				tables[elf.DynTag(entry.Tag)] = entry.Val
			}
			break
		}
	}
	// Linkers put the symbols before their names.
	exports, symbols, names := map[string]uint64{}, tables[elf.DT_SYMTAB], tables[elf.DT_STRTAB]
	for index := range min((names-symbols)/elf.Sym64Size, maxTableLength) {
		symbol := readStructure[elf.Sym64](space, symbols+index*elf.Sym64Size)
		if name := space.ReadString(names + uint64(symbol.Name)); strings.HasPrefix(name, "gHotSpot") && exports[name] == 0 {
			exports[name] = base + symbol.Value
		}
	}
	return exports
}

func newMachine(space *memory.Space, libraryBase uint64) *machine {
	m := &machine{Space: space, members: map[string]uint64{}}
	exports := readExports(space, libraryBase)
	// readTable passes each row to visit as a function from a column to its address.
	readTable := func(table string, visit func(typeName string, locateColumn func(string) uint64)) {
		readExport := func(suffix string) uint64 { return m.ReadWord(exports["gHotSpotVM"+table+suffix]) }
		for index := range uint64(maxTableLength) {
			row := readExport("s") + index*readExport("EntryArrayStride")
			locateColumn := func(column string) uint64 { return row + readExport("Entry"+column+"Offset") }
			typeName := m.ReadString(m.ReadWord(locateColumn("TypeName")))
			if typeName == "" {
				return
			}
			visit(typeName, locateColumn)
		}
	}
	readTable("Type", func(typeName string, locateColumn func(string) uint64) {
		m.members[typeName] = m.ReadWord(locateColumn("Size"))
	})
	readTable("Struct", func(typeName string, locateColumn func(string) uint64) {
		column := "Offset"
		if m.ReadInteger(locateColumn("IsStatic"), 4) != 0 {
			column = "Address"
		}
		m.members[typeName+"::"+m.ReadString(m.ReadWord(locateColumn("FieldName")))] = m.ReadWord(locateColumn(column))
	})
	return m
}

func (m *machine) hasMember(name string) bool {
	_, found := m.members[name]
	return found
}

// getMember returns the entry of members for the first of names that this JVM has.
func (m *machine) getMember(names ...string) uint64 {
	for _, name := range names {
		if m.hasMember(name) {
			return m.members[name]
		}
	}
	if m.missingMember == "" {
		m.missingMember = names[0]
	}
	return 0
}

// readMember returns a word-sized member of the structure at address, which is 0 for a static member.
func (m *machine) readMember(address uint64, names ...string) uint64 {
	return m.ReadWord(address + m.getMember(names...))
}

// readFlags returns the -XX options. Only the values of boolean ones are meaningful.
func (m *machine) readFlags() map[string]bool {
	flags := map[string]bool{}
	for index := range min(m.readMember(0, "JVMFlag::numFlags"), maxTableLength) {
		flag := m.readMember(0, "JVMFlag::flags") + index*m.getMember("JVMFlag")
		flags[m.ReadString(m.readMember(flag, "JVMFlag::_name"))] = m.ReadInteger(m.readMember(flag, "JVMFlag::_addr"), 1) != 0
	}
	return flags
}
