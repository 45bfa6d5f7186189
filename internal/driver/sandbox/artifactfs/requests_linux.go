package artifactfs

import (
	"errors"
	"io/fs"
	"math"
	"path"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	// attributeTimeout, in seconds, keeps the kernel from asking for attributes again.
	attributeTimeout = math.MaxInt32
	// maxListingCount bounds listingCache.
	maxListingCount = 16
)

// convertError gives an app EIO for whatever the reader could not verify.
func (f *Filesystem) convertError(file location, err error) fuse.Status {
	if errors.Is(err, fs.ErrNotExist) {
		return fuse.ENOENT
	}
	f.config.Logger.Error("an instance cannot read its file", "artifact", file.tree.Name, "name", file.name, "error", err)
	return fuse.EIO
}

// Lookup implements fuse.RawFileSystem.
func (f *Filesystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	f.firstLookup.Do(func() { f.mount.DisableInterrupts(header.Unique) })
	var file location
	parent := f.nodes.findNode(header.NodeId)
	if parent != nil {
		file = location{parent.tree, path.Join(parent.name, name)}
	} else if tree, isFound := f.findOpening(name); isFound {
		file = location{tree, "."}
	} else {
		return fuse.ENOENT
	}
	found, err := f.getReader(file.tree).readInode(file.name)
	if errors.Is(err, fs.ErrNotExist) && parent != nil {
		f.budgets.findBudget(file.tree, header.Pid).throttleMissingName()
		*out = fuse.EntryOut{EntryValid: attributeTimeout} // The kernel caches the absence for further instances.
		return fuse.OK
	}
	if err != nil {
		return f.convertError(file, err)
	}
	*out = fuse.EntryOut{NodeId: f.nodes.addLookup(file, found), Attr: found.attributes, EntryValid: attributeTimeout, AttrValid: attributeTimeout}
	if trees := f.nodes.selectEvictions(); trees != nil {
		go f.evictNodes(trees) // It needs a lock that this request holds.
	}
	return fuse.OK
}

// Forget implements fuse.RawFileSystem.
func (f *Filesystem) Forget(nodeID, lookupCount uint64) { f.nodes.removeLookups(nodeID, lookupCount) }

// GetAttr implements fuse.RawFileSystem.
func (f *Filesystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	out.AttrValid = attributeTimeout
	if file := f.nodes.findNode(input.NodeId); file != nil {
		out.Attr = file.attributes
		return fuse.OK
	}
	out.Attr = fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: unix.S_IFDIR | 0o700, Nlink: 1}
	return fuse.OK
}

// StatFs implements fuse.RawFileSystem. An overlay takes only the limit of names from its lower layers.
func (f *Filesystem) StatFs(_ <-chan struct{}, _ *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	out.NameLen = unix.NAME_MAX
	return fuse.OK
}

// Open implements fuse.RawFileSystem.
func (f *Filesystem) Open(<-chan struct{}, *fuse.OpenIn, *fuse.OpenOut) fuse.Status {
	return fuse.ENOSYS
}

// Flush implements fuse.RawFileSystem.
func (f *Filesystem) Flush(<-chan struct{}, *fuse.FlushIn) fuse.Status { return fuse.ENOSYS }

// ListXAttr implements fuse.RawFileSystem. Deployed files have no extended attributes.
func (f *Filesystem) ListXAttr(<-chan struct{}, *fuse.InHeader, []byte) (uint32, fuse.Status) {
	return 0, fuse.OK
}

// Readlink implements fuse.RawFileSystem.
func (f *Filesystem) Readlink(_ <-chan struct{}, header *fuse.InHeader) ([]byte, fuse.Status) {
	link := f.nodes.findNode(header.NodeId)
	target, err := f.getReader(link.tree).readLink(link)
	if err != nil {
		return nil, f.convertError(link.location, err)
	}
	return []byte(target), fuse.OK
}

// Read implements fuse.RawFileSystem. The kernel takes a short reply for the end of the file.
func (f *Filesystem) Read(_ <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	file := f.nodes.findNode(input.NodeId)
	if file == nil { // The kernel has forgotten it during a readahead.
		return nil, fuse.EIO
	}
	if input.Offset >= file.attributes.Size {
		return fuse.ReadResultData(nil), fuse.OK
	}
	if input.ReadFlags&fuse.READ_LOCKOWNER != 0 { // Only O_DIRECT sets it.
		f.budgets.findBudget(file.tree, input.Pid).waitForTokens(1 + int(input.Size)/bytesPerToken)
	}
	buffer = buffer[:min(uint64(input.Size), file.attributes.Size-input.Offset)]
	if err := f.getReader(file.tree).readContent(file, buffer, int64(input.Offset)); err != nil {
		return nil, f.convertError(file.location, err)
	}
	return fuse.ReadResultData(buffer), fuse.OK
}

// ReadDir implements fuse.RawFileSystem.
func (f *Filesystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	directory := f.nodes.findNode(input.NodeId)
	if directory == nil {
		return fuse.EACCES
	}
	entries := f.listings.takeListing(directory.id)
	if entries == nil {
		var err error
		if entries, err = f.listEntries(directory.location); err != nil {
			return f.convertError(directory.location, err)
		}
	}
	for _, entry := range entries[min(input.Offset, uint64(len(entries))):] {
		if !out.AddDirEntry(entry) {
			break
		}
	}
	if input.Offset < uint64(len(entries)) {
		f.listings.addListing(directory.id, entries)
	}
	return fuse.OK
}

func (f *Filesystem) listEntries(directory location) ([]fuse.DirEntry, error) {
	children, err := f.getReader(directory.tree).listEntries(directory.name)
	entries := append([]fuse.DirEntry{
		{Name: ".", Mode: unix.S_IFDIR, Ino: computeInodeNumber(directory.name)},
		{Name: "..", Mode: unix.S_IFDIR, Ino: computeInodeNumber(path.Join(directory.name, ".."))},
	}, children...)
	for index := range entries {
		entries[index].Off = uint64(index + 1)
	}
	return entries, err
}

// listingCache keeps a directory's entries between the requests of one scan, which reads a page at a time.
type listingCache struct {
	mutex   sync.Mutex
	entries map[uint64][]fuse.DirEntry // by node ID
}

func (c *listingCache) takeListing(nodeID uint64) []fuse.DirEntry {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	defer delete(c.entries, nodeID)
	return c.entries[nodeID]
}

func (c *listingCache) addListing(nodeID uint64, entries []fuse.DirEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.entries == nil || len(c.entries) >= maxListingCount {
		c.entries = map[uint64][]fuse.DirEntry{}
	}
	c.entries[nodeID] = entries
}
