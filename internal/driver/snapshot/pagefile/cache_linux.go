package pagefile

import (
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/lab"
)

type chunkCache struct {
	area, content []byte
	size          atomic.Int64
}

func (r *Reader) CacheChunks() {
	if r.base != nil {
		r.base.CacheChunks()
	}
	size := r.chunkOffsets[Hot][0] &^ (PageSize - 1)
	if lab.Has("file") {
		r.hasUsedCache.Store(true)
		for offset := int64(0); offset < size; offset += 512 << 10 {
			unix.Fadvise(r.cached, offset, 512<<10, unix.FADV_WILLNEED)
		}
		return
	}
	c := &r.cache
	c.area, _ = unix.Mmap(-1, 0, int(size)+2*hugePageSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	unix.Madvise(c.area, unix.MADV_HUGEPAGE)
	c.content = c.area[-uintptr(unsafe.Pointer(&c.area[0]))%hugePageSize:]
	for offset := int64(0); offset < size; offset += 1 << 20 {
		end := min(offset+1<<20, size)
		if r.readAtLeast(r.direct, c.content[offset:end], offset, int(end-offset)) != nil {
			return
		}
		c.size.Store(end)
	}
}
