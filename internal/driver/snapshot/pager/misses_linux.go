package pager

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/lab"
)

// Prefetching follows the ski-rental rule: a region of the image is loaded once its misses
// have cost about as much as loading it would.
const (
	regionPageCount = 32 // the kernel's largest read request
	// readaheadMissCount misses start the disk read of a region.
	readaheadMissCount = 2
	// prefetchMissCount misses load a region into the page cache. During the wake the
	// threshold is wakePrefetchMissCount, because every later wake loads those pages too.
	prefetchMissCount, wakePrefetchMissCount = 2, 8

	// killTimeout bounds the wait for killed instances, which cannot exit if a thread waits unkillably for the reply.
	killTimeout = 2 * time.Second
	// maxWakeDuration ends a wake for which Memory.EndWake is not called.
	maxWakeDuration = time.Second
)

// missTracker is guarded by session.mutex.
type missTracker struct {
	regions map[uint32]regionState
	// wakePages were read on demand or prefetched during the wake.
	wakePages    pagefile.PageSet
	hasWakeEnded bool
	seen, late   int
}

type regionState struct {
	missCount    uint8
	isPrefetched bool
}

// serveRead answers a read request of the kernel. An app could handle the SIGBUS or EFAULT of
// a failed read and continue, so the error is returned only after the instances were killed.
func (s *session) serveRead(buffer []byte, offset int64) error {
	err := s.readPages(buffer, offset)
	if err != nil {
		s.fail(err)
		select {
		case <-s.closed:
		case <-time.After(killTimeout):
		}
	}
	return err
}

func (s *session) readPages(buffer []byte, offset int64) error {
	s.closeMutex.RLock()
	defer s.closeMutex.RUnlock()
	select {
	case <-s.closed:
		return errClosed
	default:
	}
	startTime := time.Now()
	reader, err := s.openReader()
	if err == nil {
		_, err = reader.ReadAt(buffer, offset)
	}
	if err != nil {
		return err
	}
	if uint64(offset) >= reader.Size() {
		return nil
	}
	firstPage := uint32(offset / pagefile.PageSize)
	regionStart := firstPage &^ (regionPageCount - 1)
	needsReadahead, needsPrefetch := s.recordRead(firstPage, uint32(len(buffer)/pagefile.PageSize), time.Since(startTime))
	if needsReadahead {
		reader.StartReadahead(regionStart, regionPageCount)
	}
	if g := lab.Get("g", 0); g > 0 {
		s.mutex.Lock()
		var starts []uint32
		if s.hasWakeEnded && s.statistics.MissCount != s.seen {
			s.seen = s.statistics.MissCount
			s.late++
			if s.late >= g {
				n := uint32(1) << min(s.late/g-1, lab.Get("mx", 4))
				first := firstPage / regionPageCount
				for k := range n {
					r := first&^(n-1) + (first+k)%n
					if !s.regions[r].isPrefetched {
						s.regions[r] = regionState{isPrefetched: true}
						starts = append(starts, r)
					}
				}
			}
		}
		s.mutex.Unlock()
		if len(starts) > 0 {
			go func() {
				s.closeMutex.RLock()
				defer s.closeMutex.RUnlock()
				select {
				case <-s.closed:
					return
				default:
				}
				for _, r := range starts {
					reader.StartReadahead(r*regionPageCount, regionPageCount)
					_ = unix.Fadvise(s.file, int64(r)*regionPageCount*pagefile.PageSize, regionPageCount*pagefile.PageSize, unix.FADV_WILLNEED)
				}
			}()
		}
	}
	if needsPrefetch {
		// Unlike storePages this never waits: the kernel queues requests for the absent pages.
		_ = unix.Fadvise(s.file, int64(regionStart)*pagefile.PageSize, regionPageCount*pagefile.PageSize, unix.FADV_WILLNEED)
	}
	return nil
}

func (s *session) recordRead(firstPage, pageCount uint32, duration time.Duration) (needsReadahead, needsPrefetch bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.statistics.LoadedBytes += int64(pageCount) * pagefile.PageSize
	threshold := uint8(lab.Get("th", prefetchMissCount))
	if !s.hasWakeEnded && time.Since(s.startTime) < s.statistics.LoadTime+maxWakeDuration {
		threshold = uint8(lab.Get("wp", wakePrefetchMissCount))
		for index := range pageCount {
			s.wakePages.Add(firstPage + index)
		}
	}
	region := s.regions[firstPage/regionPageCount]
	if region.isPrefetched {
		return false, false
	}
	s.statistics.MissCount++
	s.statistics.DiskTime += duration
	region.missCount++
	if s.statistics.MissCount == 24 && lab.Get("bulk", 0) > 0 && !s.source.DisablesPrefetch {
		go s.loadInBackground()
	}
	region.isPrefetched = region.missCount >= threshold && !s.source.DisablesPrefetch
	if s.regions == nil {
		s.regions = map[uint32]regionState{}
	}
	s.regions[firstPage/regionPageCount] = region
	return region.missCount == readaheadMissCount, region.isPrefetched
}

func (s *session) endWake() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.hasWakeEnded = true
}

func (s *session) getWorkingSet() pagefile.PageSet {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pages := slices.Clone(s.preloaded)
	pages.AddAll(s.wakePages)
	return pages
}

func (s *session) loadInBackground() {
	reader, _ := s.openReader()
	for page := uint32(0); uint64(page)*pagefile.PageSize < reader.Size(); page += 256 {
		s.closeMutex.RLock()
		select {
		case <-s.closed:
		default:
			reader.StartReadahead(page, 256)
			if lab.Get("bulk", 0) == 2 {
				s.mutex.Lock()
				for r := range uint32(8) {
					s.regions[page/32+r] = regionState{isPrefetched: true}
				}
				s.hasWakeEnded = true
				s.mutex.Unlock()
				_ = unix.Fadvise(s.file, int64(page)*pagefile.PageSize, 1<<20, unix.FADV_WILLNEED)
				time.Sleep(time.Millisecond)
			}
		}
		s.closeMutex.RUnlock()
	}
}
