//go:build linux

package process

import (
	"cmp"
	"fmt"
	"os"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/util/fileversion"
)

// imageFile is the image of a suspended instance. It is deleted with its last reference.
type imageFile struct {
	path           string
	size           int64
	version        uint64
	referenceCount atomic.Int32
}

// newImageFile returns one reference to a new path, in a directory that the driver empties when it starts and closes.
func (s *layerStore) newImageFile() *imageFile {
	file := &imageFile{path: fmt.Sprintf("%s/suspended-%d", s.diskDirectory, s.layerCount.Add(1))}
	file.referenceCount.Store(1)
	return file
}

func (f *imageFile) release() {
	if f != nil && f.referenceCount.Add(-1) == 0 {
		_ = os.Remove(f.path) // the next start of the driver removes what remains
	}
}

func (f *imageFile) evictFromPageCache() {
	_ = pagefile.EvictFromPageCache(f.path) // fails if the image has already been deleted
}

// readAhead starts to read the file into the page cache, so that the pager's misses do not wait for the disk.
func (f *imageFile) readAhead() {
	const stepBytes = 128 << 10 // the kernel truncates a request to the device's readahead size
	file, err := os.Open(f.path)
	if err != nil {
		return
	}
	defer file.Close()
	for offset := int64(0); offset < f.size; offset += stepBytes {
		_ = unix.Fadvise(int(file.Fd()), offset, stepBytes, unix.FADV_WILLNEED) // affects only speed
	}
}

// imageChain holds the files of one generation of an instance.
type imageChain struct {
	latest *imageFile
	// base has the pages that latest omits. It is nil if there are none, or they are in the deploy's snapshot.
	base *imageFile
	// rewrittenPageCount is the sum, over the generations since the last full image, of the unchanged pages that each stored.
	rewrittenPageCount int
}

func (c *imageChain) release() {
	c.latest.release()
	c.base.release()
}

// openParent returns the image that source was restored from, or nil, and selects c.base.
//
// Each generation stores all pages that differ from the base. By the ski-rental
// rule, a full image replaces the base once those have cost as much as it does.
func (c *imageChain) openParent(source *instance) (*checkpoint.Parent, error) {
	if source.sandbox.Memory() == nil {
		return nil, nil
	}
	descriptor, err := source.sandbox.DuplicateMemoryDescriptor()
	if err != nil {
		return nil, err
	}
	reader, err := source.snapshot.getImage(source.origin.spec).OpenReader()
	if err != nil {
		unix.Close(descriptor)
		return nil, err
	}
	parent := &checkpoint.Parent{Reader: reader, Descriptor: descriptor, WorkingSet: source.sandbox.Memory().GetWorkingSet()}
	previous, base := source.origin.images, source.origin.images.latest
	if reader.HasBase() {
		base = previous.base
	}
	c.rewrittenPageCount = previous.rewrittenPageCount
	switch {
	case uint64(c.rewrittenPageCount) > reader.Size()/pagefile.PageSize/2: // Size includes the pages of zeros
		parent.IsCopied, c.rewrittenPageCount = true, 0
	case base != nil:
		base.referenceCount.Add(1)
		c.base = base
	}
	reader.AdviseSequential()
	return parent, nil
}

func closeParent(parent *checkpoint.Parent) {
	parent.Reader.Close()
	unix.Close(parent.Descriptor)
}

// recordVersion follows the last write to c.latest.
func (c *imageChain) recordVersion() (driver.SuspensionCost, error) {
	var status unix.Stat_t
	err := unix.Stat(c.latest.path, &status)
	c.latest.size, c.latest.version = status.Size, fileversion.Compute(&status)
	return driver.SuspensionCost{WrittenBytes: status.Size, DiskBytes: status.Size + cmp.Or(c.base, &imageFile{}).size}, err
}

// checkVersions finds a modified file while another instance can still take the request.
// The pager would find it only when the app accesses the page.
func (c *imageChain) checkVersions() error {
	for _, file := range []*imageFile{c.latest, c.base} {
		var status unix.Stat_t
		if file != nil && (unix.Stat(file.path, &status) != nil || fileversion.Compute(&status) != file.version) {
			return fmt.Errorf("the image %s was modified or deleted", file.path)
		}
	}
	return nil
}
