package guard

import (
	"bytes"
	"os"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

func findOwnAreas(t *testing.T, addresses image.Range) []procfs.Area {
	finder, err := procfs.OpenAreaFinder(os.Getpid())
	require.NoError(t, err)
	defer finder.Close()
	areas, err := finder.FindAreas(addresses)
	require.NoError(t, err)
	return areas
}

// mergeChecker executes calls in this process, and fails the test at a new area that could merge into the next area.
type mergeChecker struct {
	t          *testing.T
	protection uint64 // of the latest mprotect
}

func (c *mergeChecker) Syscall(_ uint64, number int, arguments ...uint64) (uint64, error) {
	if number == unix.SYS_MPROTECT {
		c.protection = arguments[2]
	}
	if number == unix.SYS_MREMAP && arguments[3]&unix.MREMAP_DONTUNMAP == 0 {
		end := arguments[4] + arguments[2]
		next := findOwnAreas(c.t, image.Range{Start: end, End: end + 1})[0]
		require.NotEqual(c.t, int(c.protection), next.Protection, "a chunk has the protection of the next area")
	}
	var padded [6]uintptr
	for index, argument := range arguments {
		padded[index] = uintptr(argument)
	}
	result, _, errno := unix.Syscall6(uintptr(number), padded[0], padded[1], padded[2], padded[3], padded[4], padded[5])
	require.Zero(c.t, errno)
	return uint64(result), nil
}

func TestConversionDoesNotDependOnTheMergeOrder(t *testing.T) {
	const size, readWrite = 5 << 20, unix.PROT_READ | unix.PROT_WRITE
	_, err := (&mergeChecker{t: t}).Syscall(0, unix.SYS_MMAP, plan.TemplateAddress, image.PageSize, unix.PROT_NONE, anonymousFlags|unix.MAP_FIXED)
	require.NoError(t, err)
	for name, test := range map[string]struct{ protection, nextProtection int }{
		"writable":                       {readWrite, readWrite},
		"writable before write-only":     {readWrite, unix.PROT_WRITE},
		"read-only":                      {unix.PROT_READ, unix.PROT_READ},
		"read-only before a reservation": {unix.PROT_READ, unix.PROT_NONE},
		"inaccessible":                   {unix.PROT_NONE, unix.PROT_NONE},
	} {
		t.Run(name, func(t *testing.T) {
			content, err := unix.Mmap(-1, 0, size+image.PageSize, readWrite, anonymousFlags)
			require.NoError(t, err)
			defer func() { require.NoError(t, unix.Munmap(content)) }()
			expected := bytes.Repeat([]byte{1}, len(content))
			clear(expected[size-image.PageSize : size])
			copy(content, expected)
			require.NoError(t, unix.Mprotect(content[:size], test.protection))
			require.NoError(t, unix.Mprotect(content[size:], test.nextProtection))
			memory, err := procfs.OpenMemory(os.Getpid())
			require.NoError(t, err)
			defer memory.Close()

			start := uint64(uintptr(unsafe.Pointer(&content[0])))
			r := region{Range: image.Range{Start: start, End: start + size}, protection: test.protection}
			sources := []image.Range{{Start: start, End: r.End - image.PageSize}}
			require.NoError(t, replacePages(&mergeChecker{t: t}, memory, r, sources, findOwnAreas(t, image.Range{Start: start, End: r.End + 1})))

			areas := findOwnAreas(t, r.Range)
			require.Len(t, areas, 1)
			require.Equal(t, test.protection, areas[0].Protection)
			require.NoError(t, unix.Mprotect(content, unix.PROT_READ))
			require.True(t, bytes.Equal(expected, content))
		})
	}
}
