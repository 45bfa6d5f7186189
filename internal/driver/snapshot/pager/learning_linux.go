package pager

import (
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

// A learned working set is a page file with copies of some pages of an image, at the
// same offsets. It is a cache: if it is missing, damaged or belongs to another
// image, the wake uses the image's own set. It therefore needs no fsync.

// learnedHeader is the metadata of that file.
type learnedHeader struct {
	ImageID pagefile.ID
	// Generation counts the wakes that have extended the set.
	Generation uint32
}

// learningStepPageCount is the pages that a wake must miss to extend the set, for each wake that has
// extended it before. So the set converges for an app whose every request accesses other data.
const learningStepPageCount = 6

// loadLearnedSet reports whether it has loaded all pages of a learned working set.
func (s *session) loadLearnedSet(endStartup func()) bool {
	if s.source.WorkingSetPath == "" {
		return false
	}
	var header learnedHeader
	learned, err := pagefile.Open(s.source.WorkingSetPath, s.source.Key)
	if err == nil {
		defer learned.Close()
		if _, err := binary.Decode(learned.Metadata(), binary.LittleEndian, &header); err != nil || header.ImageID != s.source.ID {
			return false
		}
		err = s.pushTiers(learned, endStartup)
	}
	if errors.Is(err, pagefile.ErrCorrupt) && !errors.Is(err, os.ErrNotExist) {
		s.pager.logger.Warn("deleting a corrupt working set", "error", errors.Join(err, os.Remove(s.source.WorkingSetPath)))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.generation, s.needsRepair = header.Generation, err != nil && header.Generation > 0
	return err == nil
}

func (s *session) shouldLearn() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	newPageCount := s.missedPages.Len() + s.prefetchedPages.Len()
	shouldExtend := newPageCount >= int(s.generation+1)*learningStepPageCount && s.preloaded.Len()+newPageCount <= pagefile.MaxHotPageCount
	return s.source.WorkingSetPath != "" && s.err == nil && (s.needsRepair || shouldExtend)
}

func (s *session) saveLearnedSet(source *pagefile.Reader) {
	s.pager.learningMutex.Lock()
	defer s.pager.learningMutex.Unlock()
	path := s.source.WorkingSetPath
	temporaryPath := filepath.Join(filepath.Dir(path), "."+filepath.Base(path))
	err := s.writeLearnedSet(source, temporaryPath)
	if err == nil {
		err = pagefile.EvictFromPageCache(temporaryPath)
	}
	if err == nil {
		err = os.Rename(temporaryPath, path)
	}
	if err != nil {
		_ = os.Remove(temporaryPath) // it may not exist
		s.pager.logger.Warn("cannot save a working set", "path", path, "error", err)
	}
}

func (s *session) writeLearnedSet(source *pagefile.Reader, path string) error {
	writer, err := pagefile.Create(path, s.source.Key)
	if err != nil {
		return err
	}
	defer writer.Close()
	for page := range s.getWorkingSet().All() {
		writer.SkipToPage(page)
		writer.SetTier(max(source.GetTier(page), pagefile.Hot))
		if err := writer.CopyFrom(source, writer.Offset(), pagefile.PageSize); err != nil {
			return err
		}
	}
	header, err := binary.Append(nil, binary.LittleEndian, learnedHeader{s.source.ID, s.generation + 1})
	if err != nil {
		return err
	}
	return writer.Finish(header)
}
