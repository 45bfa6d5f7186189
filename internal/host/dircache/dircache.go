// Package dircache stores immutable directories by key. A directory appears
// atomically and durably, is filled once however many callers ask for it, and
// is never collected while a handle to it is open. A directory without a handle
// costs no memory.
package dircache

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/singleflight"

	"cirrus.example/cirrus/internal/util/atomicfile"
	"cirrus.example/cirrus/internal/util/inplace"
)

// temporaryName is the subdirectory for entries that are being filled or removed.
const temporaryName = ".temporary"

const maxKeyLength = 200

// Cache is a set of directories under one root. It is safe for concurrent use.
type Cache struct {
	root  string
	fills singleflight.Group

	mutex        sync.Mutex
	handleCounts map[string]int
}

// Handle keeps a directory from being collected until Release.
type Handle struct {
	Path  string
	key   string
	cache *Cache
}

// Open creates root if needed and discards what an earlier process left
// unfinished.
func Open(root string) (*Cache, error) {
	temporary := filepath.Join(root, temporaryName)
	if err := errors.Join(inplace.EmptyDirectory(temporary), atomicfile.MkdirAll(temporary, 0o700)); err != nil {
		return nil, fmt.Errorf("open cache %s: %w", root, err)
	}
	return &Cache{root: root, handleCounts: map[string]int{}}, nil
}

func (c *Cache) newHandle(key string) (Handle, error) {
	if key == "" || len(key) > maxKeyLength || key[0] == '.' || strings.ContainsAny(key, "/\x00") {
		return Handle{}, fmt.Errorf("cache key %q is not a valid file name", key)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.handleCounts[key]++
	return Handle{Path: c.FormatPath(key), key: key, cache: c}, nil
}

// Release ends the handle. Call it once.
func (h Handle) Release() {
	h.cache.mutex.Lock()
	defer h.cache.mutex.Unlock()
	if h.cache.handleCounts[h.key]--; h.cache.handleCounts[h.key] == 0 {
		delete(h.cache.handleCounts, h.key)
	}
}

// ListKeysInUse returns the keys that have a handle, in no fixed order.
func (c *Cache) ListKeysInUse() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.handleCounts))
}

// Touch sets the directory's modification time, which Collect passes to its predicate.
func (h Handle) Touch() error {
	return os.Chtimes(h.Path, time.Time{}, time.Now())
}

// Find returns the directory of key if it exists. It waits for no fill.
func (c *Cache) Find(key string) (_ Handle, isFound bool) {
	handle, err := c.newHandle(key)
	if err != nil {
		return Handle{}, false
	}
	if _, err := os.Stat(handle.Path); err != nil {
		handle.Release()
		return Handle{}, false
	}
	return handle, true
}

// FormatPath returns the Path that a handle of key has.
func (c *Cache) FormatPath(key string) string { return c.root + "/" + key }

// Contains reports whether the directory of key exists.
func (c *Cache) Contains(key string) bool {
	handle, isFound := c.Find(key)
	if isFound {
		handle.Release()
	}
	return isFound
}

// ListKeys returns the keys of all directories.
func (c *Cache) ListKeys() (keys []string, err error) {
	entries, err := os.ReadDir(c.root)
	for _, entry := range entries {
		if entry.Name() != temporaryName {
			keys = append(keys, entry.Name())
		}
	}
	return keys, err
}

// GetOrFill returns the directory of key. If it is missing, fill writes and
// fsyncs its contents in an empty directory. Concurrent callers share one fill
// and its error. The end of ctx ends only this caller's wait.
func (c *Cache) GetOrFill(ctx context.Context, key string, fill func(directory string) error) (Handle, error) {
	handle, err := c.newHandle(key)
	if err != nil {
		return Handle{}, err
	}
	if _, err = os.Stat(handle.Path); errors.Is(err, fs.ErrNotExist) {
		err = c.waitForFill(ctx, handle.Path, fill)
	}
	if err != nil {
		handle.Release()
		return Handle{}, err
	}
	return handle, nil
}

func (c *Cache) waitForFill(ctx context.Context, path string, fill func(string) error) error {
	select {
	case result := <-c.fills.DoChan(path, func() (any, error) { return nil, c.create(path, fill) }):
		return result.Err
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (c *Cache) create(path string, fill func(string) error) error {
	if _, err := os.Stat(path); err == nil {
		return nil // Another fill ended between the caller's check and this one's start.
	}
	temporary := c.newTemporaryPath()
	defer os.RemoveAll(temporary)
	// Instances run as other users, so the mode must not depend on the umask. The root is private.
	if err := errors.Join(os.MkdirAll(temporary, 0o700), os.Chmod(temporary, 0o755)); err != nil {
		return err
	}
	if err := fill(temporary); err != nil {
		return err
	}
	if err := atomicfile.SyncDirectory(temporary); err != nil {
		return err
	}
	if err := os.Rename(temporary, path); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(c.root)
}

func (c *Cache) newTemporaryPath() string {
	return filepath.Join(c.root, temporaryName, rand.Text())
}

// Collect deletes each directory that has no open handle and for which
// isGarbage is true. isGarbage runs for every directory, under the cache's mutex.
func (c *Cache) Collect(isGarbage func(key string, modified time.Time) bool) error {
	entries, err := os.ReadDir(c.root)
	for _, entry := range entries {
		if entry.Name() == temporaryName {
			continue
		}
		// The rename happens under the mutex, so a new handle either prevents it or
		// finds the directory missing. The slow deletion happens outside.
		var temporary string
		c.mutex.Lock()
		if info, statError := entry.Info(); statError == nil && isGarbage(entry.Name(), info.ModTime()) && c.handleCounts[entry.Name()] == 0 {
			temporary = c.newTemporaryPath()
			err = errors.Join(err, os.Rename(filepath.Join(c.root, entry.Name()), temporary))
		}
		c.mutex.Unlock()
		if temporary != "" {
			err = errors.Join(err, os.RemoveAll(temporary))
		}
	}
	return err
}
