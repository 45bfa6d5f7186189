package memory

import (
	"context"
	"math"
	"os"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// openMapping returns a Space of this process that searches only a new mapping.
func openMapping(ctx context.Context, t *testing.T) (space *Space, content []byte, start uint64) {
	content, err := unix.Mmap(-1, 0, 4*chunkSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, unix.Munmap(content)) })
	space, err = Open(ctx, os.Getpid())
	require.NoError(t, err)
	start = uint64(uintptr(unsafe.Pointer(&content[0])))
	space.written = []image.Range{{Start: start, End: start + uint64(len(content))}}
	return space, content, start
}

func TestFindBytesYieldsEachMatchAtAChunkBoundaryOnce(t *testing.T) {
	space, content, start := openMapping(t.Context(), t)
	defer space.Close()
	var expected []uint64
	for _, offset := range []uint64{0, chunkSize - 3, 2*chunkSize - 1, 3 * chunkSize, 4*chunkSize - 3} {
		copy(content[offset:], "abc")
		expected = append(expected, start+offset)
	}
	require.Equal(t, expected, slices.Collect(space.FindBytes([]byte("abc"), []byte("a longer pattern"))))
}

func TestInvalidPointersReadAsZero(t *testing.T) {
	space, _, _ := openMapping(t.Context(), t)
	for _, address := range []uint64{0, 1 << 62, 1 << 63, math.MaxUint64 - 2} {
		require.Zero(t, space.ReadWord(address))
	}
	_, err := space.Close()
	require.NoError(t, err)
}

func TestTooManyMatchesFailTheSearch(t *testing.T) {
	space, content, _ := openMapping(t.Context(), t)
	for index := range content {
		content[index] = 1
	}
	for address := range space.FindWords(func(uint64) bool { return true }) {
		space.RandomizeBytes(address, WordSize)
	}
	_, err := space.Close()
	require.ErrorContains(t, err, "more than 65536 objects")
}

func TestInterruptedSearchIsNotAnEmptyResult(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	space, content, _ := openMapping(ctx, t)
	copy(content, "abc")
	cancel()
	require.Empty(t, slices.Collect(space.FindBytes([]byte("abc"))))
	_, err := space.Close()
	require.ErrorIs(t, err, context.Canceled)
}
