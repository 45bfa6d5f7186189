package logs

import (
	"errors"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/model/naming"
)

// deletionRetention exceeds the time for which an instance of a deleted service can still write.
const deletionRetention = 48 * time.Hour

// Delete removes the logs of deleted services, and stores no later output of theirs.
func (s *Store) Delete(services []naming.ServiceIdentity) {
	for _, service := range services {
		s.fileMutex.Lock()
		s.mutex.Lock()
		s.deleteTimes[service] = time.Now()
		s.mutex.Unlock()
		delete(s.gaps, service)
		err := errors.Join(os.RemoveAll(s.formatPath(service, previousSuffix)), os.RemoveAll(s.formatPath(service, currentSuffix)))
		s.fileMutex.Unlock()
		if err != nil {
			slog.Warn("cannot remove the log of a deleted service", "error", err)
		}
	}
}

// IsDeleted reports whether Delete has recently removed the log of a service.
func (s *Store) IsDeleted(service naming.ServiceIdentity) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, isDeleted := s.deleteTimes[service]
	return isDeleted
}

// Collect deletes each file for which isGarbage is true.
func (s *Store) Collect(isGarbage func(service naming.ServiceIdentity, modified time.Time) bool) error {
	s.mutex.Lock()
	maps.DeleteFunc(s.deleteTimes, func(_ naming.ServiceIdentity, deleteTime time.Time) bool {
		return time.Since(deleteTime) > deletionRetention
	})
	s.mutex.Unlock()
	return s.deleteFiles(func(service naming.ServiceIdentity, info fs.FileInfo) bool { return isGarbage(service, info.ModTime()) })
}

// LimitProjects deletes the oldest of the files for which isCounted is true, until no project has more than maxBytes of them.
func (s *Store) LimitProjects(maxBytes int64, isCounted func(naming.ServiceIdentity) bool) error {
	sizes := map[string]int64{}
	return s.deleteFiles(func(service naming.ServiceIdentity, info fs.FileInfo) bool {
		if !isCounted(service) {
			return false
		}
		project, _ := naming.SplitKey(service.GetKey())
		sizes[project] += info.Size()
		return sizes[project] > maxBytes
	})
}

// deleteFiles calls isGarbage for the newest file first.
func (s *Store) deleteFiles(isGarbage func(naming.ServiceIdentity, fs.FileInfo) bool) error {
	files, err := os.ReadDir(s.directory)
	times := map[string]time.Time{}
	for _, file := range files {
		if info, err := file.Info(); err == nil {
			times[file.Name()] = info.ModTime()
		}
	}
	slices.SortFunc(files, func(a, b fs.DirEntry) int { return times[b.Name()].Compare(times[a.Name()]) })
	for _, file := range files {
		service := naming.ServiceIdentity(strings.TrimSuffix(file.Name(), filepath.Ext(file.Name())))
		s.fileMutex.Lock()
		if info, statError := file.Info(); statError == nil && isGarbage(service, info) {
			err = errors.Join(err, os.Remove(filepath.Join(s.directory, file.Name())))
		}
		s.fileMutex.Unlock()
	}
	return err
}
