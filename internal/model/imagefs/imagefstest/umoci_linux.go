package imagefstest

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/internal/model/imagefs"
)

// RunUmoci fails the test if umoci does.
func RunUmoci(t testing.TB, arguments ...string) {
	output, err := exec.Command("umoci", arguments...).CombinedOutput()
	require.NoError(t, err, "umoci %v: %s", arguments, output)
}

// RequireEqualToUmoci compares root with what `umoci raw unpack` makes of
// image, which has the form LAYOUT:TAG. It compares owners only as root.
func RequireEqualToUmoci(t testing.TB, reader imagefs.Reader, root *imagefs.Root, image string) {
	directory, isPrivileged, startTime := filepath.Join(t.TempDir(), "root"), os.Geteuid() == 0, time.Now()
	RunUmoci(t, "raw", "unpack", fmt.Sprint("--rootless=", !isPrivileged), "--image", image, directory)
	files := ListRoot(t, reader, root)
	inodesByID, idsByInode := map[string]uint64{}, map[uint64]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		name, err := filepath.Rel(directory, path)
		require.NoError(t, err)
		file, isFound := files[name]
		if info.Mode()&fs.ModeDevice != 0 {
			return nil
		}
		require.True(t, isFound, "the root lacks %q", name)
		delete(files, name)
		status := info.Sys().(*syscall.Stat_t)
		// umoci gives the current time, and the umask's mode, to a directory that no layer lists.
		if info.ModTime().Before(startTime.Add(-time.Second)) {
			require.Equal(t, info.Mode(), file.Mode, name)
			require.Equal(t, info.ModTime(), file.ModTime, name)
			if isPrivileged {
				require.Equal(t, []uint32{status.Uid, status.Gid}, []uint32{file.UserID, file.GroupID}, name)
			}
		}
		require.Equal(t, info.Mode().Type(), file.Mode.Type(), name)
		target, _ := os.Readlink(path)
		require.Equal(t, target, file.Target, name)
		if info.Mode().IsRegular() {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			require.Equal(t, artifact.ComputeDigest(content), artifact.ComputeDigest(ReadFile(t, reader, file)), name)
		}
		if !info.IsDir() {
			require.EqualValues(t, status.Nlink, file.LinkCount, name)
			if inodesByID[file.Content.ID] == 0 && idsByInode[status.Ino] == "" {
				inodesByID[file.Content.ID], idsByInode[status.Ino] = status.Ino, file.Content.ID
			}
			require.Equal(t, status.Ino, inodesByID[file.Content.ID], "%q has other hard links", name)
		}
		return nil
	}))
	require.Empty(t, files, "umoci wrote none of these")
}
