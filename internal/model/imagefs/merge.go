package imagefs

import (
	"fmt"
	"io/fs"
	"maps"
	"path"
	"strings"

	"cirrus.example/cirrus/internal/model/artifact"
)

// These limits bound the time and memory of a merge for any layers.
const (
	maxSymlinkCount = 40 // as in Linux
	maxNameLength   = 255
	maxDepth        = 2048
	maxNameBytes    = 64 << 20
	maxStepCount    = 64 * artifact.MaxImageEntryCount
)

// attributes are what a directory's entry in a higher layer replaces.
type attributes struct {
	mode            fs.FileMode
	userID, groupID uint32
	modTime         int64
}

// inode is a file of the merged root. Only a directory changes after its creation.
type inode struct {
	attributes
	children map[string]child
	target   string
	// layer and entryIndex identify the entry that created the file.
	layer      *layerContent
	entryIndex uint32
	// The remaining fields describe a regular file. Its content begins at blobOffset of layer.blobs[blobIndex].
	blobIndex, blobOffset uint32
	size                  int64
}

type child struct {
	*inode
	// layerNumber is the last layer that wrote this name or one below it. A layer's whiteouts spare what it wrote.
	layerNumber int
}

type layerContent struct {
	name  string
	blobs []artifact.Blob
	// repetition counts the earlier occurrences of the layer in the image, whose files are distinct.
	repetition uint32
}

func newDirectory() *inode {
	return &inode{attributes: attributes{mode: fs.ModeDir | 0o755}, children: map[string]child{}}
}

// cloneDirectories returns a tree that shares all other inodes with n.
func (n *inode) cloneDirectories() *inode {
	if !n.mode.IsDir() {
		return n
	}
	clone := &inode{attributes: n.attributes, children: maps.Clone(n.children)}
	for name, entry := range clone.children {
		clone.children[name] = child{inode: entry.cloneDirectories()}
	}
	return clone
}

// removeDevices follows the last layer, because a device can be the target of a hard link.
func (n *inode) removeDevices() {
	for name, entry := range n.children {
		if entry.removeDevices(); entry.mode.Type() == fs.ModeDevice {
			delete(n.children, name)
		}
	}
}

// merger applies layers as the section "Applying Changesets" of the OCI image specification describes.
type merger struct {
	root             *inode
	layerNumber      int
	occurrenceCounts map[string]uint32 // by the name of a layer
	// The counters are sums over all layers. entryCount includes the parents that no layer lists.
	entryCount, nameBytes, stepCount int
	totalSize                        int64
}

// pathElement is one level of a resolved path. file is nil if it does not exist.
type pathElement struct {
	name string
	file *inode
}

// resolvePath follows the symbolic links in name as if the image were the root of the machine.
// The first element of the result is the root. Any other element may be missing or no directory.
func (m *merger) resolvePath(name string) ([]pathElement, error) {
	elements, symlinkCount := []pathElement{{file: m.root}}, 0
	for pending := []string{name}; len(pending) > 0; {
		next, rest, hasRest := strings.Cut(pending[len(pending)-1], "/")
		if pending[len(pending)-1] = rest; !hasRest {
			pending = pending[:len(pending)-1]
		}
		if err := m.countStep(); err != nil {
			return nil, err
		}
		var found *inode
		if parent := elements[len(elements)-1].file; parent != nil {
			found = parent.children[next].inode
		}
		switch {
		case next == "" || next == ".":
		case next == "..":
			elements = elements[:max(1, len(elements)-1)]
		case found != nil && found.mode.Type() == fs.ModeSymlink:
			if symlinkCount++; symlinkCount > maxSymlinkCount {
				return nil, fmt.Errorf("its path has a loop, or more than %d symbolic links", maxSymlinkCount)
			}
			if pending = append(pending, found.target); path.IsAbs(found.target) {
				elements = elements[:1]
			}
		case len(next) > maxNameLength:
			return nil, fmt.Errorf("its path has a name of %d bytes, above the maximum of %d", len(next), maxNameLength)
		case len(elements) == maxDepth:
			return nil, fmt.Errorf("its path has more than %d levels", maxDepth)
		default:
			elements = append(elements, pathElement{next, found})
		}
	}
	return elements, nil
}

func (m *merger) countStep() error {
	if m.stepCount++; m.stepCount > maxStepCount {
		return fmt.Errorf("the image's paths and whiteouts take more than the maximum of %d lookups", maxStepCount)
	}
	return nil
}

// findInode follows all symbolic links. It returns nil if name does not exist.
func (m *merger) findInode(name string) (*inode, error) {
	elements, err := m.resolvePath(name)
	if err != nil {
		return nil, err
	}
	return elements[len(elements)-1].file, nil
}

// createDirectories is `mkdir -p`, and marks the path as written by the current layer.
func (m *merger) createDirectories(name string) (*inode, error) {
	elements, err := m.resolvePath(name)
	if err != nil {
		return nil, err
	}
	parent := m.root
	for _, element := range elements[1:] {
		if element.file == nil {
			element.file = newDirectory()
			if err := m.countEntry(len(element.name), 0); err != nil {
				return nil, err
			}
		} else if !element.file.mode.IsDir() {
			return nil, fmt.Errorf("%.200q in its path is not a directory", element.name)
		}
		m.setChild(parent, element.name, element.file)
		parent = element.file
	}
	return parent, nil
}

