package pager

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

const (
	// killTimeout bounds the wait for killed instances, which cannot exit if a thread waits unkillably for the reply.
	killTimeout = 2 * time.Second
	// maxWakeDuration ends a wake for which Memory.EndWake is not called.
	maxWakeDuration = time.Second
)

// serveRead answers a read request of the kernel. The caller passes the result to prefetchRegions after its reply. An app
// could handle the SIGBUS or EFAULT of a failed read and continue, so the error is returned only after the instances were killed.
func (s *session) serveRead(buffer []byte, offset int64) (regions []uint32, err error) {
	err = s.runWhileOpen(func(reader *pagefile.Reader) error {
		decision, err := s.readPages(reader, buffer, offset)
		regions = decision.regions
		return err
	})
	if err != nil && !errors.Is(err, errClosed) {
		s.fail(err)
		select {
		case <-s.closed:
		case <-time.After(killTimeout):
		}
	}
	return regions, err
}

func (s *session) readPages(reader *pagefile.Reader, buffer []byte, offset int64) (decision prefetchDecision, err error) {
	// Readahead may pass the end. Only an app that evades the guard gets further, and could occupy the pager with zeros.
	if uint64(offset) > reader.Size()+regionPageCount*pagefile.PageSize {
		return decision, fmt.Errorf("the app accessed offset %d of its image, which has %d bytes", offset, reader.Size())
	}
	firstPage, startTime, isMiss := uint32(offset/pagefile.PageSize), time.Now(), false
	if uint64(offset) < reader.Size() {
		decision, isMiss = s.recordRead(firstPage, uint32(len(buffer)/pagefile.PageSize))
	}
	if decision.readsFile {
		go s.runWhileOpen(func(reader *pagefile.Reader) error { reader.CacheChunks(); return nil })
	}
	if decision.readsRegion {
		reader.StartReadahead(firstPage&^(regionPageCount-1), regionPageCount)
	}
	_, err = reader.ReadAt(buffer, offset)
	if isMiss {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.statistics.DiskTime += time.Since(startTime)
	}
	return decision, err
}

func (s *session) recordRead(firstPage, pageCount uint32) (decision prefetchDecision, isMiss bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.statistics.LoadedBytes += int64(pageCount) * pagefile.PageSize
	isWaking := !s.hasWakeEnded && time.Since(s.startTime) < s.statistics.LoadTime+maxWakeDuration
	isPrefetch := s.prefetcher.hasPrefetched(firstPage)
	for index := uint32(0); isWaking && index < pageCount; index++ {
		if isPrefetch {
			s.prefetchedPages.Add(firstPage + index)
		} else {
			s.missedPages.Add(firstPage + index)
		}
	}
	if isPrefetch {
		return decision, false
	}
	s.statistics.MissCount++
	return s.prefetcher.recordMiss(firstPage, isWaking), true
}

// prefetchRegions makes the kernel queue read requests for the absent pages. Unlike storePages, it never waits for one.
func (s *session) prefetchRegions(regions []uint32) {
	const regionSize = regionPageCount * pagefile.PageSize
	for _, region := range regions {
		_ = s.runWhileOpen(func(reader *pagefile.Reader) error {
			offset := int64(region) * regionSize
			if uint64(offset) >= reader.Size() {
				return nil
			}
			reader.StartReadahead(region*regionPageCount, regionPageCount)
			return unix.Fadvise(s.file, offset, min(regionSize, int64(reader.Size())-offset), unix.FADV_WILLNEED)
		})
	}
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
	pages.AddAll(s.missedPages)
	pages.AddAll(s.prefetchedPages)
	return pages
}
