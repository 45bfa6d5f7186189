//go:build linux

package process

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

// plainReader is a driver.ArtifactReader for which only the files named "corrupt" fail their verification.
type plainReader struct{}

func (plainReader) Lstat(directory, name string) (fs.FileInfo, error) {
	return os.Lstat(filepath.Join(directory, name))
}

func (plainReader) ReadLink(directory, name string) (string, error) {
	return os.Readlink(filepath.Join(directory, name))
}

func (plainReader) ReadDir(directory, name string) ([]fs.DirEntry, error) {
	return os.ReadDir(filepath.Join(directory, name))
}

func (plainReader) ReadAt(directory, name string, buffer []byte, offset int64) error {
	if name == "corrupt" {
		return errors.New("checksum mismatch")
	}
	file, err := os.Open(filepath.Join(directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	return err
}

func TestInstanceSeesItsFilesThroughTheArtifactReader(t *testing.T) {
	t.Parallel()
	sandboxtest.SkipWithoutArtifactFilesystem(t)
	d := startDriver(t, Config{})
	directory := copyTestApp(t, "consumer", "cp $"+artifactVariable+"/probe . && echo text > corrupt && seq 100000 > numbers && ln -s numbers link && mkdir many && (cd many && seq 3000 | xargs touch)")
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory}))
	for script, expected := range map[string]string{
		"cat corrupt 2>&1 || true":                               "Input/output error",
		`python3 -c "import os; print(os.listxattr('numbers'))"`: "[]",
		"cat missing 2>&1 || true":                               "No such file",
		"seq 100000 | cmp - link && readlink link":               "numbers",
		"ls -a many | sort -u | wc -l":                           "3002",
		"echo more >> many/1 && cat many/*":                      "more",
	} {
		require.Contains(t, strings.TrimSpace(callApp(t, app, "/shell", script)), expected, script)
	}
}
