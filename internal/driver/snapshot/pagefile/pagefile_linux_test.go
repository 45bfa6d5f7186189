package pagefile

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

var testKey = Key{1}

func writeFile(tb testing.TB, key Key, write func(*Writer)) *Reader {
	tb.Helper()
	path := filepath.Join(tb.TempDir(), "pages")
	writer, err := Create(path, key)
	require.NoError(tb, err)
	write(writer)
	require.NoError(tb, writer.Finish([]byte("metadata")))
	reader, err := Open(path, key)
	require.NoError(tb, err)
	tb.Cleanup(func() { reader.Close() })
	return reader
}

func readStoredFile(tb testing.TB, reader *Reader) []byte {
	stored, err := os.ReadFile(reader.path)
	require.NoError(tb, err)
	return stored
}

// generateContent returns zeros, compressible bytes or random bytes.
func generateContent(random *rand.Rand, size int) []byte {
	content := make([]byte, size)
	if period := []int{0, 50, size}[random.IntN(3)]; period > 0 {
		for index := range content {
			content[index] = content[index%period]
			if index < period {
				content[index] = byte(random.Uint32())
			}
		}
	}
	return content
}

func requireContent(t *testing.T, reader *Reader, expected []byte) {
	t.Helper()
	expected = append(slices.Clip(expected), make([]byte, -len(expected)&(PageSize-1))...)
	require.NoError(t, reader.Verify())
	require.EqualValues(t, len(expected), reader.Size())
	actual := bytes.Repeat([]byte{1}, len(expected))
	_, err := reader.ReadAt(actual[100:], 100)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected[100:], actual[100:]), "ReadAt")
	clear(actual)
	_, err = reader.LoadAll(4, func(offset int64, content []byte) error {
		copy(actual[offset:], content)
		return nil
	})
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "LoadAll")
}

func TestRandomWritesAreReadBack(t *testing.T) {
	t.Parallel()
	for seed, writeCount := range []int{1, 5, 50, 400} { // The last exceeds maxStartupPageCount.
		random := rand.New(rand.NewPCG(uint64(seed), 0))
		var expected []byte
		reader := writeFile(t, testKey, func(writer *Writer) {
			for range writeCount {
				content := generateContent(random, 1+random.IntN(20*PageSize))
				writer.SetTier(Tier(random.IntN(int(tierCount))))
				_, err := writer.Write(content)
				require.NoError(t, err)
				expected = append(expected, content...)
			}
		})
		require.Equal(t, "metadata", string(reader.Metadata()))
		requireContent(t, reader, expected)
	}
}

func TestIndexMayExceedTheFirstRead(t *testing.T) {
	t.Parallel()
	const extentCount = 2 * maxReadSize / extentSize
	reader := writeFile(t, testKey, func(writer *Writer) {
		for index := range uint32(extentCount) {
			writer.SkipToPage(2 * index)
			_, _ = writer.Write([]byte{1})
		}
	})
	require.Len(t, reader.ListPages(Cold), extentCount)
	require.NoError(t, reader.Verify())
}

