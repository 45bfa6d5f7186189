package driver

import "io/fs"

// MaxWaitingReads bounds the calls of ArtifactReader.ReadAt that wait for repairs. Most
// are readahead, for which the kernel has one bounded queue that all projects share.
const MaxWaitingReads = 256

// ArtifactReader reads the files of an ArtifactDirectory for instances, and returns only what it has verified. name
// is relative to directory, and is "." for that itself. An error wraps fs.ErrNotExist only if the app has no such file.
type ArtifactReader interface {
	// Lstat reports the deployed modification time through FileInfo.ModTime, and not through Sys.
	Lstat(directory, name string) (fs.FileInfo, error)
	ReadLink(directory, name string) (string, error)
	// ReadDir returns the entries in the order of their names.
	ReadDir(directory, name string) ([]fs.DirEntry, error)
	// ReadAt fills all of buffer, which does not reach beyond the end of the file.
	ReadAt(directory, name string, buffer []byte, offset int64) error
}