func (m *merger) setChild(parent *inode, name string, file *inode) {
	if entry := (child{file, m.layerNumber}); parent.children[name] != entry {
		parent.children[strings.Clone(name)] = entry // The clone lets the layer's paths be freed.
	}
}

func (m *merger) countEntry(nameBytes int, size int64) error {
	m.entryCount, m.nameBytes, m.totalSize = m.entryCount+1, m.nameBytes+nameBytes, m.totalSize+size
	if m.nameBytes > maxNameBytes {
		return fmt.Errorf("the image's names and link targets exceed the maximum of %d MiB", maxNameBytes>>20)
	}
	return artifact.CheckImageLimits(m.entryCount, m.totalSize)
}

// placement moves a layer's entries into a directory, and replaces their owner. The zero value changes nothing.
type placement struct {
	directory string
	owner     *Process
}

func (m *merger) applyLayer(name string, layer *artifact.Layer, place placement) error {
	m.layerNumber++
	content := &layerContent{name: name, blobs: layer.Blobs, repetition: m.occurrenceCounts[name]}
	m.occurrenceCounts[name]++
	var blobIndex int
	var blobOffset int64
	for index, entry := range layer.Entries {
		file := &inode{attributes: convertAttributes(entry), layer: content, entryIndex: uint32(index)}
		if place.owner != nil {
			file.userID, file.groupID = place.owner.UserID, place.owner.GroupID
		}
		switch entry.Type {
		case artifact.TypeSymlink:
			file.target = string(entry.Target)
		case artifact.TypeFile:
			file.size, file.blobIndex, file.blobOffset = entry.Size, uint32(blobIndex), uint32(blobOffset)
			for blobOffset += entry.Size; blobIndex < len(layer.Blobs) && blobOffset >= layer.Blobs[blobIndex].Size; blobIndex++ {
				blobOffset -= layer.Blobs[blobIndex].Size
			}
		}
		if err := m.applyEntry(entry, file, place.directory); err != nil {
			return fmt.Errorf("%s %.200q: %w", entry.Type, entry.Path, err)
		}
	}
	return nil
}

var modesByType = map[artifact.EntryType]fs.FileMode{
	artifact.TypeDirectory: fs.ModeDir, artifact.TypeSymlink: fs.ModeSymlink | fs.ModePerm, artifact.TypePipe: fs.ModeNamedPipe,
	artifact.TypeDevice: fs.ModeDevice,
}

func convertAttributes(entry artifact.LayerEntry) attributes {
	mode := modesByType[entry.Type] | fs.FileMode(entry.Mode)&fs.ModePerm
	for index, flag := range []fs.FileMode{fs.ModeSticky, fs.ModeSetgid, fs.ModeSetuid} {
		if entry.Mode&(0o1000<<index) != 0 && entry.Type != artifact.TypeSymlink {
			mode |= flag
		}
	}
	return attributes{mode: mode, userID: limitID(entry.UserID), groupID: limitID(entry.GroupID), modTime: entry.ModTime}
}

func limitID(id uint32) uint32 {
	if id > MaxID {
		return OverflowID
	}
	return id
}

func (m *merger) applyEntry(entry artifact.LayerEntry, file *inode, directory string) (err error) {
	fullPath := directory + "/" + string(entry.Path)
	parentPath, name := path.Split(fullPath)
	if entry.Type == artifact.TypeHardLink {
		if file, err = m.findLinkTarget(directory + "/" + string(entry.Target)); err != nil {
			return err
		}
	}
	if err := m.countEntry(len(name)+len(file.target), entry.Size); err != nil {
		return err
	}
	switch entry.Type {
	case artifact.TypeOpaque:
		opaque, err := m.findInode(fullPath)
		if opaque == nil {
			return err
		}
		return m.removeLowerChildren(opaque)
	case artifact.TypeWhiteout:
		parent, err := m.findInode(parentPath)
		if parent == nil {
			return err
		}
		return m.removeLowerChild(parent, name)
	}
	parent, err := m.createDirectories(parentPath)
	if err != nil {
		return err
	}
	switch existing := parent.children[name].inode; {
	case name == ".":
		parent.attributes = file.attributes
	case entry.Type == artifact.TypeDirectory && existing != nil && existing.mode.IsDir():
		existing.attributes = file.attributes
		m.setChild(parent, name, existing)
	default:
		if entry.Type == artifact.TypeDirectory {
			file.children = map[string]child{}
		}
		m.setChild(parent, name, file)
	}
	return nil
}

// findLinkTarget does not follow a symbolic link in the last element, like link(2).
func (m *merger) findLinkTarget(target string) (*inode, error) {
	parentPath, name := path.Split(target)
	parent, err := m.findInode(parentPath)
	if err != nil {
		return nil, err
	}
	if parent == nil || parent.children[name].inode == nil || parent.children[name].mode.IsDir() {
		return nil, fmt.Errorf("its target %.200q is missing or a directory", target)
	}
	return parent.children[name].inode, nil
}

func (m *merger) removeLowerChild(parent *inode, name string) error {
	if entry := parent.children[name]; entry.layerNumber == m.layerNumber {
		return m.removeLowerChildren(entry.inode)
	}
	delete(parent.children, name)
	return nil
}

func (m *merger) removeLowerChildren(directory *inode) error {
	for name := range directory.children {
		if err := m.countStep(); err != nil {
			return err
		}
		if err := m.removeLowerChild(directory, name); err != nil {
			return err
		}
	}
	return nil
}
