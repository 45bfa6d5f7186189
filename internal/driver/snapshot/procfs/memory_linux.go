package procfs

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"sync"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// Memory accesses the address space of a process, whatever its protection.
// Offsets of ReadAt and WriteAt are addresses.
type Memory struct {
	*os.File
	pagemap *os.File
}

// OpenMemory opens the address space of the process of a thread.
func OpenMemory(pid int) (*Memory, error) {
	file, err := os.OpenFile(FormatPath(pid, "mem"), os.O_RDWR, 0)
	if err != nil {
		return nil, err
	}
	pagemap, err := os.Open(FormatPath(pid, "pagemap"))
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &Memory{file, pagemap}, nil
}

// Close releases the address space.
func (m *Memory) Close() error { return errors.Join(m.File.Close(), m.pagemap.Close()) }

// Pages classifies the pages of an address range that are in use.
type Pages struct {
	Private []image.Range // anonymous or copied on write; resident or swapped
	File    []image.Range // resident pages of a file
	Guard   []image.Range // installed by MADV_GUARD_INSTALL
}

// FindPages reads the page tables. It fails promptly once the process is killed.
func (m *Memory) FindPages(addresses image.Range) (pages Pages, err error) {
	const present, swapped, fileBacked, guardRegion, entrySize = 1 << 63, 1 << 62, 1 << 61, 1 << 58, 8
	buffer := make([]byte, min(addresses.Size()/image.PageSize*entrySize, 256<<10))
	for address := addresses.Start; address < addresses.End; {
		entries := buffer[:min(uint64(len(buffer)), (addresses.End-address)/image.PageSize*entrySize)]
		if _, err := m.pagemap.ReadAt(entries, int64(address/image.PageSize*entrySize)); err != nil {
			return pages, fmt.Errorf("read pagemap at address %#x: %w", address, err)
		}
		for ; len(entries) > 0; entries, address = entries[entrySize:], address+image.PageSize {
			page := image.Range{Start: address, End: address + image.PageSize}
			switch entry := binary.LittleEndian.Uint64(entries); {
			case entry&(present|swapped) == 0:
			case entry&guardRegion != 0:
				pages.Guard = image.AppendRange(pages.Guard, page, 0)
			case entry&fileBacked == 0:
				pages.Private = image.AppendRange(pages.Private, page, 0)
			default:
				pages.File = image.AppendRange(pages.File, page, 0)
			}
		}
	}
	return pages, nil
}

var zeroPage [image.PageSize]byte

// IsZero reports whether page, which is at most one page long, is all zero.
func IsZero(page []byte) bool { return bytes.Equal(page, zeroPage[:len(page)]) }

type readBuffer [256 << 10]byte

var readBuffers = sync.Pool{New: func() any { return new(readBuffer) }}

// VisitNonzeroPages calls visit for each page in addresses that is not all zero.
func (m *Memory) VisitNonzeroPages(addresses image.Range, visit func(address uint64, page []byte) error) error {
	buffer := readBuffers.Get().(*readBuffer)
	defer readBuffers.Put(buffer)
	for address := addresses.Start; address < addresses.End; {
		pages := buffer[:min(uint64(len(buffer)), addresses.End-address)]
		if _, err := m.ReadAt(pages, int64(address)); err != nil {
			return fmt.Errorf("read memory at %#x: %w", address, err)
		}
		for ; len(pages) > 0; pages, address = pages[image.PageSize:], address+image.PageSize {
			if page := pages[:image.PageSize]; !IsZero(page) {
				if err := visit(address, page); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
