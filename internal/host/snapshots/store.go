// Package snapshots stores the snapshots of one compatibility class. A snapshot
// that contains secrets is encrypted on disk, and is in plain form only in a
// bounded cache on a memory file system.
package snapshots

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/seal"
)

const sealedSuffix = ".sealed"

// ID names a snapshot.
type ID struct {
	Key        string
	HasSecrets bool
}

// Config configures a Store.
type Config struct {
	Directory          string
	CompatibilityClass string
	DataKey            *seal.Key
	// MemoryDirectory is a directory on tmpfs. The store creates a private
	// subdirectory in it when it first handles a snapshot with secrets.
	MemoryDirectory string
	// MaxDecryptedBytes bounds the decrypted snapshots, except for those in use.
	MaxDecryptedBytes int64
	// OnRemove is told the path of each directory that the store removes.
	OnRemove func(path string)
}

// Store is safe for concurrent use.
type Store struct {
	dataKey   *seal.Key
	disk      *dircache.Cache
	decrypted *decryptedCache
}

// Open returns the store. It deletes the snapshots of other compatibility
// classes, which a change of kernel, CPU or format has made useless.
func Open(config Config) (*Store, error) {
	classesDirectory := filepath.Join(config.Directory, "classes")
	disk, err := dircache.Open(filepath.Join(classesDirectory, config.CompatibilityClass), config.OnRemove)
	if err != nil {
		return nil, err
	}
	classes, err := os.ReadDir(classesDirectory)
	for _, class := range classes {
		if class.Name() != config.CompatibilityClass {
			err = errors.Join(err, os.RemoveAll(filepath.Join(classesDirectory, class.Name())))
		}
	}
	decrypted := newDecryptedCache(config)
	if err = errors.Join(err, decrypted.removeAll()); err != nil {
		return nil, fmt.Errorf("open snapshot store %s: %w", config.Directory, err)
	}
	return &Store{dataKey: config.DataKey, disk: disk, decrypted: decrypted}, nil
}

// Close deletes the decrypted snapshots.
func (s *Store) Close() error {
	return s.decrypted.removeAll()
}

func (id ID) formatDiskKey() string {
	if id.HasSecrets {
		return id.Key + sealedSuffix
	}
	return id.Key
}

// Get returns the snapshot in plain form. The error is dircache.ErrNotFound if
// it is not stored, and driver.ErrCorruptSnapshot if it cannot be decrypted.
func (s *Store) Get(ctx context.Context, id ID) (dircache.Handle, error) {
	stored, err := s.disk.Get(id.formatDiskKey())
	if err != nil || !id.HasSecrets {
		return stored, err
	}
	defer stored.Release()
	handle, err := s.decrypted.getOrFill(ctx, id.Key, func(directory string) error {
		return convertFiles(directory, stored.Path, id, s.dataKey.OpenFile)
	})
	if errors.Is(err, seal.ErrCorruptFile) {
		err = fmt.Errorf("%w: %w", driver.ErrCorruptSnapshot, err)
	}
	return handle, err
}

// Ensure makes the snapshot durable, and restarts its age for Collect. If it is
// missing, fill writes and fsyncs its plain files; concurrent callers share one fill.
func (s *Store) Ensure(ctx context.Context, id ID, fill func(directory string) error) error {
	stored, err := s.disk.GetOrFill(ctx, id.formatDiskKey(), func(directory string) error {
		if !id.HasSecrets {
			return fill(directory)
		}
		plain, err := s.decrypted.getOrFill(context.WithoutCancel(ctx), id.Key, fill)
		if err != nil {
			return err
		}
		defer plain.Release()
		return convertFiles(directory, plain.Path, id, s.dataKey.SealFile)
	})
	if err != nil {
		return err
	}
	defer stored.Release()
	return stored.Touch()
}

// Contains reports whether the snapshot is stored, without verifying it.
func (s *Store) Contains(id ID) bool {
	return s.disk.Contains(id.formatDiskKey())
}

func convertFiles(targetDirectory, sourceDirectory string, id ID, convert func(targetPath, sourcePath, context string) error) error {
	files, err := os.ReadDir(sourceDirectory)
	if err != nil {
		return err
	}
	for _, file := range files {
		name := file.Name()
		if err := convert(filepath.Join(targetDirectory, name), filepath.Join(sourceDirectory, name), id.Key+"/"+name); err != nil {
			return err
		}
	}
	return nil
}

// Remove deletes a corrupt snapshot. Instances that have mapped it keep running.
func (s *Store) Remove(id ID) error {
	// The decrypted copy goes first, or Ensure could encrypt it again.
	return errors.Join(s.decrypted.remove(id.Key), s.disk.Remove(id.formatDiskKey()))
}

// Collect deletes the snapshots that are not in use and for which isGarbage is
// true. ensured is the time of the last Ensure.
func (s *Store) Collect(isGarbage func(key string, ensured time.Time) bool) error {
	var removedKeys []string
	err := s.disk.Collect(func(diskKey string, modified time.Time) bool {
		key := strings.TrimSuffix(diskKey, sealedSuffix)
		if !isGarbage(key, modified) {
			return false
		}
		removedKeys = append(removedKeys, key)
		return true
	})
	for _, key := range removedKeys {
		err = errors.Join(err, s.decrypted.remove(key))
	}
	return err
}

// TrimDecrypted deletes unused decrypted snapshots, least recently used first,
// until at most maxBytes remain.
func (s *Store) TrimDecrypted(maxBytes int64) {
	s.decrypted.trim(maxBytes)
}
