//go:build linux

package layer

import (
	"archive/tar"
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestUnchangedDirectoryIsEmptyStream(t *testing.T) {
	upper, err := os.OpenRoot(t.TempDir())
	require.NoError(t, err)
	defer upper.Close()
	var stream bytes.Buffer
	require.NoError(t, Archive(&stream, upper, 0, 0))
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

// archiveDirectory appends to stream the archive of a directory that script fills.
func archiveDirectory(t *testing.T, stream *bytes.Buffer, script string) error {
	command := exec.Command("sh", "-ec", script)
	command.Dir = t.TempDir()
	require.NoError(t, command.Run())
	upper, err := os.OpenRoot(command.Dir)
	require.NoError(t, err)
	defer upper.Close()
	return Archive(stream, upper, 1<<20, 0)
}

func TestLaterArchiveAppliesOverEarlierOne(t *testing.T) {
	var stream bytes.Buffer
	require.NoError(t, archiveDirectory(t, &stream, "mkdir merged replaced; echo old | tee merged/kept merged/changed replaced/hidden"))
	require.NoError(t, archiveDirectory(t, &stream, "mkdir merged; echo new | tee merged/changed replaced"))
	directory := t.TempDir()
	require.NoError(t, Extract(&stream, directory))
	for name, expected := range map[string]string{"merged/kept": "old\n", "merged/changed": "new\n", "replaced": "new\n"} {
		content, err := os.ReadFile(filepath.Join(directory, name))
		require.NoError(t, err)
		require.Equal(t, expected, string(content), name)
	}
}

func TestMetadataSurvivesExtraction(t *testing.T) {
	var stream bytes.Buffer
	require.NoError(t, archiveDirectory(t, &stream, `mkdir -m 1777 shared; touch shared/file; ln -s file shared/link
		/usr/bin/python3 -c 'import os; os.setxattr("shared/file", "user.key", b"value")'; touch -h -d @1000 shared/* shared`))
	directory := t.TempDir()
	require.NoError(t, Extract(&stream, directory))
	for _, name := range []string{"shared", "shared/file", "shared/link"} {
		info, err := os.Lstat(filepath.Join(directory, name))
		require.NoError(t, err)
		require.EqualValues(t, 1000, info.ModTime().Unix(), name)
		require.Equal(t, info.IsDir(), info.Mode()&os.ModeSticky != 0, name)
	}
	value := make([]byte, 5)
	_, err := unix.Getxattr(filepath.Join(directory, "shared/file"), "user.key", value)
	require.NoError(t, err)
	require.Equal(t, "value", string(value))
}

func TestHardLinksFIFOsAndSocketsSurviveExtraction(t *testing.T) {
	var stream bytes.Buffer
	require.NoError(t, archiveDirectory(t, &stream, `echo text > first; mkdir child; ln first child/second; mkfifo -m 662 fifo
		/usr/bin/python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind("socket")'; chmod 777 socket`))
	directory := t.TempDir()
	require.NoError(t, Extract(&stream, directory))
	command := exec.Command("sh", "-ec", "echo more >> first; cat child/second; stat -c '%F %a' fifo socket")
	command.Dir = directory
	output, err := command.Output()
	require.NoError(t, err)
	require.Equal(t, "text\nmore\nfifo 662\nsocket 777\n", string(output))
}
