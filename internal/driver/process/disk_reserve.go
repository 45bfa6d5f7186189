//go:build linux

package process

import (
	"os"

	"golang.org/x/sys/unix"
)

// diskReserveBytes exceeds what a start creates in the state directory beyond what it deletes there.
const diskReserveBytes = 1 << 20

// releaseDiskReserve deletes the file at path, so that a host can start on a full disk. The returned function allocates it again.
func releaseDiskReserve(path string) (allocateReserve func()) {
	_ = os.Remove(path) // It does not exist at the first start.
	return func() {
		file, err := os.Create(path)
		if err != nil {
			return // The host runs without a reserve.
		}
		defer file.Close()
		for size := int64(diskReserveBytes); size > 0 && unix.Fallocate(int(file.Fd()), 0, 0, size) != nil; {
			size /= 2
		}
	}
}
