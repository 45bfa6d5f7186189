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
	"cirrus.example/cirrus/internal/driver/snapshot/image"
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

// imageChain holds the files of one generation of an instance.
type imageChain struct {
	latest *imageFile
	// base has the pages that latest omits. It is nil if there are none, or they are in the deploy's snapshot.
	base *imageFile
	// layer is nil unless the instance's files are extracted on the disk.
	layer *extractedLayer
	// rewrittenPageCount is the sum, over the generations since the last full image, of the unchanged pages that each stored.
	rewrittenPageCount int
	// isFirstGeneration means that latest was saved from a booted instance, and so has no recorded working set.
	isFirstGeneration bool
}

func (c *imageChain) release() {
	c.latest.release()
	c.base.release()
	c.layer.removeInstance()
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
	previous, base, memory := source.origin.images, source.origin.images.latest, source.sandbox.Memory()
	parent := &checkpoint.Parent{
		Reader: reader, Descriptor: descriptor, PreloadedPages: memory.GetPreloadedPages(), MissedPages: memory.GetMissedPages(),
		Accesses: source.sandbox.SampleAccesses(), IsFirstGeneration: previous.isFirstGeneration,
	}
	if parent.PageHistories, err = image.ReadPageHistories(reader); err != nil {
		closeParent(parent)
		return nil, err
	}
	if reader.HasBase() {
		base = previous.base
	}
	c.rewrittenPageCount = previous.rewrittenPageCount
	switch {
	// A wake decodes the whole Hot tier of its base, so the first generation is never one.
	case previous.isFirstGeneration, uint64(c.rewrittenPageCount) > reader.Size()/pagefile.PageSize/2: // Size includes the pages of zeros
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
	diskBytes := status.Size + cmp.Or(c.base, &imageFile{}).size + cmp.Or(c.layer, &extractedLayer{}).diskBytes
	return driver.SuspensionCost{WrittenBytes: status.Size, DiskBytes: diskBytes}, err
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
