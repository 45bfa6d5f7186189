// Package residency keeps the pages of shared files that wakes use, such as language runtimes, in
// the page cache.
//
// It maps them and touches them periodically, and locks nothing. The kernel then prefers to evict
// what copies and deploys have read, but can still reclaim these pages when memory is scarce.
package residency

import (
	"cmp"
	"context"
	"maps"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const (
	refreshInterval = 10 * time.Second
	// blockSize is the unit of residency. It equals the kernel's default fault-around size.
	blockSize       = 64 << 10
	maxFileCount    = 1024
	maxScannedBytes = 256 << 20
)

// Cache is safe for concurrent use.
type Cache struct {
	maxBlockCount int

	mutex      sync.Mutex
	files      map[string]*mappedFile
	blockCount int
	useCount   uint64
}

type mappedFile struct {
	info    os.FileInfo
	content []byte
	blocks  map[int]struct{} // by index in content
	lastUse uint64           // a value of Cache.useCount
	// isPinned exempts the file from eviction.
	isPinned bool
}

// New returns a cache of at most budgetBytes, which evicts the least recently used file.
func New(budgetBytes int64) *Cache {
	return &Cache{maxBlockCount: int(budgetBytes / blockSize), files: map[string]*mappedFile{}}
}

// Run refreshes the cache while hasFreeMemory is true. When ctx ends it unmaps all files.
func (c *Cache) Run(ctx context.Context, hasFreeMemory func() bool) {
	c.addOwnExecutable()
	for ticks := time.Tick(refreshInterval); ctx.Err() == nil; {
		if hasFreeMemory() {
			c.refreshPages()
		}
		select {
		case <-ctx.Done():
		case <-ticks:
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.maxBlockCount = 0
	for path := range c.files {
		c.removeFileLocked(path)
	}
}

// addOwnExecutable adds all of this program's code, since a host that has had no wake has not used the code for one.
func (c *Cache) addOwnExecutable() {
	const link = "/proc/self/exe"
	path, _ := os.Readlink(link) // After an error, no area matches.
	areas, _ := procfs.ReadAreas(os.Getpid(), "maps")
	for _, area := range areas {
		if path != "" && area.Path == path && area.Protection&unix.PROT_WRITE == 0 {
			c.addPages(link, area, []image.Range{area.Range}, true)
		}
	}
}

// AddProcess adds the pages that a process has used of the files for which isShared is true.
// It is only an optimization, so it ignores errors, such as that of a process that has exited.
func (c *Cache) AddProcess(pid int, isShared func(path string) bool) {
	areas, _ := procfs.ReadAreas(pid, "maps")
	memory, err := procfs.OpenMemory(pid)
	if err != nil {
		return
	}
	defer memory.Close()
	for _, area := range areas {
		if !isShared(area.Path) {
			continue
		}
		// An area may be far larger than its file.
		area.End = area.Start + min(area.Size(), maxScannedBytes)
		if pages, _ := memory.FindPages(area.Range); len(pages.File) > 0 {
			c.addPages(area.Path, area, pages.File, false)
		}
	}
}

func (c *Cache) addPages(path string, area procfs.Area, addresses []image.Range, isPinned bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.files[path]
	if file == nil {
		var err error
		if file, err = mapFile(path); err != nil {
			return
		}
		c.files[path] = file
	}
	c.useCount++
	file.lastUse, file.isPinned = c.useCount, isPinned
	c.blockCount -= len(file.blocks)
	for _, pages := range addresses {
		start, end := int(pages.Start-area.Start+area.Offset), int(pages.End-area.Start+area.Offset)
		for index := start / blockSize; index*blockSize < min(end, len(file.content)); index++ {
			file.blocks[index] = struct{}{}
		}
	}
	c.blockCount += len(file.blocks)
	for c.blockCount > c.maxBlockCount || len(c.files) > maxFileCount {
		c.removeFileLocked(cmp.Or(c.findEvictableLocked(), path))
	}
}

// findEvictableLocked returns "" if all files are pinned.
func (c *Cache) findEvictableLocked() (oldestPath string) {
	for path, file := range c.files {
		if !file.isPinned && (oldestPath == "" || file.lastUse < c.files[oldestPath].lastUse) {
			oldestPath = path
		}
	}
	return oldestPath
}

func mapFile(path string) (*mappedFile, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	content, err := unix.Mmap(int(file.Fd()), 0, int(info.Size()), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return nil, err
	}
	_ = unix.Madvise(content, unix.MADV_RANDOM) // Readahead would load pages outside the budget.
	return &mappedFile{info: info, content: content, blocks: map[int]struct{}{}}, nil
}

func (c *Cache) removeFileLocked(path string) {
	c.blockCount -= len(c.files[path].blocks)
	_ = unix.Munmap(c.files[path].content) // fails only for a slice that is not a mapping
	delete(c.files, path)
}

// refreshPages reads the pages that were evicted, marks all as recently used, and drops replaced files.
func (c *Cache) refreshPages() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for path, file := range c.files {
		if info, err := os.Stat(path); err != nil || !os.SameFile(info, file.info) {
			c.removeFileLocked(path)
			continue
		}
		var runs []image.Range
		for _, index := range slices.Sorted(maps.Keys(file.blocks)) {
			runs = image.AppendRange(runs, image.Range{Start: uint64(index * blockSize), End: uint64(min((index+1)*blockSize, len(file.content)))}, 0)
		}
		for _, run := range runs {
			// Unlike a load, this fails without SIGBUS if the file has been truncated.
			_ = unix.Madvise(file.content[run.Start:run.End], unix.MADV_POPULATE_READ)
		}
	}
}
