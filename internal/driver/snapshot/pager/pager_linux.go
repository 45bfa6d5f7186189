// Package pager presents the logical file of a stored image as a plain file that
// restored processes map.
//
// The file is served with FUSE. The pager pushes the image's working set into its page
// cache while the restore maps memory, and decodes any other page when it is accessed. The
// instances of one image share the file, and its pages are freed after the last of
// them. On a machine without FUSE, the whole image is decoded into a memory file.
//
// A page that cannot be read kills the instances before their access fails.
package pager

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

var errClosed = errors.New("the pager is closed")

// Config configures a Pager.
type Config struct {
	// IsPrivileged is false if FUSE must be mounted in a user namespace.
	IsPrivileged bool
	// WatchedPID is a process whose exit kills every user of the pager. The pager then fails all
	// reads, even if this process is stopped, so that no killed thread waits for it.
	WatchedPID int
	// OnFailure, if set, is called when the FUSE connection has ended, for example by an operator's abort.
	// The pager is then unusable.
	OnFailure func()
	// DisablesFUSE selects what a machine without /dev/fuse does. It is for tests.
	DisablesFUSE bool
	Logger       *slog.Logger
}

// Source names a stored image.
type Source struct {
	Path string
	Key  pagefile.Key
	ID   pagefile.ID
	// WorkingSetPath, if set, is where the pager keeps the working set that it learns from wakes.
	WorkingSetPath string
	Prefetch       PrefetchPolicy
}

// Pager is safe for concurrent use.
type Pager struct {
	filesystem *filesystem // nil without FUSE
	logger     *slog.Logger
	// learningMutex lets one session at a time write its working set.
	learningMutex sync.Mutex
	learners      sync.WaitGroup

	// closeMutex is held for reading while a session is created.
	closeMutex sync.RWMutex
	isClosed   bool

	mutex    sync.Mutex
	sessions map[Source]*session // those that have users and have not failed
}

// Start returns a pager, which works without FUSE if it cannot mount it.
func Start(config Config) *Pager {
	p := &Pager{logger: cmp.Or(config.Logger, slog.Default()), sessions: map[Source]*session{}}
	if config.DisablesFUSE {
		return p
	}
	var err error
	if p.filesystem, err = startFilesystem(config, p.logger); err != nil {
		p.logger.Warn("FUSE is unavailable, so each wake decodes its whole snapshot; give the host access to /dev/fuse", "error", err)
	}
	return p
}

// HasFUSE reports whether pages are loaded on demand.
func (p *Pager) HasFUSE() bool { return p.filesystem != nil }

// Close follows the death of all processes that map a Memory. It waits for the working sets that are being saved.
func (p *Pager) Close() {
	p.closeMutex.Lock()
	defer p.closeMutex.Unlock()
	if p.filesystem != nil && !p.isClosed {
		p.filesystem.close()
	}
	p.isClosed = true
	p.learners.Wait()
}

// Memory is one instance's reference to the plain file of an image.
type Memory struct {
	session *session
	kill    func()
}

// Open starts to load the working set of source, unless an instance of it is running.
// If a page cannot be read, the pager calls kill, which must send SIGKILL to all processes that
// map the memory.
func (p *Pager) Open(source Source, kill func()) (*Memory, error) {
	p.closeMutex.RLock()
	defer p.closeMutex.RUnlock()
	if p.isClosed {
		return nil, errClosed
	}
	p.mutex.Lock()
	s := p.sessions[source]
	if s == nil {
		s = newSession(p, source)
		p.sessions[source] = s
	}
	memory := &Memory{s, kill}
	s.users[memory] = struct{}{}
	p.mutex.Unlock()
	if err := s.startOnce(); err != nil {
		memory.Close()
		return nil, err
	}
	return memory, nil
}

// WaitForStartup returns when the pages of the tier pagefile.Startup are loaded, and the image's files are open.
// A later lack of descriptors would kill a restore that has already taken a suspended instance's connections.
func (m *Memory) WaitForStartup() error {
	<-m.session.startupLoaded
	_, err := m.session.waitForReader()
	return cmp.Or(m.Err(), err)
}

// Descriptor returns the read-only plain file, which is valid until Close. The pager's own process
// must not map it: a fault can hold the process's mmap lock, which the pager needs to reply.
func (m *Memory) Descriptor() int { return m.session.file }

// GateDescriptor returns an eventfd, valid until Close. A read of it blocks until the
// working set is loaded. Before that, only Startup pages should be accessed.
func (m *Memory) GateDescriptor() int { return m.session.gate }

// WrittenGateDescriptor is GateDescriptor for the tier pagefile.Written, which is loaded earlier.
func (m *Memory) WrittenGateDescriptor() int { return m.session.writtenGate }

// Err returns why the pager has called kill, or nil. It wraps pagefile.ErrCorrupt if the image is damaged.
func (m *Memory) Err() error {
	m.session.mutex.Lock()
	defer m.session.mutex.Unlock()
	return m.session.err
}

// Statistics describes the work for all current instances of an image.
type Statistics struct {
	// LoadTime is the time from Open until the working set was loaded.
	LoadTime time.Duration
	// DiskTime is the part of LoadTime spent waiting for reads, plus the time of reading missed pages.
	DiskTime time.Duration
	// MissCount counts the pages that an app had to wait for.
	MissCount int
	// LoadedBytes is the plaintext that entered the page cache.
	LoadedBytes int64
}

// ReadStatistics may also be called after Close.
func (m *Memory) ReadStatistics() Statistics {
	m.session.mutex.Lock()
	defer m.session.mutex.Unlock()
	return m.session.statistics
}

// GetPreloadedPages returns the pages that were loaded in advance.
func (m *Memory) GetPreloadedPages() pagefile.PageSet {
	m.session.mutex.Lock()
	defer m.session.mutex.Unlock()
	return slices.Clone(m.session.preloaded)
}

// GetMissedPages returns the pages for which the wake had to wait.
func (m *Memory) GetMissedPages() pagefile.PageSet {
	m.session.mutex.Lock()
	defer m.session.mutex.Unlock()
	return slices.Clone(m.session.missedPages)
}

// ForgetUnusedPrefetches keeps the pages that the wake prefetched out of the learned working set, unless they are in used.
func (m *Memory) ForgetUnusedPrefetches(used pagefile.PageSet) {
	m.session.mutex.Lock()
	defer m.session.mutex.Unlock()
	m.session.prefetchedPages.Intersect(used)
}

// EndWake reports that the app has started its first response. The pages that it
// needs from now on do not enter the working set. Without a call, the wake ends after maxWakeDuration.
func (m *Memory) EndWake() { m.session.endWake() }

// Close follows the death of the instance's processes. It may block while the pages are freed.
func (m *Memory) Close() {
	s, p := m.session, m.session.pager
	p.mutex.Lock()
	_, wasOpen := s.users[m]
	delete(s.users, m)
	isLast := wasOpen && len(s.users) == 0
	if isLast {
		p.forgetSessionLocked(s)
	}
	p.mutex.Unlock()
	if isLast {
		s.close()
	}
}

func (p *Pager) forgetSessionLocked(s *session) {
	if p.sessions[s.source] == s {
		delete(p.sessions, s.source)
	}
}
