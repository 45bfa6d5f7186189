package artifactfs

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io/fs"
	"path"

	"github.com/cespare/xxhash/v2"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/model/imagefs"
)

// inodeMask keeps inode numbers exact in JavaScript.
const inodeMask = 1<<52 - 1

// TreeKind tells how a Tree is read.
type TreeKind uint8

const (
	// DirectoryTree is a deployed directory. Its Name is an argument of driver.ArtifactReader.
	DirectoryTree TreeKind = iota
	// PrivateTree is imagefs.Root.Tree, with Config.GeneratedFiles in place of its own.
	PrivateTree
	// BaseTree is imagefs.Root.BaseTree.
	BaseTree
)

// Tree identifies a subdirectory of the file system's root. Its content must be the same whenever it exists.
type Tree struct {
	Kind TreeKind
	Name string
	// BaseName is the Name of the BaseTree below a PrivateTree, if there is one.
	BaseName string
}

// FormatSubdirectoryName returns the name of t in the root of the file system.
func (t Tree) FormatSubdirectoryName() string {
	digest := sha256.Sum256(fmt.Appendf(nil, "%d\x00%s\x00%s", t.Kind, t.Name, t.BaseName))
	return hex.EncodeToString(digest[:])
}

// inode describes a file to the kernel.
type inode struct {
	attributes fuse.Attr
	// imageFile is nil in a DirectoryTree.
	imageFile *imagefs.File
}

// treeReader reads one Tree. name is as in driver.ArtifactReader.
type treeReader interface {
	readInode(name string) (inode, error)
	readLink(link *node) (string, error)
	// listEntries sets only the Name, Mode and Ino of each entry.
	listEntries(name string) ([]fuse.DirEntry, error)
	readContent(file *node, buffer []byte, offset int64) error
}

func (f *Filesystem) getReader(tree Tree) treeReader {
	if tree.Kind == DirectoryTree {
		return directoryReader{f.config.Reader, tree.Name}
	}
	return imageReader{&f.config, tree}
}

// computeInodeNumber returns a number that is equal on all hosts.
func computeInodeNumber(identity string) uint64 {
	return xxhash.Sum64String(identity)&inodeMask | 1<<32
}

var fileTypes = map[fs.FileMode]uint32{
	0: unix.S_IFREG, fs.ModeDir: unix.S_IFDIR, fs.ModeSymlink: unix.S_IFLNK, fs.ModeNamedPipe: unix.S_IFIFO,
	fs.ModeDevice | fs.ModeCharDevice: unix.S_IFCHR, // Device 0 is a whiteout to overlayfs.
}

// directoryReader is the treeReader of a DirectoryTree.
type directoryReader struct {
	reader    driver.ArtifactReader
	directory string
}

func (r directoryReader) readInode(name string) (inode, error) {
	info, err := r.reader.Lstat(r.directory, name)
	if err != nil {
		return inode{}, err
	}
	attributes := fuse.ToAttr(info)
	attributes.SetTimes(nil, new(info.ModTime()), nil)
	attributes.Ino, attributes.Owner = computeInodeNumber(name), fuse.Owner{}
	if info.IsDir() {
		attributes.Mode = unix.S_IFDIR | 0o755
	} else {
		attributes.Nlink = 1 // Other links belong to other artifacts.
	}
	return inode{attributes: *attributes}, nil
}

func (r directoryReader) readLink(link *node) (string, error) {
	return r.reader.ReadLink(r.directory, link.name)
}

func (r directoryReader) listEntries(name string) ([]fuse.DirEntry, error) {
	children, err := r.reader.ReadDir(r.directory, name)
	entries := make([]fuse.DirEntry, len(children))
	for index, child := range children {
		number := computeInodeNumber(path.Join(name, child.Name()))
		entries[index] = fuse.DirEntry{Name: child.Name(), Mode: fileTypes[child.Type()], Ino: number}
	}
	return entries, err
}

func (r directoryReader) readContent(file *node, buffer []byte, offset int64) error {
	return r.reader.ReadAt(r.directory, file.name, buffer, offset)
}
