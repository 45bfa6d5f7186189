package artifactfs

import (
	"cmp"
	"errors"
	"io/fs"
	"path"
	"slices"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/model/imagefs"
)

// imageReader is the treeReader of a PrivateTree or a BaseTree.
type imageReader struct {
	config *Config
	tree   Tree
}

// findFile returns the entry of Config.GeneratedFiles in place of the image's, except for a
// directory that is one in the image too. That keeps its owner and mode.
func (r imageReader) findFile(name string) (imagefs.File, error) {
	generated, isGenerated := r.config.GeneratedFiles[name]
	if !isGenerated || r.tree.Kind != PrivateTree {
		return r.config.ImageReader.Lstat(r.tree.Name, name)
	}
	generated.Name = path.Base(name)
	if !generated.Mode.IsDir() {
		return generated, nil
	}
	file, err := r.config.ImageReader.Lstat(r.tree.Name, name)
	if errors.Is(err, fs.ErrNotExist) && r.tree.BaseName != "" {
		file, err = r.config.ImageReader.Lstat(r.tree.BaseName, name)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && !file.Mode.IsDir() {
		return generated, nil
	}
	return file, err
}

func (r imageReader) readInode(name string) (inode, error) {
	const sectorSize = 512
	file, err := r.findFile(name)
	if err != nil {
		return inode{}, err
	}
	attributes := fuse.Attr{
		Ino: computeImageInodeNumber(name, &file), Mode: fileTypes[file.Mode.Type()] | ConvertPermissions(file.Mode),
		Size: uint64(file.Size), Blocks: uint64(file.Size+sectorSize-1) / sectorSize, Nlink: max(file.LinkCount, 1),
	}
	attributes.SetTimes(&file.ModTime, &file.ModTime, &file.ModTime)
	if r.config.IsPrivileged { // Otherwise the file system has only user 0, who is the app's user.
		attributes.Owner = fuse.Owner{Uid: file.UserID, Gid: file.GroupID}
	}
	return inode{attributes: attributes, imageFile: &file}, nil
}

func computeImageInodeNumber(name string, file *imagefs.File) uint64 {
	return computeInodeNumber(cmp.Or(file.Content.ID, name))
}

// ConvertPermissions returns the argument of chmod for mode.
func ConvertPermissions(mode fs.FileMode) uint32 {
	permissions := uint32(mode.Perm())
	for flag, bit := range map[fs.FileMode]uint32{fs.ModeSetuid: unix.S_ISUID, fs.ModeSetgid: unix.S_ISGID, fs.ModeSticky: unix.S_ISVTX} {
		if mode&flag != 0 {
			permissions |= bit
		}
	}
	return permissions
}

func (imageReader) readLink(link *node) (string, error) { return link.imageFile.Target, nil }

func (r imageReader) listFiles(name string) ([]imagefs.File, error) {
	if _, isGenerated := r.config.GeneratedFiles[name]; isGenerated && r.tree.Kind == PrivateTree {
		own, err := r.config.ImageReader.Lstat(r.tree.Name, name)
		if errors.Is(err, fs.ErrNotExist) || err == nil && !own.Mode.IsDir() {
			return nil, nil
		}
	}
	return r.config.ImageReader.ReadDir(r.tree.Name, name)
}

func (r imageReader) listEntries(name string) ([]fuse.DirEntry, error) {
	files, err := r.listFiles(name)
	if err != nil {
		return nil, err
	}
	for generatedName, generated := range r.config.GeneratedFiles {
		if r.tree.Kind == PrivateTree && path.Dir(generatedName) == name {
			generated.Name = path.Base(generatedName)
			isReplaced := func(file imagefs.File) bool { return file.Name == generated.Name }
			files = append(slices.DeleteFunc(slices.Clone(files), isReplaced), generated)
		}
	}
	entries := make([]fuse.DirEntry, len(files))
	for index, file := range files {
		number := computeImageInodeNumber(path.Join(name, file.Name), &file)
		entries[index] = fuse.DirEntry{Name: file.Name, Mode: fileTypes[file.Mode.Type()], Ino: number}
	}
	slices.SortFunc(entries, func(left, right fuse.DirEntry) int { return cmp.Compare(left.Name, right.Name) })
	return entries, nil
}

func (r imageReader) readContent(file *node, buffer []byte, offset int64) error {
	return r.config.ImageReader.ReadAt(file.imageFile.Content, buffer, offset)
}
