package artifact

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"io"
	"os"
	"slices"
	"testing"
	"testing/iotest"

	"github.com/stretchr/testify/require"
)

func compressWithGzip(t *testing.T, content []byte) []byte {
	var output bytes.Buffer
	writer := gzip.NewWriter(&output)
	_, err := writer.Write(content)
	require.NoError(t, err)
	require.NoError(t, writer.Close())
	return output.Bytes()
}

func newSmallArchive(t *testing.T) []byte {
	directory := t.TempDir()
	writeRandomFile(t, directory, "first", 700)
	writeRandomFile(t, directory, "second", 512)
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	require.NoError(t, writer.AddFS(os.DirFS(directory)))
	require.NoError(t, writer.Close())
	return archive.Bytes()
}

func computeArchiveDigest(input io.Reader) (string, error) {
	return ImportTar(input, nil, func(string, []byte) error { return nil })
}

func TestImportTarRefusesDamagedArchives(t *testing.T) {
	plain := newSmallArchive(t)
	expectedDigest, err := computeArchiveDigest(bytes.NewReader(plain))
	require.NoError(t, err)
	compressed := compressWithGzip(t, slices.Concat(plain, make([]byte, 64<<10)))
	for index := range compressed {
		damaged := slices.Clone(compressed)
		damaged[index] ^= 1
		if digest, err := computeArchiveDigest(bytes.NewReader(damaged)); err == nil {
			require.Equal(t, expectedDigest, digest, "flipped bit in byte %d", index)
		}
	}
	for _, archive := range [][]byte{plain, compressed} {
		for length := range archive {
			_, err := computeArchiveDigest(bytes.NewReader(archive[:length]))
			require.Error(t, err, "%d of %d bytes", length, len(archive))
		}
	}
}

func TestImportTarAcceptsPaddingAndSeveralGzipMembers(t *testing.T) {
	plain := newSmallArchive(t)
	expectedDigest, err := computeArchiveDigest(bytes.NewReader(plain))
	require.NoError(t, err)
	for name, archive := range map[string][]byte{
		"plain":                  plain,
		"padding inside gzip":    compressWithGzip(t, slices.Concat(plain, make([]byte, 1<<20))),
		"padding after gzip":     slices.Concat(compressWithGzip(t, plain), make([]byte, 10240)),
		"three zeros after gzip": slices.Concat(compressWithGzip(t, plain), make([]byte, 3)),
		"several members":        slices.Concat(compressWithGzip(t, plain[:600]), compressWithGzip(t, nil), compressWithGzip(t, plain[600:])),
	} {
		digest, err := computeArchiveDigest(iotest.DataErrReader(bytes.NewReader(archive)))
		require.NoError(t, err, name)
		require.Equal(t, expectedDigest, digest, name)
	}
}
