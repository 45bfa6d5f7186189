// Package smalldisk gives a test a file system that it can fill.
package smalldisk

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

// Mount puts an empty file system of size bytes on directory until the test ends.
// The returned function takes all free blocks. Mount skips the test without root.
func Mount(t testing.TB, directory string, size int) (fillDisk func()) {
	if os.Geteuid() != 0 {
		t.Skip("mounting a small file system needs root")
	}
	require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, fmt.Sprintf("size=%d,mode=0700", size)))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	filler, err := os.Create(filepath.Join(directory, "filler"))
	require.NoError(t, err)
	t.Cleanup(func() { filler.Close() })
	return func() {
		_, err := filler.Write(make([]byte, size))
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
}
