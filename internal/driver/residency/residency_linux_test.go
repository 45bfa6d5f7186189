package residency

import (
	"os"
	"path/filepath"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const fileSize = 16 * blockSize

// useFile maps and reads a file, as an instance does with its runtime, while cache observes this process.
func useFile(t *testing.T, cache *Cache, path string) {
	if _, err := os.Stat(path); err != nil {
		require.NoError(t, os.WriteFile(path, make([]byte, fileSize), 0o600))
	}
	file, err := mapFile(path)
	require.NoError(t, err)
	require.NoError(t, unix.Madvise(file.content, unix.MADV_POPULATE_READ))
	cache.AddProcess(os.Getpid(), func(candidate string) bool { return candidate == path })
	require.NoError(t, unix.Munmap(file.content))
}

func TestUsedPagesAreMappedUntilTheirFileIsReplaced(t *testing.T) {
	cache, path := New(fileSize, nil), filepath.Join(t.TempDir(), "runtime")
	useFile(t, cache, path)
	cache.RefreshPages()
	memory, err := procfs.OpenMemory(os.Getpid())
	require.NoError(t, err)
	defer memory.Close()
	start := uint64(uintptr(unsafe.Pointer(&cache.files[path].content[0])))
	expected := image.Range{Start: start, End: start + fileSize}
	pages, err := memory.FindPages(expected)
	require.NoError(t, err)
	require.Equal(t, []image.Range{expected}, pages.File)

	require.NoError(t, os.Truncate(path, 0))
	cache.RefreshPages()
	require.NoError(t, os.Remove(path))
	cache.RefreshPages()
	require.Empty(t, cache.files)
	require.Zero(t, cache.blockCount)
}

func TestBudgetEvictsTheLeastRecentlyUsedFile(t *testing.T) {
	cache, directory := New(2*fileSize, nil), t.TempDir()
	for _, name := range []string{"node", "python", "node", "java"} {
		useFile(t, cache, filepath.Join(directory, name))
	}
	require.Len(t, cache.files, 2)
	require.NotContains(t, cache.files, filepath.Join(directory, "python"))
}

// failingLoader cannot load any file.
type failingLoader struct{}

func (failingLoader) LoadPages(string, []image.Range) error { return os.ErrNotExist }
func (failingLoader) Close()                                {}

func TestBaseFileIsDroppedAfterRepeatedFailures(t *testing.T) {
	executable, err := os.Executable()
	require.NoError(t, err)
	cache := New(fileSize, func() BaseLoader { return failingLoader{} })
	cache.AddImageProcess(os.Getpid(), func(path string) (BaseFile, bool) {
		return BaseFile{Path: "base/runtime", Size: fileSize}, path == executable
	})
	for range MaxFailureCount {
		require.Contains(t, cache.files, "base/runtime")
		cache.RefreshPages()
	}
	require.Empty(t, cache.files)
	require.Zero(t, cache.blockCount)
}
