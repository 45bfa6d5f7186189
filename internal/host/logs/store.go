// Package logs keeps the recent output of each service in two bounded files.
// Writers never wait for the disk, and a service with no unwritten output and
// no follower costs no memory and no descriptor.
package logs

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/reservedfile"
)

const (
	// maxFileSize bounds each of a service's two files. After a rotation, they together have at least that size.
	maxFileSize = 1 << 20
	// maxBufferSize bounds a service's unwritten output and the backlog of each follower.
	maxBufferSize = 512 << 10
	flushDelay    = 100 * time.Millisecond
	// noticeRetryDelay separates the attempts to write the notices of dropped output.
	noticeRetryDelay = 5 * time.Second

	formatDirectory = "v1"
	currentSuffix   = ".log"
	previousSuffix  = ".old"
	// continuationLine starts each file of a service but its first. It is no entry, so every release skips it.
	continuationLine = "continued\n"
)

// Store holds the logs of one host. It is safe for concurrent use.
type Store struct {
	directory string
	warnings  rate.Sometimes
	// isBuffered means that no timer calls Flush after an entry.
	isBuffered bool

	// flushMutex makes Flush wait for the output that an earlier call has taken.
	flushMutex sync.Mutex
	// noticeRetryTimer repeats Flush while gaps has entries. flushMutex guards it.
	noticeRetryTimer *time.Timer
	// fileMutex is held while files are read or changed, and is taken before mutex.
	fileMutex sync.Mutex
	// gaps has the services whose files do not yet report a failed write. fileMutex guards it.
	gaps map[naming.ServiceIdentity]gap
	// gapFile keeps gaps across a restart. fileMutex guards it.
	gapFile *reservedfile.File

	mutex            sync.Mutex
	unwritten        map[naming.ServiceIdentity]*buffer
	followers        map[naming.ServiceIdentity][]*Follower
	deleteTimes      map[naming.ServiceIdentity]time.Time
	isFlushScheduled bool
}

// Open returns the store under directory, which it creates if needed.
func Open(directory string) (*Store, error) {
	if err := os.MkdirAll(filepath.Join(directory, formatDirectory), 0o700); err != nil {
		return nil, fmt.Errorf("open log store: %w", err)
	}
	return newStore(directory, false), nil
}

func newStore(directory string, isBuffered bool) *Store {
	store := &Store{
		directory:   filepath.Join(directory, formatDirectory),
		isBuffered:  isBuffered,
		warnings:    rate.Sometimes{Interval: time.Minute},
		gaps:        map[naming.ServiceIdentity]gap{},
		unwritten:   map[naming.ServiceIdentity]*buffer{},
		deleteTimes: map[naming.ServiceIdentity]time.Time{},
		followers:   map[naming.ServiceIdentity][]*Follower{},
	}
	if err := store.loadGaps(directory); err != nil {
		slog.Warn("the previous process's counts of dropped lines are lost", "error", err)
	}
	return store
}

func (s *Store) formatPath(service naming.ServiceIdentity, suffix string) string {
	return filepath.Join(s.directory, filepath.Base(string(service))+suffix)
}

// appendEncoded adds one encoded entry to the log of a service.
func (s *Store) appendEncoded(service naming.ServiceIdentity, encoded []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.unwritten[service] == nil {
		s.unwritten[service] = &buffer{}
	}
	s.unwritten[service].add(encoded)
	for _, follower := range s.followers[service] {
		follower.backlog.add(encoded)
		select {
		case follower.changed <- struct{}{}:
		default:
		}
	}
	if !s.isFlushScheduled && !s.isBuffered {
		s.isFlushScheduled = true
		time.AfterFunc(flushDelay, s.Flush)
	}
}

// Flush writes all buffered output to its files. Output that the disk refuses is replaced by an entry that counts it.
func (s *Store) Flush() {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	defer s.saveGaps()
	s.mutex.Lock()
	s.isFlushScheduled = false
	services := slices.Collect(maps.Keys(s.unwritten))
	s.mutex.Unlock()
	var lastError error
	for _, service := range services {
		if err := s.flushService(service); err != nil {
			lastError = err
		}
	}
	if lastError != nil {
		s.warnings.Do(func() { slog.Warn("dropped service output that could not be written", "error", lastError) })
		s.scheduleNoticeRetry()
		return
	}
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	for service, pending := range s.gaps {
		if s.appendToFileLocked(service, pending.encodeNotice()) != nil {
			s.scheduleNoticeRetry()
			return
		}
		delete(s.gaps, service)
	}
}

func (s *Store) scheduleNoticeRetry() {
	if s.noticeRetryTimer != nil {
		s.noticeRetryTimer.Stop()
	}
	s.noticeRetryTimer = time.AfterFunc(noticeRetryDelay, s.Flush)
}

func (s *Store) flushService(service naming.ServiceIdentity) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	s.mutex.Lock()
	unwritten := s.unwritten[service]
	delete(s.unwritten, service)
	s.mutex.Unlock()
	if unwritten == nil || s.IsDeleted(service) {
		return nil
	}
	output, pending := *unwritten, s.gaps[service]
	if err := s.appendToFileLocked(service, slices.Concat(pending.encodeNotice(), unwritten.take())); err != nil {
		s.gaps[service] = pending.addOutput(output)
		return err
	}
	delete(s.gaps, service)
	return nil
}

func (s *Store) appendToFileLocked(service naming.ServiceIdentity, data []byte) error {
	path := s.formatPath(service, currentSuffix)
	var size int64
	if info, err := os.Stat(path); err == nil {
		size = info.Size()
	}
	if size > 0 && size+int64(len(data)) >= maxFileSize {
		if err := os.Rename(path, s.formatPath(service, previousSuffix)); err != nil {
			return err
		}
		size = 0
	}
	if size == 0 {
		if _, err := os.Stat(s.formatPath(service, previousSuffix)); err == nil {
			data = slices.Concat([]byte(continuationLine), data)
		}
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	if size > 0 && !endsWithLineFeed(file, size) { // A crash has torn the last line.
		data = slices.Concat([]byte{'\n'}, data)
	}
	if _, err = file.Write(data); err != nil {
		err = errors.Join(err, file.Truncate(size)) // A partial line would merge with the next one.
	}
	return errors.Join(err, file.Close())
}

func endsWithLineFeed(file *os.File, size int64) bool {
	var last [1]byte
	_, err := file.ReadAt(last[:], size-1)
	return err == nil && last[0] == '\n'
}

// Read returns the stored entries of a service, oldest first, and a follower
// that receives exactly the later ones. The caller closes the follower.
func (s *Store) Read(service naming.ServiceIdentity) ([]Entry, *Follower, error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	var entries []Entry
	for _, suffix := range []string{previousSuffix, currentSuffix} {
		data, err := os.ReadFile(s.formatPath(service, suffix))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, fmt.Errorf("read log of service %q: %w", service, err)
		}
		isOldest := len(entries) == 0
		if entries = appendDecoded(entries, data); isOldest && len(entries) > 0 {
			entries[0].FollowsDiscarded = bytes.HasPrefix(data, []byte(continuationLine))
		}
	}
	entries = appendDecoded(entries, s.gaps[service].encodeNotice())
	follower := &Follower{store: s, service: service, changed: make(chan struct{}, 1)}
	var unwritten []byte
	s.mutex.Lock()
	if pending := s.unwritten[service]; pending != nil {
		unwritten = pending.data // Writers only append, so these bytes do not change.
	}
	s.followers[service] = append(s.followers[service], follower)
	s.mutex.Unlock()
	return appendDecoded(entries, unwritten), follower, nil
}
