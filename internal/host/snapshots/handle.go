package snapshots

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/forwarder/keepalive"
	"cirrus.example/cirrus/internal/util/fileversion"
)

// Handle is one reference to a verified snapshot.
type Handle struct {
	*entry
	Key string
	// These are the fields of driver.RestoreSpec.
	Path, WorkingSetPath string
	EncryptionKey        driver.EncryptionKey

	store     *Store
	binaryKey binaryKey
	size      int64
}

// entry is all that the store keeps of a snapshot without a handle.
type entry struct {
	Snapshot driver.Snapshot
	// HasLastRestoreFailed and HasOverlappedRestore are maintained by the users of the handles.
	HasLastRestoreFailed, HasOverlappedRestore atomic.Bool
	// KeepAlive is maintained by them too.
	KeepAlive keepalive.History

	// Guarded by Store.mutex.
	referenceCount   int32
	touchedUnixNanos int64

	fileVersion uint64
}

func (s *Store) readVersion(key string) (version uint64, size int64, err error) {
	var status unix.Stat_t
	err = unix.Stat(s.formatPath(key), &status)
	return fileversion.Compute(&status), status.Size, err
}

// tryAcquire returns the snapshot if it is verified and unchanged since, or nil.
// It is on the wake path and makes one system call.
func (s *Store) tryAcquire(key string, parsedKey binaryKey) *Handle {
	version, size, err := s.readVersion(key)
	encryptionKey := s.config.DataKey.DeriveSnapshotKey(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.verified[parsedKey]
	if found == nil || err != nil || version != found.fileVersion {
		return nil // found can be newer than version, so only load replaces it.
	}
	found.referenceCount++
	return &Handle{
		entry: found, Key: key, Path: s.formatPath(key), WorkingSetPath: s.formatWorkingSetPath(key), EncryptionKey: encryptionKey,
		store: s, binaryKey: parsedKey, size: size,
	}
}

// Acquire returns the snapshot, after verifying it if needed.
func (s *Store) Acquire(ctx context.Context, key string) (*Handle, error) {
	parsedKey, err := parseKey(key)
	if err != nil {
		return nil, err
	}
	for {
		if handle := s.tryAcquire(key, parsedKey); handle != nil {
			return handle, nil
		}
		select {
		case result := <-s.loads.DoChan(key, func() (any, error) { return nil, s.load(key, parsedKey) }):
			if result.Err != nil {
				return nil, result.Err
			}
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

// openEntry verifies the file of key, and deletes it if it is corrupt.
func (s *Store) openEntry(key string) (*entry, error) {
	version, _, err := s.readVersion(key)
	loaded := &entry{fileVersion: version}
	if err == nil {
		loaded.Snapshot, err = s.config.Verifier.OpenSnapshot(s.formatPath(key), s.config.DataKey.DeriveSnapshotKey(key))
	}
	switch {
	case errors.Is(err, driver.ErrCorruptSnapshot):
		return nil, errors.Join(ErrNotFound, s.removeCorrupt(key, version, err))
	case errors.Is(err, os.ErrNotExist):
		return nil, ErrNotFound
	case err != nil:
		return nil, fmt.Errorf("open snapshot %s: %w", key, err)
	}
	return loaded, nil
}

// load runs once at a time for each key. It keeps a current entry, which has the history of the snapshot's restores.
func (s *Store) load(key string, parsedKey binaryKey) error {
	if handle := s.tryAcquire(key, parsedKey); handle != nil { // Another load has ended since the caller's attempt.
		handle.Release()
		return nil
	}
	s.mutex.Lock()
	s.forgetLocked(parsedKey)
	s.mutex.Unlock()
	loaded, err := s.openEntry(key)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.verified[parsedKey] = loaded
	return nil
}

// Size returns the size of the stored file in bytes.
func (h *Handle) Size() int64 { return h.size }

// Touch restarts the snapshot's age for Collect.
func (h *Handle) Touch() {
	h.store.mutex.Lock()
	defer h.store.mutex.Unlock()
	h.touchedUnixNanos = time.Now().UnixNano()
}

// RemoveCorrupt deletes the snapshot's file, unless another has replaced it.
func (h *Handle) RemoveCorrupt(cause error) error {
	return h.store.removeCorrupt(h.Key, h.fileVersion, cause)
}

func (s *Store) removeCorrupt(key string, corruptVersion uint64, cause error) error {
	slog.Warn("deleting a corrupt snapshot", "snapshot", key, "error", cause)
	return s.removeIf(key, func(*entry) bool {
		version, _, err := s.readVersion(key)
		return err != nil || version == corruptVersion
	})
}

// Release ends one reference.
func (h *Handle) Release() {
	s := h.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	h.referenceCount--
	if h.referenceCount == 0 && s.verified[h.binaryKey] != h.entry {
		go h.close()
	}
}

// close can delete many files, so callers that hold the mutex start it on a goroutine.
func (e *entry) close() { e.Snapshot.Close() }

func (s *Store) forgetLocked(key binaryKey) {
	found := s.verified[key]
	if found == nil {
		return
	}
	delete(s.verified, key)
	if found.referenceCount == 0 {
		go found.close()
	}
}
