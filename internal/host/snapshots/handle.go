package snapshots

import (
	"container/list"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/seal"
)

// maxUnusedDecryptedCount bounds descriptors when snapshots are small.
const maxUnusedDecryptedCount = 1024

// Handle is a counted reference to a verified snapshot.
type Handle struct {
	Key      string
	Snapshot driver.Snapshot
	// Secrets holds the values of the app's secrets, for the redaction of its output.
	Secrets []string
	// HasLastRestoreFailed is maintained by the handle's users.
	HasLastRestoreFailed atomic.Bool

	store     *Store
	version   fileVersion
	decrypted *os.File // nil unless the file is sealed

	// Guarded by store.mutex.
	referenceCount int
	touched        time.Time
	unusedElement  *list.Element
}

// fileVersion changes whenever a file is written or replaced, so one stat call
// shows whether an earlier verification still holds.
type fileVersion struct {
	inode      uint64
	size       int64
	changeTime unix.Timespec
}

func (s *Store) readVersion(key string) (fileVersion, error) {
	var status unix.Stat_t
	err := unix.Stat(s.formatPath(key), &status)
	return fileVersion{status.Ino, status.Size, status.Ctim}, err
}

// tryAcquire returns the snapshot if it is verified and unchanged since, or nil.
// It is on the wake path and makes one system call.
func (s *Store) tryAcquire(key string) *Handle {
	version, err := s.readVersion(key)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	handle := s.verified[key]
	if handle == nil || err != nil || version != handle.version {
		s.forgetLocked(key)
		return nil
	}
	s.removeFromUnusedLocked(handle)
	handle.referenceCount++
	return handle
}

// Acquire returns the snapshot, after decrypting and verifying it if needed.
func (s *Store) Acquire(ctx context.Context, key string) (*Handle, error) {
	if err := validateKey(key); err != nil {
		return nil, err
	}
	for {
		if handle := s.tryAcquire(key); handle != nil {
			return handle, nil
		}
		select {
		case result := <-s.loads.DoChan(key, func() (any, error) { return nil, s.load(key) }):
			if result.Err != nil {
				return nil, result.Err
			}
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (s *Store) load(key string) error {
	version, err := s.readVersion(key)
	handle := &Handle{store: s, Key: key, version: version}
	if err == nil {
		err = handle.verify()
	}
	switch {
	case errors.Is(err, driver.ErrCorruptSnapshot) || errors.Is(err, seal.ErrCorruptFile):
		return errors.Join(ErrNotFound, handle.RemoveCorrupt(err))
	case errors.Is(err, os.ErrNotExist):
		return ErrNotFound
	case err != nil:
		return fmt.Errorf("open snapshot %s: %w", key, err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.forgetLocked(key)
	s.verified[key] = handle
	// No trim follows, or a snapshot above the bound could never be acquired.
	s.addToUnusedLocked(handle)
	return nil
}

func (h *Handle) verify() (err error) {
	path := h.store.formatPath(h.Key)
	stored, err := os.Open(path)
	if err != nil {
		return err
	}
	defer stored.Close()
	if seal.IsSealedFile(stored) {
		if h.decrypted, err = createMemoryFile(); err != nil {
			return err
		}
		path = h.decrypted.Name()
		if err = h.store.config.DataKey.OpenFile(h.decrypted, stored, h.Key); err == nil {
			h.Secrets, err = removeSecrets(h.decrypted)
		}
	}
	if err == nil {
		h.Snapshot, err = h.store.config.Verifier.OpenSnapshot(path)
	}
	if err != nil && h.decrypted != nil {
		h.decrypted.Close()
	}
	return err
}

// Size returns the size of the stored file in bytes.
func (h *Handle) Size() int64 { return h.version.size }

// Touch restarts the snapshot's age for Collect.
func (h *Handle) Touch() {
	h.store.mutex.Lock()
	defer h.store.mutex.Unlock()
	h.touched = time.Now()
}

// RemoveCorrupt deletes the snapshot's file, unless another has replaced it.
func (h *Handle) RemoveCorrupt(cause error) error {
	slog.Warn("deleting a corrupt snapshot", "snapshot", h.Key, "error", cause)
	return h.store.removeIf(h.Key, func(*Handle) bool {
		version, err := h.store.readVersion(h.Key)
		return err != nil || version == h.version
	})
}

// Release ends one reference.
func (h *Handle) Release() { h.release(false) }

// ReleaseForEviction is Release for a snapshot that is unlikely to be restored
// here. Its decrypted copy is the next to be evicted.
func (h *Handle) ReleaseForEviction() { h.release(true) }

func (h *Handle) release(shouldEvictFirst bool) {
	s := h.store
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if h.referenceCount--; h.referenceCount > 0 {
		return
	}
	if s.verified[h.Key] != h {
		go h.close()
		return
	}
	s.addToUnusedLocked(h)
	if shouldEvictFirst && h.unusedElement != nil {
		s.unusedDecrypted.MoveToFront(h.unusedElement)
	}
	s.trimLocked(s.config.MaxDecryptedBytes)
}

// close can free hundreds of megabytes, so callers that hold the mutex start it on a goroutine.
func (h *Handle) close() {
	h.Snapshot.Close()
	if h.decrypted != nil {
		h.decrypted.Close()
	}
}

// ShrinkDecrypted frees half of the decrypted snapshots that no instance uses.
func (s *Store) ShrinkDecrypted() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.trimLocked(s.unusedDecryptedBytes / 2)
}

func (s *Store) trimLocked(maxBytes int64) {
	for s.unusedDecryptedBytes > maxBytes || s.unusedDecrypted.Len() > maxUnusedDecryptedCount {
		s.forgetLocked(s.unusedDecrypted.Front().Value.(*Handle).Key)
	}
}

func (s *Store) forgetLocked(key string) {
	handle := s.verified[key]
	if handle == nil {
		return
	}
	delete(s.verified, key)
	s.removeFromUnusedLocked(handle)
	if handle.referenceCount == 0 {
		go handle.close()
	}
}

func (s *Store) addToUnusedLocked(handle *Handle) {
	if handle.decrypted != nil {
		handle.unusedElement = s.unusedDecrypted.PushBack(handle)
		s.unusedDecryptedBytes += handle.Size()
	}
}

func (s *Store) removeFromUnusedLocked(handle *Handle) {
	if handle.unusedElement != nil {
		s.unusedDecrypted.Remove(handle.unusedElement)
		s.unusedDecryptedBytes -= handle.Size()
		handle.unusedElement = nil
	}
}
