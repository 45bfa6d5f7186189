package artifact

import (
	"archive/tar"
	"fmt"
	"io"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func readMemoryStats() (stats runtime.MemStats) {
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	runtime.ReadMemStats(&stats)
	return stats
}

func TestParseManifestRefusesElementsBeforeItAllocatesThem(t *testing.T) {
	elements := strings.Repeat("{},", 1<<20) + "{}"
	for _, format := range []string{`{"version":1,"entries":[%s]}`, `{"version":1,"blobs":[%s]}`, `{"version":1,"ENTRIES":[%s],"entries":[]}`} {
		content := fmt.Appendf(nil, format, elements)
		before := readMemoryStats().TotalAlloc
		_, err := ParseManifest(content)
		require.Less(t, readMemoryStats().TotalAlloc-before, uint64(len(content)), format)
		require.Error(t, err, format)
	}
	const entry = `{"path":"a","type":"file"}`
	_, err := ParseManifest([]byte(`{"version":1,"entries":[` + strings.Repeat(entry+",", MaxEntryCount) + entry + `]}`))
	require.ErrorContains(t, err, "entries has more than the maximum")
}

func TestDecodeBlobAcceptsContentUpToTheMaximum(t *testing.T) {
	for _, size := range []int{maxChunkSize, maxChunkSize + 1, MaxBlobSize, MaxBlobSize + 1} {
		content := make([]byte, size)
		_, err := DecodeBlob(ComputeDigest(content), EncodeBlob(content))
		require.Equal(t, size <= MaxBlobSize, err == nil, "size %d: %v", size, err)
	}
}

// streamArchive returns an archive of empty members without holding it in memory.
func streamArchive(t *testing.T, memberCount int, newHeader func(index int) *tar.Header) io.Reader {
	reader, output := io.Pipe()
	t.Cleanup(func() { reader.Close() })
	go func() {
		writer := tar.NewWriter(output)
		for index := range memberCount {
			if err := writer.WriteHeader(newHeader(index)); err != nil {
				output.CloseWithError(err)
				return
			}
		}
		output.CloseWithError(writer.Close())
	}()
	return reader
}

func TestImportTarDoesNotRetainPAXHeaders(t *testing.T) {
	const memberCount = 96
	records := map[string]string{"comment": strings.Repeat("x", 1_000_000)}
	archive := streamArchive(t, memberCount, func(index int) *tar.Header {
		return &tar.Header{Typeflag: tar.TypeSymlink, Name: fmt.Sprintf("é%d/link", index), Linkname: "é", PAXRecords: records}
	})
	before, callCount := readMemoryStats().HeapAlloc, 0
	_, err := ImportTar(archive, func(string, bool) bool {
		callCount++
		if callCount == 2*memberCount {
			require.Less(t, readMemoryStats().HeapAlloc, before+16<<20)
		}
		return callCount%4 == 0
	}, (&memoryStore{}).putBlob)
	require.NoError(t, err)
	require.Equal(t, 2*memberCount, callCount)
}

func TestImportTarStopsOnceTheListOfFilesIsTooLarge(t *testing.T) {
	target := strings.Repeat("<", 4000) // JSON needs six bytes for each.
	archive := streamArchive(t, 4000, func(index int) *tar.Header {
		return &tar.Header{Typeflag: tar.TypeSymlink, Name: fmt.Sprint(index), Linkname: target}
	})
	entryCount := 0
	_, err := ImportTar(archive, func(string, bool) bool { entryCount++; return false }, (&memoryStore{}).putBlob)
	require.ErrorContains(t, err, "the list of files")
	require.LessOrEqual(t, entryCount, MaxBlobSize/(6*len(target)))
}
