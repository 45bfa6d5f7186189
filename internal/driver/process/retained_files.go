//go:build linux

package process

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

var errUsesReplacedFiles = errors.New("the app uses system files that have since been upgraded")

// retainedFiles keeps the system files of suspended instances open, as their processes
// did. A package manager can then replace those files without making the images useless.
type retainedFiles struct {
	// directory receives a copy of each replaced file, since a deleted file cannot be mounted.
	directory string
	maxCount  int

	mutex sync.Mutex
	files map[systemFileVersion]*retainedFile
}

type systemFileVersion struct {
	path          string
	size, modTime int64
}

// isEqualTo takes the results of a call of Stat.
func (v systemFileVersion) isEqualTo(info os.FileInfo, err error) bool {
	return err == nil && info.Size() == v.size && info.ModTime().UnixNano() == v.modTime
}

type retainedFile struct {
	systemFileVersion
	file           *os.File
	copyName       string
	referenceCount int // guarded by retainedFiles.mutex

	copyMutex sync.Mutex
}

// retainFiles returns a reference to each system file of source, also after an error.
func (r *retainedFiles) retainFiles(source *image.Image, isSystemFile func(string) bool) (references []*retainedFile, err error) {
	state, err := source.ReadState()
	if err != nil {
		return nil, err
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, inode := range state.Inodes {
		if inode.Kind != image.InodeHost || !isSystemFile(inode.Path) {
			continue
		}
		version := systemFileVersion{inode.Path, int64(inode.Size), inode.ModTime}
		if r.files[version] == nil {
			if len(r.files) >= r.maxCount {
				return references, fmt.Errorf("the host's suspended instances use its limit of %d system files", r.maxCount)
			}
			file, err := os.Open(version.path)
			if err != nil {
				return references, err
			}
			if !version.isEqualTo(file.Stat()) {
				return references, errors.Join(errUsesReplacedFiles, file.Close())
			}
			r.files[version] = &retainedFile{systemFileVersion: version, file: file, copyName: rand.Text()}
		}
		r.files[version].referenceCount++
		references = append(references, r.files[version])
	}
	return references, nil
}

func (r *retainedFiles) releaseFiles(references []*retainedFile) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, retained := range references {
		retained.referenceCount--
		if retained.referenceCount == 0 {
			delete(r.files, retained.systemFileVersion)
			retained.file.Close()
			_ = os.Remove(filepath.Join(r.directory, retained.copyName)) // most files have no copy
		}
	}
}

// findReplacedFiles returns the old version of each file that has been replaced or deleted, or nil if there is none.
func (r *retainedFiles) findReplacedFiles(references []*retainedFile) *sandbox.ReplacedFiles {
	replaced := slices.DeleteFunc(slices.Clone(references), func(retained *retainedFile) bool { return retained.isEqualTo(os.Lstat(retained.path)) })
	if len(replaced) == 0 {
		return nil
	}
	paths := map[string]string{}
	for _, retained := range replaced {
		paths[retained.path] = filepath.Join(sandbox.ReplacedFilesDirectory, retained.copyName)
	}
	writeCopies := func(directory string) error {
		for _, retained := range replaced {
			if err := retained.writeCopy(directory); err != nil {
				return fmt.Errorf("copy the previous version of %s: %w", retained.path, err)
			}
		}
		return nil
	}
	return &sandbox.ReplacedFiles{Paths: paths, WriteCopies: writeCopies, SharedDirectory: r.directory}
}

// writeCopy does nothing if the copy exists. A file that was modified in place keeps its new time, so the restore refuses it.
func (f *retainedFile) writeCopy(directory string) error {
	f.copyMutex.Lock()
	defer f.copyMutex.Unlock()
	path := filepath.Join(directory, f.copyName)
	if f.isEqualTo(os.Lstat(path)) {
		return nil
	}
	if err := errors.Join(os.MkdirAll(directory, 0o700), os.RemoveAll(path)); err != nil {
		return err
	}
	output, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o500)
	if err != nil {
		return err
	}
	_, copyError := io.Copy(output, io.NewSectionReader(f.file, 0, f.size))
	info, err := f.file.Stat()
	if err := errors.Join(err, copyError, output.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return os.Chtimes(path, info.ModTime(), info.ModTime())
}
