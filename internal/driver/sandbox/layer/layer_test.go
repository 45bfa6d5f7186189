//go:build linux

package layer

import (
	"archive/tar"
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnchangedDirectoryIsEmptyStream(t *testing.T) {
	upper, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer upper.Close()
	var stream bytes.Buffer
	require.NoError(t, Archive(&stream, upper, 0))
	require.Zero(t, stream.Len())
}

func TestEntriesCannotLeaveDirectory(t *testing.T) {
	for _, entryType := range []byte{tar.TypeReg, tar.TypeDir, tar.TypeChar, tar.TypeSymlink, tar.TypeLink} {
		for _, prefix := range []string{"..", "link", ""} {
			parent := t.TempDir()
			if prefix == "" {
				prefix = parent
			}
			var stream bytes.Buffer
			archive := tar.NewWriter(&stream)
			require.NoError(t, archive.WriteHeader(&tar.Header{Name: "link", Typeflag: tar.TypeSymlink, Linkname: parent}))
			require.NoError(t, archive.WriteHeader(&tar.Header{Name: prefix + "/outside", Typeflag: entryType, Linkname: "link"}))
			directory := filepath.Join(parent, "layer")
			require.NoError(t, os.Mkdir(directory, 0o700))

			require.ErrorContains(t, Extract(&stream, directory), "outside")
			entries, err := os.ReadDir(parent)
			require.NoError(t, err)
			require.Len(t, entries, 1)
		}
	}
}
