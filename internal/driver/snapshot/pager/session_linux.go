package pager

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/lab"
)

// session serves one image, from the start of its first instance until the end of its last.
type session struct {
	pager  *Pager
	source Source
	users  map[*Memory]struct{} // guarded by Pager.mutex

	// startOnce sets the next four fields, and starts loadImage.
	startOnce               func() error
	nodeID                  uint64 // zero without FUSE
	file, writtenGate, gate int

	startTime time.Time
	// The three channels are closed in this order, also after a failure.
	fileOpened, startupLoaded, loaded chan struct{}
	// openReader returns the image, whose bases may not be open yet. A wake with a learned working set needs it only for misses.
	openReader func() (*pagefile.Reader, error)

	// closeMutex is held for reading while a request uses the reader or file.
	closeMutex sync.RWMutex
	closed     chan struct{}

	mutex       sync.Mutex
	err         error
	statistics  Statistics
	preloaded   pagefile.PageSet
	generation  uint32 // of the learned working set; zero for the image's own
	needsRepair bool   // the learned working set has an intact index, but did not load
	// missedPages were read on demand during the wake, and prefetchedPages because a neighbor was.
	missedPages, prefetchedPages pagefile.PageSet
	hasWakeEnded                 bool
	prefetcher                   prefetcher
}

func newSession(p *Pager, source Source) *session {
	s := &session{
		pager: p, source: source, users: map[*Memory]struct{}{}, file: -1, writtenGate: -1, gate: -1, startTime: time.Now(),
		fileOpened: make(chan struct{}), startupLoaded: make(chan struct{}), loaded: make(chan struct{}), closed: make(chan struct{}),
	}
	s.prefetcher.policy = source.Prefetch
	s.startOnce = sync.OnceValue(s.start)
	s.openReader = sync.OnceValues(func() (*pagefile.Reader, error) { return pagefile.StartOpen(source.Path, source.Key, source.ID) })
	return s
}

func (s *session) start() error {
	go s.loadImage()
	defer close(s.fileOpened)
	err := s.openDescriptors()
	if err != nil {
		err = fmt.Errorf("create the file for the memory of %s: %w", s.source.Path, err)
		s.fail(err)
	}
	return err
}

func (s *session) openDescriptors() (err error) {
	for _, gate := range []*int{&s.writtenGate, &s.gate} {
		if *gate, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_SEMAPHORE); err != nil {
			return err
		}
	}
	f := s.pager.filesystem
	if f == nil {
		s.file, err = unix.MemfdCreate("cirrus-image", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
		return err
	}
	s.nodeID = f.lastNodeID.Add(1)
	f.sessions.Store(s.nodeID, s)
	s.file, err = f.openNode(s.nodeID)
	return err
}

// countWorkers returns the goroutines that load one image. They exceed a small machine's
// cores, so that one decodes while another waits for the disk.
func countWorkers() int { if lab.Has("w12") { return 12 }; if lab.Has("w4") { return 4 }; return min(runtime.NumCPU()+2, 8) }

func (s *session) loadImage() {
	defer close(s.loaded)
	endStartup := sync.OnceFunc(func() { close(s.startupLoaded) })
	defer endStartup()
	var err error
	if s.pager.filesystem == nil {
		err = s.decodeWholeImage()
	} else {
		err = s.loadWorkingSet(endStartup)
	}
	s.mutex.Lock()
	s.statistics.LoadTime = time.Since(s.startTime)
	s.mutex.Unlock()
	if err == nil {
		err = cmp.Or(openGate(s.gate), openGate(s.writtenGate))
	}
	if err != nil {
		s.fail(err)
	}
}

// openGate may be called a few times. Each process of each instance takes one unit of the semaphore.
func openGate(gate int) error {
	_, err := unix.Write(gate, binary.NativeEndian.AppendUint64(nil, 1<<60))
	return err
}

