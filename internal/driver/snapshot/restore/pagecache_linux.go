package restore

import (
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const (
	hugePageSize     = 2 << 20
	maxParallelReads = 8
)

// loadIntoPageCache reads a section of a file unless it is cached. It returns once
// the end is loaded, where the program is, and reads the rest while the restore
// maps memory. It is only an optimization, so it ignores errors.
//
// A fault in a mapping with MADV_HUGEPAGE reads one 2 MiB folio, which is three
// times as fast as the single pages of POSIX_FADV_WILLNEED. MADV_RANDOM stops
// the kernel from also reading the next folio.
func loadIntoPageCache(descriptor int, section image.Range) {
	var status unix.Cachestat_t
	if unix.Cachestat(uint(descriptor), &unix.CachestatRange{Off: section.Start, Len: section.Size()}, &status, 0) == nil &&
		status.Cache*image.PageSize >= section.Size() {
		return
	}
	section.Start &^= hugePageSize - 1
	memory, err := unix.Mmap(descriptor, int64(section.Start), int(section.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return
	}
	_ = unix.Madvise(memory, unix.MADV_HUGEPAGE)
	_ = unix.Madvise(memory, unix.MADV_RANDOM)
	lastOffset, lastLoaded := (len(memory)-1)&^(hugePageSize-1), make(chan struct{})
	go func() {
		var reads errgroup.Group
		reads.SetLimit(maxParallelReads)
		for offset := 0; offset < lastOffset; offset += hugePageSize {
			reads.Go(func() error { return unix.Madvise(memory[offset:offset+1], unix.MADV_POPULATE_READ) })
		}
		_ = reads.Wait()
		<-lastLoaded
		// A kernel without transparent huge pages has read one page of each folio.
		_ = unix.Madvise(memory, unix.MADV_WILLNEED)
		_ = unix.Munmap(memory)
	}()
	_ = unix.Madvise(memory[lastOffset:lastOffset+1], unix.MADV_POPULATE_READ)
	close(lastLoaded)
}
