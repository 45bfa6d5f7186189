package snapshots

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// Create durably stores the snapshot that build writes to outputPath.
func (s *Store) Create(key string, build func(outputPath string, encryptionKey driver.EncryptionKey) error) error {
	return s.writeFile(key, func(file *os.File) error { return build(file.Name(), s.config.DataKey.DeriveSnapshotKey(key)) })
}

// Export writes the stored file of key. It does not verify the
// file, because the receiver's Acquire does.
func (s *Store) Export(key string, output io.Writer) error {
	if _, err := parseKey(key); err != nil {
		return err
	}
	file, err := os.Open(s.formatPath(key))
	if errors.Is(err, os.ErrNotExist) {
		return ErrNotFound
	}
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = io.Copy(output, file)
	dropFromPageCache(file)
	return err
}

// Import durably stores the output of another host's Export.
func (s *Store) Import(key string, input io.Reader) error {
	return s.writeFile(key, func(file *os.File) error {
		_, err := io.Copy(file, input)
		return err
	})
}

func (s *Store) writeFile(key string, write func(*os.File) error) error {
	if _, err := parseKey(key); err != nil {
		return err
	}
	// An operator may delete these directories at any time, since snapshots are recomputable.
	temporaryDirectory := filepath.Join(s.config.Directory, temporaryDirectoryName)
	if err := errors.Join(s.createDirectories(), os.MkdirAll(temporaryDirectory, 0o700)); err != nil {
		return fmt.Errorf("store snapshot: %w", err)
	}
	file, err := os.CreateTemp(temporaryDirectory, "")
	if err != nil {
		return fmt.Errorf("store snapshot: %w", err)
	}
	defer os.Remove(file.Name())
	defer file.Close()
	if err := write(file); err != nil {
		return err
	}
	if err = file.Sync(); err == nil {
		err = os.Rename(file.Name(), s.formatPath(key))
	}
	if err != nil {
		return fmt.Errorf("store snapshot: %w", err)
	}
	dropFromPageCache(file)
	return atomicfile.SyncDirectory(s.classDirectory)
}

// dropFromPageCache frees memory that no wake would use, since wakes bypass the page cache.
func dropFromPageCache(file *os.File) { _ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) }
