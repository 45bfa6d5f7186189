package imagefs

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"

	"cirrus.example/cirrus/internal/model/artifact"
)

// ErrInvalidImage is wrapped by the errors that any host would have with the same image.
var ErrInvalidImage = errors.New("invalid image")

// LayerStore supplies the layers of an image to BuildTrees.
type LayerStore interface {
	// LoadLayer also returns the name that Content.Layer gets.
	LoadLayer(reference artifact.LayerReference) (name string, layer *artifact.Layer, err error)
	// ReadAt is as in Reader.
	ReadAt(content Content, buffer []byte, offset int64) error
}

// Trees is the merged form of an image.
type Trees struct {
	// Base is nil if the image begins with no published layer. It depends only on those layers.
	Base, Private Index
	Process       Process
}

// BuildTrees merges the layers of image. It has one layer's manifest in memory at a time.
func BuildTrees(image *artifact.Image, store LayerStore) (*Trees, error) {
	m := &merger{root: newDirectory(), occurrenceCounts: map[string]uint32{}}
	loadAndApply := func(reference artifact.LayerReference, place placement) error {
		name, layer, err := store.LoadLayer(reference)
		if err != nil {
			return err
		}
		if err := m.applyLayer(name, layer, place); err != nil {
			return fmt.Errorf("%w: layer %d: %w", ErrInvalidImage, m.layerNumber, err)
		}
		return nil
	}
	var base *inode
	for index, reference := range image.Layers {
		if err := loadAndApply(reference, placement{}); err != nil {
			return nil, err
		}
		if index+1 == image.CountBaseLayers() {
			base = m.root.cloneDirectories()
		}
	}
	process, err := resolveProcess(image.Config, func(name string) ([]byte, error) { return m.readFile(store, name) })
	if err != nil {
		return nil, err
	}
	if _, err := m.createDirectories(process.WorkingDirectory); err != nil {
		return nil, fmt.Errorf("%w: WORKDIR %.200q: %w", ErrInvalidImage, process.WorkingDirectory, err)
	}
	if image.Directory != "" {
		err := loadAndApply(artifact.LayerReference{Digest: image.Directory}, placement{process.WorkingDirectory, &process})
		if err != nil {
			return nil, err
		}
	}
	for _, volume := range image.Config.Volumes {
		file, err := m.findInode(volume)
		if file == nil && err == nil {
			_, err = m.createDirectories(volume)
		}
		if err != nil {
			return nil, fmt.Errorf("%w: VOLUME %.200q: %w", ErrInvalidImage, volume, err)
		}
	}
	m.root.removeDevices()
	trees, linkCounts := &Trees{Process: process}, countLinks(m.root)
	if base != nil {
		base.removeDevices()
		baseLinkCounts := countLinks(base)
		trees.Base = encodeIndex(base, baseLinkCounts)
		subtractBase(m.root, base, func(file *inode) bool { return linkCounts[file] == baseLinkCounts[file] })
	}
	trees.Private = encodeIndex(m.root, linkCounts)
	return trees, nil
}

// maxAccountFileSize bounds /etc/passwd and /etc/group.
const maxAccountFileSize = 4 << 20

// readFile returns nothing unless name is a regular file.
func (m *merger) readFile(store LayerStore, name string) ([]byte, error) {
	file, err := m.findInode(name)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %s: %w", ErrInvalidImage, name, err)
	case file == nil || file.size == 0:
		return nil, nil
	case file.size > maxAccountFileSize:
		return nil, fmt.Errorf("%w: %s has %d bytes, above the maximum of %d", ErrInvalidImage, name, file.size, maxAccountFileSize)
	}
	getBlob := func(index uint32) artifact.Blob { return file.layer.blobs[file.blobIndex+index] }
	content := make([]byte, file.size)
	return content, store.ReadAt(Content{Layer: file.layer.name, Extents: listExtents(getBlob, file.blobOffset, file.size)}, content, 0)
}

// countLinks returns the number of names of each file that is no directory.
func countLinks(root *inode) map[*inode]uint32 {
	counts := map[*inode]uint32{}
	var visit func(directory *inode)
	visit = func(directory *inode) {
		for _, entry := range directory.children {
			if entry.mode.IsDir() {
				visit(entry.inode)
			} else {
				counts[entry.inode]++
			}
		}
	}
	visit(root)
	return counts
}

var whiteout = &inode{attributes: attributes{mode: modeWhiteout}}

// subtractBase reduces directory to what an overlay needs above base, and reports whether that is nothing.
func subtractBase(directory, base *inode, hasSameLinkCount func(*inode) bool) (isEqual bool) {
	for name, lower := range base.children {
		switch upper := directory.children[name].inode; {
		case upper == nil:
			directory.children[name] = child{inode: whiteout}
		case upper == lower.inode && hasSameLinkCount(upper),
			upper.mode&lower.mode&fs.ModeDir != 0 && subtractBase(upper, lower.inode, hasSameLinkCount):
			delete(directory.children, name)
		}
	}
	return len(directory.children) == 0 && directory.attributes == base.attributes
}

// listExtents takes the blobs of a file, counted from its first, in which it begins at offset.
func listExtents(getBlob func(index uint32) artifact.Blob, offset uint32, size int64) (extents []Extent) {
	for index := uint32(0); size > 0; index, offset = index+1, 0 {
		blob := getBlob(index)
		length := min(size, blob.Size-int64(offset))
		extents, size = append(extents, Extent{Digest: blob.Digest, Offset: int64(offset), Length: length}), size-length
	}
	return extents
}

// ReadExtents implements Reader.ReadAt with a function that fills a buffer from a blob of c.Layer.
func (c Content) ReadExtents(buffer []byte, offset int64, readBlob func(digest string, buffer []byte, offset int64) error) (err error) {
	for _, extent := range c.Extents {
		if length := min(int64(len(buffer)), extent.Length-offset); length > 0 && err == nil {
			err = readBlob(extent.Digest, buffer[:length], extent.Offset+offset)
			buffer = buffer[length:]
		}
		offset = max(0, offset-extent.Length)
	}
	if len(buffer) > 0 {
		return cmp.Or(err, fmt.Errorf("the read ends %d bytes after the end of file %s", len(buffer), c.ID))
	}
	return err
}
