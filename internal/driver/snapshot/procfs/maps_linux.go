package procfs

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// FileID identifies an inode. It is zero for anonymous memory.
type FileID struct{ Device, Inode uint64 }

// Area is one virtual memory area.
type Area struct {
	image.Range
	Protection int
	Shared     bool
	Offset     uint64
	File       FileID
	Path       string

	// Only smaps has the following fields.
	Flags          []string
	AnonymousBytes uint64 // resident or swapped
}

// AdviceByFlag has the madvise operations that set those of Area.Flags which a restore keeps.
var AdviceByFlag = map[string]int{"dc": unix.MADV_DONTFORK, "wf": unix.MADV_WIPEONFORK, "hg": unix.MADV_HUGEPAGE}

// IsVDSO reports whether the area is the vDSO or one of its data areas.
func (a *Area) IsVDSO() bool { return a.Path == "[vdso]" || strings.HasPrefix(a.Path, "[vvar") }

// ReadAreas reads the file "maps" or "smaps" of a process.
func ReadAreas(pid int, name string) ([]Area, error) {
	text, err := ReadText(pid, name)
	if err != nil {
		return nil, err
	}
	return ParseAreas(text)
}

// ParseAreas parses the content of maps or smaps. It omits the vsyscall page,
// which belongs to no process.
func ParseAreas(text string) ([]Area, error) {
	var areas []Area
	for line := range strings.Lines(text) {
		key, value, _ := strings.Cut(line, " ")
		var err error
		switch last := len(areas) - 1; {
		case last < 0 || !strings.HasSuffix(key, ":"):
			areas = append(areas, Area{})
			err = parseAreaHeader(strings.TrimSuffix(line, "\n"), &areas[last+1])
		case key == "VmFlags:":
			areas[last].Flags = strings.Fields(value)
		case key == "Anonymous:" || key == "Swap:":
			var kilobytes uint64
			kilobytes, err = strconv.ParseUint(strings.Trim(value, " kB\n"), 10, 64)
			areas[last].AnonymousBytes += kilobytes << 10
		}
		if err != nil {
			return nil, fmt.Errorf("parse /proc maps line %q: %w", line, err)
		}
	}
	return slices.DeleteFunc(areas, func(area Area) bool { return area.Path == "[vsyscall]" }), nil
}

// parseAreaHeader avoids fmt.Sscanf, which would take 5% of a checkpoint's CPU time.
func parseAreaHeader(line string, area *Area) (err error) {
	columns := strings.SplitN(line, " ", 6)
	if len(columns) < 5 {
		return fmt.Errorf("the line has %d columns, expected at least 5", len(columns))
	}
	parseNumber := func(text string, base int) uint64 {
		number, parseError := strconv.ParseUint(text, base, 64)
		err = errors.Join(err, parseError)
		return number
	}
	start, end, _ := strings.Cut(columns[0], "-")
	permissions := columns[1]
	major, minor, _ := strings.Cut(columns[3], ":")
	area.Start, area.End, area.Offset = parseNumber(start, 16), parseNumber(end, 16), parseNumber(columns[2], 16)
	area.File = FileID{unix.Mkdev(uint32(parseNumber(major, 16)), uint32(parseNumber(minor, 16))), parseNumber(columns[4], 10)}
	if err != nil {
		return err
	}
	for bit, letter := range "rwx" {
		if strings.ContainsRune(permissions, letter) {
			area.Protection |= 1 << bit
		}
	}
	area.Shared = strings.HasSuffix(permissions, "s")
	if len(columns) == 6 {
		area.Path = strings.ReplaceAll(strings.TrimLeft(columns[5], " "), `\012`, "\n")
	}
	return nil
}

// AreaFinder looks up the areas of a running process by address.
type AreaFinder struct {
	pid, descriptor int
	areas           []Area // the whole list, on kernels before 6.11
}

// OpenAreaFinder returns a finder for the process of a thread.
func OpenAreaFinder(pid int) (*AreaFinder, error) {
	descriptor, err := unix.Open(FormatPath(pid, "maps"), unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open the maps of process %d: %w", pid, err)
	}
	return &AreaFinder{pid: pid, descriptor: descriptor}, nil
}

// Close releases the finder.
func (f *AreaFinder) Close() error { return unix.Close(f.descriptor) }

// procmapQuery is the kernel's struct procmap_query.
type procmapQuery struct {
	size, flags, address                      uint64
	start, end, permissions, _, offset, inode uint64
	major, minor                              uint32
	_                                         [3]uint64
}

// FindAreas returns the areas that overlap addresses, possibly without Path.
func (f *AreaFinder) FindAreas(addresses image.Range) ([]Area, error) {
	const ioctlProcmapQuery, coveringOrNext, permissionShared = 0xc0686611, 0x10, 0x08
	var found []Area
	for address := addresses.Start; address < addresses.End; {
		query := procmapQuery{size: uint64(unsafe.Sizeof(procmapQuery{})), flags: coveringOrNext, address: address}
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(f.descriptor), ioctlProcmapQuery, uintptr(unsafe.Pointer(&query)))
		switch {
		case errors.Is(errno, unix.ENOTTY):
			return f.searchText(addresses)
		case errors.Is(errno, unix.ENOENT) || query.start >= addresses.End:
			return found, nil
		case errno != 0:
			return nil, fmt.Errorf("PROCMAP_QUERY at %#x in process %d: %w", address, f.pid, errno)
		}
		found = append(found, Area{
			Range:      image.Range{Start: query.start, End: query.end},
			Protection: int(query.permissions & (unix.PROT_READ | unix.PROT_WRITE | unix.PROT_EXEC)),
			Shared:     query.permissions&permissionShared != 0,
			Offset:     query.offset,
			File:       FileID{unix.Mkdev(query.major, query.minor), query.inode},
		})
		address = query.end
	}
	return found, nil
}

func (f *AreaFinder) searchText(addresses image.Range) (found []Area, err error) {
	if f.areas == nil {
		f.areas, err = ReadAreas(f.pid, "maps")
	}
	for _, area := range f.areas {
		if area.Overlaps(addresses) {
			found = append(found, area)
		}
	}
	return found, err
}
