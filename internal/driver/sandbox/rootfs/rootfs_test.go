//go:build linux

package rootfs

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestRebuildFreesNoBlockThatAnotherWriterCouldTake(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "root")
	_, err := Build(directory, nil)
	require.NoError(t, err)
	file, err := os.Open(filepath.Join(directory, "etc/passwd")) // keeps the inode number from being reused
	require.NoError(t, err)
	defer file.Close()
	before, err := file.Stat()
	require.NoError(t, err)

	_, err = Build(directory, nil)
	require.NoError(t, err)
	after, err := os.Stat(file.Name())
	require.NoError(t, err)
	var violation error
	if !os.SameFile(before, after) {
		violation = errors.New("an unchanged file was deleted and written again")
	}
	knownbug.Expect(t, "a host does not start on a full disk beside an active writer", violation)
}
