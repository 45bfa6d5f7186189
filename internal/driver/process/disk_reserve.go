//go:build linux

package process

import (
	"os"

	"golang.org/x/sys/unix"
)

// diskReserveBytes exceeds what a start creates in the state directory beyond what it deletes there.
const diskReserveBytes = 1 << 20

// allocateDiskReserve creates or extends the file at path, which a start deletes if the disk is full.
func allocateDiskReserve(path string) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return // The host runs without a reserve.
	}
	defer file.Close()
	for size := int64(diskReserveBytes); size > 0 && unix.Fallocate(int(file.Fd()), 0, 0, size) != nil; {
		size /= 2
	}
}
