//go:build linux

package rootfs

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestRebuildFreesNoBlockThatAnotherWriterCouldTake(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "root")
	_, err := Build(directory, nil)
	require.NoError(t, err)
	before := map[string]fs.FileInfo{}
	for _, path := range []string{"/", "/etc", "/etc/passwd", "/etc/localtime"} {
		file, err := os.OpenFile(directory+path, unix.O_PATH|unix.O_NOFOLLOW, 0) // keeps the inode number from being reused
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, file.Close()) })
		before[path], err = file.Stat()
		require.NoError(t, err)
	}

	_, err = Build(directory, nil)
	require.NoError(t, err)
	for path := range before {
		after, err := os.Lstat(directory + path)
		require.NoError(t, err)
		require.True(t, os.SameFile(before[path], after), path)
	}
}

// describeTree returns the mode and the content or target of each entry, by path in directory.
func describeTree(t *testing.T, directory string) map[string]string {
	entries := map[string]string{}
	require.NoError(t, filepath.Walk(directory, func(path string, info fs.FileInfo, err error) error {
		require.NoError(t, err)
		description, _ := os.Readlink(path)
		if info.Mode().IsRegular() {
			contents, err := os.ReadFile(path)
			require.NoError(t, err)
			description = info.ModTime().String() + string(contents)
		}
		entries[path[len(directory):]] = info.Mode().String() + description
		return nil
	}))
	return entries
}

func TestRebuildEqualsFirstBuild(t *testing.T) {
	directory, outsideDirectory := filepath.Join(t.TempDir(), "root"), t.TempDir()
	files := map[string][]byte{"/.cirrus/script": []byte("#!/bin/sh\n")}
	_, err := Build(directory, files)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(outsideDirectory+"/file", []byte("outside"), 0o600))
	expected, expectedOutside := describeTree(t, directory), describeTree(t, outsideDirectory)

	for path, target := range map[string]string{"/.cirrus": outsideDirectory, "/etc/group": outsideDirectory + "/file", "/run": "/other", "/stale": outsideDirectory} {
		require.NoError(t, os.RemoveAll(directory+path))
		require.NoError(t, os.Symlink(target, directory+path))
	}
	for _, path := range []string{"/etc/hosts", "/dev/null", "/dev/fd", "/etc/stale"} {
		require.NoError(t, os.RemoveAll(directory+path))
		require.NoError(t, os.MkdirAll(directory+path+"/child", 0o700))
	}
	for _, path := range []string{"/etc/hostname", "/etc/passwd", "/app/stale"} {
		require.NoError(t, os.WriteFile(directory+path, []byte("content of another length"), 0o600))
	}
	require.NoError(t, os.Chmod(directory+"/etc/passwd", 0o400))
	require.NoError(t, os.Chmod(directory+"/etc", 0o700))

	_, err = Build(directory, files)
	require.NoError(t, err)
	require.Equal(t, expected, describeTree(t, directory))
	require.Equal(t, expectedOutside, describeTree(t, outsideDirectory))
}
