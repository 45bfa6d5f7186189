// Package inplace changes files and directories without freeing and reallocating their
// blocks and inodes, which another writer could take in between on a full disk.
package inplace

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
)

// WriteFile is os.WriteFile, but truncates the file only after the write. It is not atomic.
func WriteFile(path string, data []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, mode)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	if err == nil {
		err = file.Truncate(int64(len(data)))
	}
	return errors.Join(err, file.Close())
}

// EmptyDirectory deletes the entries of directory, which need not exist.
func EmptyDirectory(directory string) error {
	entries, err := os.ReadDir(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return err
}