func TestGenerationsStoreOnlyChangedPagesAndNeedOnlyTheBase(t *testing.T) {
	t.Parallel()
	const pageCount = 1000
	random, expected := rand.New(rand.NewPCG(1, 0)), make([]byte, pageCount*PageSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(expected[10*PageSize:])
	base := writeFile(t, testKey, func(writer *Writer) { _, _ = writer.Write(expected) })
	parent := base
	for generation := range byte(4) {
		// Each generation moves all pages, changes some, and copies some into its working set.
		next := generateContent(random, PageSize)
		child := writeFile(t, Key{2, generation}, func(writer *Writer) {
			_, _ = writer.Write(next)
			for offset := uint64(0); offset < uint64(len(expected)); offset += PageSize {
				page := expected[offset:][:PageSize]
				switch writer.SetTier(Cold); random.IntN(50) {
				case 0:
					page = generateContent(random, PageSize)
					_, _ = writer.Write(page)
				case 1:
					writer.SetTier(Hot)
					fallthrough
				default:
					require.NoError(t, writer.ShareFrom(parent, &Sharing{}, offset, PageSize))
				}
				next = append(next, page...)
			}
		})
		if parent != base {
			require.NoError(t, os.Remove(parent.path))
		}
		reopened, err := Open(child.path, child.key)
		require.NoError(t, err)
		requireContent(t, reopened, next)
		require.NoError(t, reopened.Close())
		require.Less(t, len(readStoredFile(t, child)), len(expected)/8)
		parent, expected = child, next
	}
	other := writeFile(t, testKey, func(writer *Writer) { _, _ = writer.Write(expected) })
	require.NoError(t, os.Rename(other.path, base.path))
	_, err := Open(parent.path, parent.key)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestHotPagesOfTheBaseAreLoadedWithoutBeingStoredAgain(t *testing.T) {
	t.Parallel()
	const size, sharedOffset = 200 * PageSize, 3 * PageSize
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	base := writeFile(t, testKey, func(writer *Writer) {
		writer.SetTier(Hot)
		_, _ = writer.Write(content)
	})
	child := writeFile(t, testKey, func(writer *Writer) {
		writer.SetTier(Hot)
		_, _ = writer.Write(content[:PageSize])
		var sharing Sharing
		for range 2 { // as after a fork
			require.NoError(t, writer.ShareFrom(base, &sharing, sharedOffset, size-sharedOffset))
		}
		require.Zero(t, sharing.CopiedHotPageCount+sharing.CopiedColdPageCount)
	})
	require.Less(t, len(readStoredFile(t, child)), 2*PageSize)
	loaded := make([]byte, child.Size())
	_, err := child.LoadWorkingSet(4, func(offset int64, pages []byte) error {
		copy(loaded[offset:], pages)
		return nil
	}, func(Tier) {})
	require.NoError(t, err)
	require.True(t, bytes.Equal(append(content[:PageSize:PageSize], bytes.Repeat(content[sharedOffset:], 2)...), loaded))
	require.Len(t, child.ListPages(Hot), len(loaded)/PageSize)
	requireContent(t, child, loaded)
}

// writeSample returns a stored file with two chunks of equal size in each tier.
func writeSample(tb testing.TB) (stored []byte, chunkSize int) {
	reader := writeFile(tb, testKey, func(writer *Writer) {
		for tier := range tierCount {
			writer.SetTier(tier)
			_, _ = writer.Write(bytes.Repeat([]byte("hunter2 "), 2*int(tier.getChunkPageCount())*PageSize/8))
		}
	})
	return readStoredFile(tb, reader), int(reader.index.chunkSizes[Cold][0])
}

func verifyBytes(tb testing.TB, path string, key Key, stored []byte) error {
	require.NoError(tb, os.WriteFile(path, stored, 0o600))
	reader, err := Open(path, key)
	if err != nil {
		return err
	}
	defer reader.Close()
	return reader.Verify()
}

// createMemoryPath avoids a disk write for each of many small files.
func createMemoryPath(tb testing.TB) string {
	descriptor, err := unix.MemfdCreate("pages", unix.MFD_CLOEXEC)
	require.NoError(tb, err)
	tb.Cleanup(func() { unix.Close(descriptor) })
	return fmt.Sprintf("/proc/self/fd/%d", descriptor)
}

func TestEveryModificationIsDetected(t *testing.T) {
	t.Parallel()
	path := createMemoryPath(t)
	stored, chunkSize := writeSample(t)
	require.NoError(t, verifyBytes(t, path, testKey, stored))
	require.NotContains(t, string(stored), "hunter2")
	require.NotContains(t, string(stored), "metadata")
	require.ErrorIs(t, verifyBytes(t, path, Key{2}, stored), ErrCorrupt)
	for index := range stored {
		require.ErrorIs(t, verifyBytes(t, path, testKey, stored[:index]), ErrCorrupt)
		stored[index] ^= 0x10
		require.ErrorIs(t, verifyBytes(t, path, testKey, stored), ErrCorrupt, "byte %d", index)
		stored[index] ^= 0x10
	}
	other, _ := writeSample(t)
	for name, damaged := range map[string][]byte{
		"appended byte":         slices.Concat(stored, []byte{0}),
		"prepended byte":        slices.Concat([]byte{0}, stored),
		"swapped chunks":        slices.Concat(stored[chunkSize:2*chunkSize], stored[:chunkSize], stored[2*chunkSize:]),
		"chunk of another file": slices.Concat(other[:chunkSize], stored[chunkSize:]),
	} {
		require.ErrorIs(t, verifyBytes(t, path, testKey, damaged), ErrCorrupt, name)
	}
}

func FuzzInvalidFileIsReportedAsCorrupt(f *testing.F) {
	stored, _ := writeSample(f)
	f.Add(stored)
	f.Fuzz(func(t *testing.T, content []byte) {
		require.ErrorIs(t, verifyBytes(t, createMemoryPath(t), Key{2}, content), ErrCorrupt)
	})
}
