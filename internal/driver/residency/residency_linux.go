// Package residency keeps the pages of shared files that wakes use, such as language runtimes, in
// the page cache.
//
// These are the host's system files and the files of published bases. It maps them and touches them periodically, and locks nothing. The kernel then prefers to evict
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
	// MaxFailureCount consecutive failures drop a BaseFile, whose base may have been deleted. One can result from any concurrent mount.
	MaxFailureCount = 10
)

// Cache is safe for concurrent use.
type Cache struct {
	maxBlockCount int
	newBaseLoader func() BaseLoader

	mutex      sync.Mutex
	files      map[string]*mappedFile
	blockCount int
	useCount   uint64
}

// BaseFile is a file of a published base.
type BaseFile struct {
	// Path is the argument of BaseLoader.LoadPages. It is relative, unlike the path of any system file.
	Path string
	Size int64
}

// BaseLoader is fusemount.PageLoader. This process cannot map a BaseFile, since it would wait for its own FUSE server.
type BaseLoader interface {
	LoadPages(path string, ranges []image.Range) error
	Close()
}

type mappedFile struct {
	size         int
	failureCount int
	// info and content are nil for a BaseFile.
	info    os.FileInfo
	content []byte
	blocks  map[int]struct{} // by index in content
	lastUse uint64           // a value of Cache.useCount
	// isPinned exempts the file from eviction.
	isPinned bool
}

// New returns a cache of at most budgetBytes, which evicts the least recently used file.
// newBaseLoader is called for each refresh that includes a BaseFile, and may return nil.
func New(budgetBytes int64, newBaseLoader func() BaseLoader) *Cache {
	return &Cache{maxBlockCount: int(budgetBytes / blockSize), newBaseLoader: newBaseLoader, files: map[string]*mappedFile{}}
}

// Run refreshes the cache while hasFreeMemory is true. When ctx ends it unmaps all files.
func (c *Cache) Run(ctx context.Context, hasFreeMemory func() bool) {
	c.addOwnExecutable()
	for ticks := time.Tick(refreshInterval); ctx.Err() == nil; {
		if hasFreeMemory() {
			c.RefreshPages()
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
			c.addPages(link, mapFile, area, []image.Range{area.Range}, true)
		}
	}
}

// AddProcess adds the pages that a process has used of the files for which isShared is true.
// It is only an optimization, so it ignores errors, such as that of a process that has exited.
func (c *Cache) AddProcess(pid int, isShared func(path string) bool) {
	visitUsedPages(pid, isShared, func(area procfs.Area, addresses []image.Range) {
		c.addPages(area.Path, mapFile, area, addresses, false)
	})
}

// AddImageProcess is AddProcess for a process in an image, and the paths that findBaseFile finds.
func (c *Cache) AddImageProcess(pid int, findBaseFile func(path string) (BaseFile, bool)) {
	var found BaseFile
	isShared := func(path string) (isFound bool) {
		found, isFound = findBaseFile(path)
		return isFound
	}
	describeFile := func(string) (*mappedFile, error) {
		return &mappedFile{size: int(found.Size), blocks: map[int]struct{}{}}, nil
	}
	visitUsedPages(pid, isShared, func(area procfs.Area, addresses []image.Range) {
		c.addPages(found.Path, describeFile, area, addresses, false)
	})
}

// visitUsedPages calls visit for an area directly after isShared has accepted its path.
func visitUsedPages(pid int, isShared func(path string) bool, visit func(area procfs.Area, addresses []image.Range)) {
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
			visit(area, pages.File)
		}
	}
}

func (c *Cache) addPages(path string, openFile func(path string) (*mappedFile, error), area procfs.Area, addresses []image.Range, isPinned bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	file := c.files[path]
	if file == nil {
		var err error
		if file, err = openFile(path); err != nil {
			return
		}
		c.files[path] = file
	}
	c.useCount++
	file.lastUse, file.isPinned = c.useCount, isPinned
	c.blockCount -= len(file.blocks)
	for _, pages := range addresses {
		start, end := int(pages.Start-area.Start+area.Offset), int(pages.End-area.Start+area.Offset)
		for index := start / blockSize; index*blockSize < min(end, file.size); index++ {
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
	return &mappedFile{size: len(content), info: info, content: content, blocks: map[int]struct{}{}}, nil
}

func (c *Cache) removeFileLocked(path string) {
	c.blockCount -= len(c.files[path].blocks)
	_ = unix.Munmap(c.files[path].content) // fails only for a BaseFile
	delete(c.files, path)
}

// RefreshPages reads the pages that were evicted, marks all as recently used, and drops replaced files.
func (c *Cache) RefreshPages() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	var loader BaseLoader
	for path, file := range c.files {
		if file.info != nil {
			if !file.refreshMapping(path) {
				c.removeFileLocked(path)
			}
			continue
		}
		if loader == nil {
			if loader = c.newBaseLoader(); loader != nil {
				defer loader.Close()
			}
		}
		file.failureCount++
		if loader != nil && loader.LoadPages(path, file.listRuns()) == nil {
			file.failureCount = 0
		} else if file.failureCount == MaxFailureCount {
			c.removeFileLocked(path)
		}
	}
}

// refreshMapping returns false if path is no longer the file.
func (f *mappedFile) refreshMapping(path string) bool {
	if info, err := os.Stat(path); err != nil || !os.SameFile(info, f.info) {
		return false
	}
	for _, run := range f.listRuns() {
		// Unlike a load, this fails without SIGBUS if the file has been truncated.
		_ = unix.Madvise(f.content[run.Start:run.End], unix.MADV_POPULATE_READ)
	}
	return true
}

// listRuns returns the positions of consecutive blocks.
func (f *mappedFile) listRuns() (runs []image.Range) {
	for _, index := range slices.Sorted(maps.Keys(f.blocks)) {
		runs = image.AppendRange(runs, image.Range{Start: uint64(index * blockSize), End: uint64(min((index+1)*blockSize, f.size))}, 0)
	}
	return runs
}
