// Package fileversion detects with one stat call that a file was written or replaced.
package fileversion

import (
	"hash/maphash"

	"golang.org/x/sys/unix"
)

var seed = maphash.MakeSeed()

// Compute returns a hash of the file's device, inode, size and change time. It is valid only in this process.
func Compute(status *unix.Stat_t) uint64 {
	return maphash.Comparable(seed, unix.Stat_t{Dev: status.Dev, Ino: status.Ino, Size: status.Size, Ctim: status.Ctim})
}
