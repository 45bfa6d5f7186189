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

// imageChain holds the files of one generation of an instance. An image is one of:
//   - a root, which has every page;
//   - an intermediate base, which has the working set and the pages that differ from the root;
//   - a delta, which has the pages that differ from the newest base of either kind.
type imageChain struct {
	latest *imageFile
	// bases has the files that latest depends on, by pagefile.Reader.Level. The deploy's snapshot is nil.
	bases []*imageFile
	// sharing is nil if latest is a root.
	sharing *pagefile.Sharing
	// rewrittenPageCount is the sum, over the deltas since the newest base, of the unchanged pages that each stored.
	rewrittenPageCount int
	// rewrittenColdPageCount is that sum for the Cold pages of the intermediate bases before latest.
	rewrittenColdPageCount int
	// layer is nil unless the instance's files are extracted on the disk.
	layer *extractedLayer
	// isFirstGeneration means that latest was saved from a booted instance, and so has no recorded working set.
	isFirstGeneration bool
}

func (c *imageChain) release() {
	c.latest.release()
	for _, base := range c.bases {
		base.release()
	}
	c.layer.removeInstance()
}

// openParent returns the image that source was restored from, or nil, and selects c.bases.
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
	previous, memory := source.origin.images, source.sandbox.Memory()
	parent := &checkpoint.Parent{
		Reader: reader, Descriptor: descriptor, PreloadedPages: memory.GetPreloadedPages(), MissedPages: memory.GetMissedPages(),
		Accesses: source.sandbox.SampleAccesses(), IsFirstGeneration: previous.isFirstGeneration,
	}
	if parent.PageHistories, err = image.ReadPageHistories(reader); err != nil {
		closeParent(parent)
		return nil, err
	}
	c.selectBases(&previous, reader.Level())
	parent.Sharing = c.sharing
	reader.AdviseSequential()
	return parent, nil
}

// selectBases chooses the kind of c.latest. previous is zero for a clone. By the ski-rental rule, a new
// base is written once the unchanged pages that were copied for lack of it exceed the pages that it would add.
func (c *imageChain) selectBases(previous *imageChain, previousLevel int) {
	sharing, coldPageCount, isIntermediate := previous.sharing, previous.rewrittenColdPageCount, false
	switch {
	case previous.isFirstGeneration: // It has the whole app in its Hot tier, whose large chunks would slow every miss.
		return
	case sharing == nil, previousLevel == 0: // An image that has stored no reference is a root too.
		c.bases, coldPageCount = []*imageFile{previous.latest}, 0
	case sharing.CopiesHotPages:
		c.bases = []*imageFile{previous.bases[0], previous.latest}
		coldPageCount += sharing.CopiedColdPageCount
	case previous.rewrittenPageCount <= sharing.OtherSharedPageCount:
		c.bases, c.rewrittenPageCount = previous.bases, previous.rewrittenPageCount
	case coldPageCount <= sharing.RootPageCount:
		c.bases, isIntermediate = previous.bases[:1], true
	default:
		return
	}
	c.sharing, c.rewrittenColdPageCount = &pagefile.Sharing{BaseLevel: len(c.bases) - 1, CopiesHotPages: isIntermediate}, coldPageCount
	for _, base := range c.bases {
		if base != nil {
			base.referenceCount.Add(1)
		}
	}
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
	diskBytes := status.Size + cmp.Or(c.layer, &extractedLayer{}).diskBytes
	for _, base := range c.bases {
		diskBytes += cmp.Or(base, &imageFile{}).size
	}
	return driver.SuspensionCost{WrittenBytes: status.Size, DiskBytes: diskBytes}, err
}

// checkVersions finds a modified file while another instance can still take the request.
// The pager would find it only when the app accesses the page.
func (c *imageChain) checkVersions() error {
	for _, file := range append([]*imageFile{c.latest}, c.bases...) {
		var status unix.Stat_t
		if file != nil && (unix.Stat(file.path, &status) != nil || fileversion.Compute(&status) != file.version) {
			return fmt.Errorf("the image %s was modified or deleted", file.path)
		}
	}
	return nil
}
