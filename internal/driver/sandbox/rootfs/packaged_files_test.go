//go:build linux

package rootfs

import (
	"crypto/md5"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyPublicFilesWithTheirPackagedContentAreListed(t *testing.T) {
	directory, status := t.TempDir(), "Package: example\nConffiles:\n"
	addFile := func(name, contents string, mode fs.FileMode, suffix string) {
		path := filepath.Join(directory, name)
		require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		require.NoError(t, os.Chmod(filepath.Dir(path), 0o755))
		require.NoError(t, os.WriteFile(path, []byte(contents), mode))
		require.NoError(t, os.Chmod(path, mode))
		status += fmt.Sprintf(" %s %x%s\n", path, md5.Sum([]byte("packaged")), suffix)
	}
	addFile("example.d/flags", "packaged", 0o644, "")
	addFile("edited", "password", 0o644, "")
	addFile("private", "packaged", 0o640, "")
	addFile("obsolete", "packaged", 0o644, " obsolete")
	addFile("deleted", "packaged", 0o644, "")
	addFile("private.d/file", "packaged", 0o644, "")
	require.NoError(t, os.Remove(directory+"/deleted"))
	require.NoError(t, os.Chmod(directory+"/private.d", 0o750))
	statusPath := filepath.Join(t.TempDir(), "status")

	paths, err := listPackagedFiles(statusPath, directory)
	require.NoError(t, err)
	require.Empty(t, paths)

	require.NoError(t, os.WriteFile(statusPath, []byte(status), 0o600))
	paths, err = listPackagedFiles(statusPath, directory)
	require.NoError(t, err)
	require.Equal(t, []string{directory + "/example.d/flags"}, paths)
}
