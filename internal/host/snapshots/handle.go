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

	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/util/fileversion"
)

// maxUnusedDecryptedCount bounds descriptors when snapshots are small.
const maxUnusedDecryptedCount = 1024

// Handle is one reference to a verified snapshot.
type Handle struct {
	*entry
	Key string
	// Path names the file with the plain snapshot.
	Path string
	// Secrets holds the values of the app's secrets, for the redaction of its output.
	Secrets []string

	store     *Store
	binaryKey binaryKey
	size      int64
}

// entry is all that the store keeps of a snapshot without a handle.
type entry struct {
	Snapshot driver.Snapshot
	// HasLastRestoreFailed is maintained by the users of the handles.
	HasLastRestoreFailed atomic.Bool

	// Guarded by Store.mutex.
	referenceCount   int32
	touchedUnixNanos int64

	fileVersion uint64
	decrypted   *decryptedCopy // nil unless the file is sealed
}

type decryptedCopy struct {
	file          *os.File
	secrets       []string
	size          int64
	unusedElement *list.Element // guarded by Store.mutex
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	found := s.verified[parsedKey]
	if found == nil || err != nil || version != found.fileVersion {
		s.forgetLocked(parsedKey)
		return nil
	}
	s.removeFromUnusedLocked(found.decrypted)
	found.referenceCount++
	handle := &Handle{entry: found, Key: key, Path: s.formatPath(key), store: s, binaryKey: parsedKey, size: size}
	if found.decrypted != nil {
		handle.Path, handle.Secrets = found.decrypted.file.Name(), found.decrypted.secrets
	}
	return handle
}

// Acquire returns the snapshot, after decrypting and verifying it if needed.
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
	version, size, err := s.readVersion(key)
	loaded := &entry{fileVersion: version}
	if err == nil {
		loaded.Snapshot, loaded.decrypted, err = s.verifyFile(key, size)
	}
	switch {
	case errors.Is(err, driver.ErrCorruptSnapshot) || errors.Is(err, seal.ErrCorruptFile):
		return nil, errors.Join(ErrNotFound, s.removeCorrupt(key, version, err))
	case errors.Is(err, os.ErrNotExist):
		return nil, ErrNotFound
	case err != nil:
		return nil, fmt.Errorf("open snapshot %s: %w", key, err)
	}
	return loaded, nil
}

func (s *Store) load(key string, parsedKey binaryKey) error {
	loaded, err := s.openEntry(key)
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.forgetLocked(parsedKey)
	s.verified[parsedKey] = loaded
	// No trim follows, or a snapshot above the bound could never be acquired.
	s.addToUnusedLocked(parsedKey, loaded.decrypted)
	return nil
}

func (s *Store) verifyFile(key string, size int64) (snapshot driver.Snapshot, decrypted *decryptedCopy, err error) {
	path := s.formatPath(key)
	stored, err := os.Open(path)
	if err != nil {
		return nil, nil, err
	}
	defer stored.Close()
	if seal.IsSealedFile(stored) {
		decrypted = &decryptedCopy{size: size}
		if decrypted.file, err = createMemoryFile(); err != nil {
			return nil, nil, err
		}
		path = decrypted.file.Name()
		if err = s.config.DataKey.OpenFile(decrypted.file, stored, key); err == nil {
			decrypted.secrets, err = removeSecrets(decrypted.file)
		}
	}
	if err == nil {
		snapshot, err = s.config.Verifier.OpenSnapshot(path)
	}
	if err != nil && decrypted != nil {
		decrypted.file.Close()
	}
	return snapshot, decrypted, err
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
	if s.verified[h.binaryKey] != h.entry {
		go h.close()
		return
	}
	s.addToUnusedLocked(h.binaryKey, h.decrypted)
	if shouldEvictFirst && h.decrypted != nil {
		s.unusedDecrypted.MoveToFront(h.decrypted.unusedElement)
	}
	s.trimLocked(s.config.MaxDecryptedBytes)
}

// close can free hundreds of megabytes, so callers that hold the mutex start it on a goroutine.
func (e *entry) close() {
	e.Snapshot.Close()
	if e.decrypted != nil {
		e.decrypted.file.Close()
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
		s.forgetLocked(s.unusedDecrypted.Front().Value.(binaryKey))
	}
}

func (s *Store) forgetLocked(key binaryKey) {
	found := s.verified[key]
	if found == nil {
		return
	}
	delete(s.verified, key)
	s.removeFromUnusedLocked(found.decrypted)
	if found.referenceCount == 0 {
		go found.close()
	}
}

func (s *Store) addToUnusedLocked(key binaryKey, decrypted *decryptedCopy) {
	if decrypted != nil {
		decrypted.unusedElement = s.unusedDecrypted.PushBack(key)
		s.unusedDecryptedBytes += decrypted.size
	}
}

func (s *Store) removeFromUnusedLocked(decrypted *decryptedCopy) {
	if decrypted != nil && decrypted.unusedElement != nil {
		s.unusedDecrypted.Remove(decrypted.unusedElement)
		s.unusedDecryptedBytes -= decrypted.size
		decrypted.unusedElement = nil
	}
}
