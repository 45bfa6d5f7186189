// Package imagefs merges the layers of an image into the trees that an instance sees.
//
// An image has up to two trees. The base tree merges its leading layers that an operator has published, and
// is equal for all projects. The private tree has the differences between that and the whole image, with a
// whiteout for each removed name, so an overlay of the two equals the root that `umoci unpack` writes.
package imagefs

import (
	"io/fs"
	"time"
)

// MaxID is the highest user or group ID in a tree. A file with a higher one belongs to OverflowID.
const (
	MaxID      = 65535
	OverflowID = 65534
)

// File is one name in a tree.
type File struct {
	// Name is the last element of the path, or "." for the root. It need not be UTF-8.
	Name string
	// Mode has the type (regular, directory, symbolic link or named pipe), the permissions, and the
	// setuid, setgid and sticky bits. A whiteout has the type fs.ModeDevice|fs.ModeCharDevice.
	Mode            fs.FileMode
	UserID, GroupID uint32
	LinkCount       uint32
	// Size is the length of a regular file or of Target.
	Size    int64
	ModTime time.Time
	Target  string
	// Content is set unless the file is a directory or a whiteout. Only a regular file has Extents.
	Content Content
}

const modeWhiteout = fs.ModeDevice | fs.ModeCharDevice

// IsWhiteout reports whether f hides its name in the base tree.
func (f File) IsWhiteout() bool { return f.Mode.Type() == modeWhiteout }

// Content identifies a file, and locates its bytes. It stays valid while any tree with its layer is in use.
type Content struct {
	// ID is equal for hard links, in all trees that have the file from the same layer, and on all hosts.
	// Files with equal IDs differ only in Name. Only the files of published layers have IDs in several projects.
	ID string
	// Layer is the host's name for the layer.
	Layer string
	// Extents, concatenated, are the content.
	Extents []Extent
}

// Extent is a range of one blob.
type Extent struct {
	Digest         string
	Offset, Length int64
}

// Reader reads trees, and returns only what it has verified. name is relative to the tree, is "." for its root,
// and has no symbolic link before its last element. An error wraps fs.ErrNotExist only if the tree has no such name.
type Reader interface {
	Lstat(tree, name string) (File, error)
	// ReadDir returns the entries in the order of their names, without Content.Extents.
	ReadDir(tree, name string) ([]File, error)
	// ReadAt fills all of buffer, which does not reach beyond the end of the file.
	ReadAt(content Content, buffer []byte, offset int64) error
}

// Root describes the file system and the process of an image.
type Root struct {
	// Tree and BaseTree are names for a Reader. Equal names have equal content. BaseTree may be empty.
	Tree, BaseTree string
	Process
}

// Process is the part of an image's configuration that applies to the app's first process, with all names resolved.
type Process struct {
	// WorkingDirectory is absolute, and is a directory in the image, possibly through symbolic links.
	WorkingDirectory string
	UserID, GroupID  uint32
	// Groups are the supplementary groups.
	Groups []uint32
	// Home is the default of $HOME.
	Home string
	// StopSignal is the signal's number on Linux.
	StopSignal int
}