func (s *session) decodeWholeImage() error {
	reader, err := s.waitForReader()
	<-s.fileOpened
	if err != nil {
		return err
	}
	if err := unix.Ftruncate(s.file, int64(reader.Size())); err != nil {
		return fmt.Errorf("resize the memory file to %d bytes: %w", reader.Size(), err)
	}
	diskTime, err := reader.LoadAll(countWorkers(), func(offset int64, content []byte) error {
		for len(content) > 0 {
			size, err := unix.Pwrite(s.file, content, offset)
			if err != nil {
				return fmt.Errorf("write the memory file at offset %d: %w", offset, err)
			}
			content, offset = content[size:], offset+int64(size)
		}
		return nil
	})
	if err != nil {
		return err
	}
	s.recordLoad(reader, diskTime)
	_, err = unix.FcntlInt(uintptr(s.file), unix.F_ADD_SEALS, unix.F_SEAL_WRITE|unix.F_SEAL_SHRINK|unix.F_SEAL_GROW)
	return err
}

// loadWorkingSet prefers the learned working set to the one in the image.
func (s *session) loadWorkingSet(endStartup func()) error {
	if s.source.WorkingSetPath != "" {
		go func() { _, _ = s.openReader() }() // The result is read below.
	}
	isLoaded := s.loadLearnedSet(endStartup)
	reader, err := s.openReader()
	if lab.Has("serialopen") {
		reader.WaitForBases()
	} // LAB
	if err != nil || isLoaded {
		return err
	}
	return cmp.Or(s.pushTiers(reader, endStartup), reader.WaitForBases())
}

func (s *session) waitForReader() (*pagefile.Reader, error) {
	reader, err := s.openReader()
	if err == nil {
		err = reader.WaitForBases()
	}
	return reader, err
}

// pushTiers inserts the working set of reader into the page cache.
func (s *session) pushTiers(reader *pagefile.Reader, endStartup func()) error {
	indexTime := time.Since(s.startTime)
	storePages := func(offset int64, content []byte) error {
		<-s.fileOpened
		return s.pager.filesystem.storePages(s.nodeID, offset, content)
	}
	diskTime, err := reader.LoadWorkingSet(countWorkers(), storePages, func(tier pagefile.Tier) {
		if tier == pagefile.Startup {
			endStartup()
		} else if !lab.Has("nooverlap") {
			_ = openGate(s.writtenGate) // loadImage repeats it
		}
	})
	<-s.fileOpened
	s.recordLoad(reader, indexTime+diskTime)
	return err
}

func (s *session) recordLoad(reader *pagefile.Reader, diskTime time.Duration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, tier := range []pagefile.Tier{pagefile.Startup, pagefile.Written, pagefile.Hot} {
		for _, page := range reader.ListPages(tier) {
			s.preloaded.Add(page)
		}
	}
	s.statistics.DiskTime += diskTime
	s.statistics.LoadedBytes += int64(s.preloaded.Len()) * pagefile.PageSize
	if s.pager.filesystem == nil {
		s.statistics.LoadedBytes = int64(reader.Size())
	}
}

// runWhileOpen calls use unless the session is closed, and keeps it open meanwhile.
func (s *session) runWhileOpen(use func(*pagefile.Reader) error) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	select {
	case <-s.closed:
		return errClosed
	default:
	}
	reader, err := s.waitForReader()
	if err != nil {
		return err
	}
	return use(reader)
}

// fail kills the session's instances. Later instances get a new session.
func (s *session) fail(err error) {
	s.mutex.Lock()
	s.err = cmp.Or(s.err, err)
	s.mutex.Unlock()
	s.pager.mutex.Lock()
	defer s.pager.mutex.Unlock()
	s.pager.forgetSessionLocked(s)
	for user := range s.users {
		user.kill()
	}
}

func (s *session) close() {
	<-s.loaded
	s.closeMutex.Lock()
	close(s.closed)
	s.closeMutex.Unlock()
	if s.nodeID != 0 {
		s.pager.filesystem.removeNode(s.nodeID)
	}
	unix.Close(s.file)
	unix.Close(s.writtenGate)
	unix.Close(s.gate)
	reader, err := s.openReader()
	switch {
	case err != nil:
	case s.shouldLearn():
		s.pager.learners.Go(func() {
			defer reader.Close()
			s.saveLearnedSet(reader)
		})
	default:
		reader.Close()
	}
}
