//go:build linux

package process

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"syscall"
)

// bytecodePath matches a file of Python's bytecode cache, and captures the directory and module name of its source.
var bytecodePath = regexp.MustCompile(`^(.*/)?__pycache__/([^/.]+)\.[^/]+\.pyc$`)

// hasOnlyBytecode reports whether every file in upper is the bytecode of a source file
// in artifactDirectory. Such a boot layer is as confidential as the artifact, whatever the app's secrets.
func hasOnlyBytecode(upper fs.FS, artifactDirectory string) bool {
	artifact, err := os.OpenRoot(artifactDirectory)
	if err != nil {
		return false
	}
	defer artifact.Close()
	return fs.WalkDir(upper, ".", func(name string, entry fs.DirEntry, err error) error {
		match := bytecodePath.FindStringSubmatch(name)
		switch {
		case err != nil, entry.IsDir() && entry.Name() == "__pycache__":
		case entry.IsDir():
			_, err = artifact.Lstat(name)
		case entry.Type().IsRegular() && match != nil && !hasSeveralLinks(entry):
			_, err = artifact.Lstat(path.Join(match[1], match[2]+".py"))
		default:
			err = fs.ErrInvalid
		}
		return err
	}) == nil
}

// hasSeveralLinks excludes a file of a lower layer, in which a write would change only one of its names.
func hasSeveralLinks(entry fs.DirEntry) bool {
	info, err := entry.Info()
	if err != nil {
		return true
	}
	status, hasStatus := info.Sys().(*syscall.Stat_t)
	return hasStatus && status.Nlink > 1
}
