// Package atomicfile replaces files so that a crash or power loss leaves either
// the old content or the new content.
package atomicfile

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
)

// Write replaces the file at path with data. The content and the directory
// entry are durable when it returns nil.
func Write(path string, data []byte, mode fs.FileMode) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, "."+filepath.Base(path)+".tmp-*")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	_, err = file.Write(data)
	if err = errors.Join(err, file.Chmod(mode), file.Sync(), file.Close()); err == nil {
		err = os.Rename(file.Name(), path)
	}
	if err != nil {
		os.Remove(file.Name())
		return fmt.Errorf("write %s: %w", path, err)
	}
	return SyncDirectory(directory)
}

// SyncDirectory makes the creations, renames and removals in directory durable.
func SyncDirectory(directory string) error {
	if runtime.GOOS == "windows" {
		return nil // Windows cannot flush a directory handle.
	}
	file, err := os.Open(directory)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// MkdirAll is os.MkdirAll with every new directory entry made durable.
func MkdirAll(directory string, mode fs.FileMode) error {
	if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	parent := filepath.Dir(filepath.Clean(directory))
	if err := MkdirAll(parent, mode); err != nil {
		return err
	}
	if err := os.Mkdir(directory, mode); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	return SyncDirectory(parent)
}
