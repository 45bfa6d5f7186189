package dircache

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

// MeasureDiskUsage returns the bytes and inodes allocated to the directories whose keys start
// with keyPrefix. It counts hard-linked files once, and skips what it cannot read.
func (c *Cache) MeasureDiskUsage(keyPrefix string) (byteCount, inodeCount int64) {
	const blockBytes = 512
	isCounted := map[uint64]bool{}
	addEntry := func(_ string, info fs.FileInfo, err error) error {
		if err == nil {
			status := info.Sys().(*syscall.Stat_t)
			if !isCounted[status.Ino] {
				byteCount += status.Blocks * blockBytes
				inodeCount++
			}
			if status.Nlink > 1 && !info.IsDir() {
				isCounted[status.Ino] = true
			}
		}
		return nil
	}
	entries, _ := os.ReadDir(c.root)
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), keyPrefix) {
			_ = filepath.Walk(filepath.Join(c.root, entry.Name()), addEntry) // addEntry returns no error
		}
	}
	return byteCount, inodeCount
}
