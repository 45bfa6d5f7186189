package snapshots

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/host/dircache"
)

// decryptedCache holds the plain form of snapshots with secrets on tmpfs. It
// does for them what the page cache does for the others.
type decryptedCache struct {
	config Config
	// namePrefix is specific to the store's directory, so that a restarted host
	// finds what a killed one left.
	namePrefix string

	mutex       sync.Mutex
	directories *dircache.Cache // nil before the first use
	byRecency   list.List       // of decryptedEntry, least recently used first
	elements    map[string]*list.Element
	totalBytes  int64
}

type decryptedEntry struct {
	key  string
	size int64
}

func newDecryptedCache(config Config) *decryptedCache {
	namePrefix := fmt.Sprintf("cirrus-%d-%016x-", os.Getuid(), xxhash.Sum64String(config.Directory))
	return &decryptedCache{config: config, namePrefix: namePrefix, elements: map[string]*list.Element{}}
}

func (c *decryptedCache) openDirectories() (*dircache.Cache, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.directories != nil {
		return c.directories, nil
	}
	var fileSystem unix.Statfs_t
	if err := unix.Statfs(c.config.MemoryDirectory, &fileSystem); err != nil {
		return nil, fmt.Errorf("--memory-dir %s: %w", c.config.MemoryDirectory, err)
	}
	if fileSystem.Type != unix.TMPFS_MAGIC {
		return nil, fmt.Errorf("--memory-dir %s is not on tmpfs, so it cannot hold snapshots that contain secrets", c.config.MemoryDirectory)
	}
	root, err := os.MkdirTemp(c.config.MemoryDirectory, c.namePrefix)
	if err == nil {
		c.directories, err = dircache.Open(root, c.handleRemoval)
	}
	return c.directories, err
}

func (c *decryptedCache) getOrFill(ctx context.Context, key string, fill func(directory string) error) (dircache.Handle, error) {
	directories, err := c.openDirectories()
	if err != nil {
		return dircache.Handle{}, err
	}
	handle, err := directories.GetOrFill(ctx, key, func(directory string) error {
		if err := fill(directory); err != nil {
			return err
		}
		c.addEntry(decryptedEntry{key, MeasureSize(directory)})
		return nil
	})
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if element := c.elements[key]; element != nil {
		c.byRecency.MoveToBack(element)
	}
	return handle, err
}

func (c *decryptedCache) addEntry(entry decryptedEntry) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.forgetLocked(entry.key)
	c.elements[entry.key] = c.byRecency.PushBack(entry)
	if c.totalBytes += entry.size; c.totalBytes > c.config.MaxDecryptedBytes {
		go c.trim(c.config.MaxDecryptedBytes)
	}
}

func (c *decryptedCache) forgetLocked(key string) {
	if element := c.elements[key]; element != nil {
		c.totalBytes -= c.byRecency.Remove(element).(decryptedEntry).size
		delete(c.elements, key)
	}
}

func (c *decryptedCache) handleRemoval(path string) {
	c.mutex.Lock()
	c.forgetLocked(filepath.Base(path))
	c.mutex.Unlock()
	c.config.OnRemove(path)
}

func (c *decryptedCache) exceeds(maxBytes int64) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.totalBytes > maxBytes
}

func (c *decryptedCache) trim(maxBytes int64) {
	c.mutex.Lock()
	directories := c.directories
	var keys []string
	for element := c.byRecency.Front(); element != nil; element = element.Next() {
		keys = append(keys, element.Value.(decryptedEntry).key)
	}
	c.mutex.Unlock()
	for _, key := range keys {
		if !c.exceeds(maxBytes) {
			return
		}
		if err := directories.RemoveUnused(key); err != nil {
			slog.Warn("cannot remove a decrypted snapshot", "snapshot", key, "error", err)
		}
	}
}

func (c *decryptedCache) remove(key string) error {
	c.mutex.Lock()
	directories := c.directories
	c.mutex.Unlock()
	if directories == nil {
		return nil
	}
	return directories.Remove(key)
}

// removeAll deletes the directories of this process and of earlier ones.
func (c *decryptedCache) removeAll() error {
	names, err := fs.Glob(os.DirFS(c.config.MemoryDirectory), c.namePrefix+"*")
	for _, name := range names {
		path := filepath.Join(c.config.MemoryDirectory, name)
		// Any user can create a matching name in a shared directory.
		if info, statError := os.Lstat(path); statError == nil && int(info.Sys().(*syscall.Stat_t).Uid) == os.Getuid() {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	return err
}

// MeasureSize returns the bytes that the files of a snapshot directory occupy.
func MeasureSize(directory string) int64 {
	const statBlockSize = 512
	var size int64
	files, _ := os.ReadDir(directory)
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			size += info.Sys().(*syscall.Stat_t).Blocks * statBlockSize
		}
	}
	return size
}
