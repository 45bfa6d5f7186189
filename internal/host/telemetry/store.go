// Package telemetry keeps the metrics and the request log of each service that runs on a host.
//
// A host records the requests that it delivers, and routers report all others, so each has one writer.
// Events are counted in memory, and appended to the service's files every flushInterval. A request or
// a wake therefore waits for no write, and a dormant service has files but no memory. Files are named
// by naming.ServiceIdentity, and stay on the host when the service moves: a controller adds up the
// parts of all hosts that the service has had.
package telemetry

import (
	"context"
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

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/metrics"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/retention"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

const (
	// flushInterval, a router's report interval and the sync must add up to less than the 10 s that a crash may lose.
	flushInterval   = 5 * time.Second
	collectInterval = time.Hour
	// maxConcurrentSyncs lets the file system commit the files of many services together.
	maxConcurrentSyncs = 8
)

// Store is a Recorder with its files. It is safe for concurrent use.
type Store struct {
	*Recorder
	warnings rate.Sometimes

	flushMutex sync.Mutex
	// fileMutex is held while rows move from memory to a file, so that a reader sees each once.
	fileMutex sync.Mutex
	history   history
	// unwritten has the activities that the running Flush has taken and not yet written.
	unwritten map[naming.ServiceIdentity]*activity
}

// Open returns the store in a host's data directory.
func Open(dataDirectory string) (*Store, error) {
	requestLog, err := logs.OpenBuffered(filepath.Join(dataDirectory, "requests"))
	if err != nil {
		return nil, err
	}
	directory := filepath.Join(dataDirectory, "metrics", "v1")
	if err := atomicfile.MkdirAll(directory, 0o700); err != nil {
		return nil, fmt.Errorf("open metrics store: %w", err)
	}
	return &Store{Recorder: newRecorder(requestLog), history: history{directory}, warnings: rate.Sometimes{Interval: time.Minute}}, nil
}

// Run flushes the store and deletes expired files until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { repeatUntilDone(ctx, flushInterval, s.Flush) })
	s.deleteExpiredFiles()
	repeatUntilDone(ctx, collectInterval, s.deleteExpiredFiles)
}

func repeatUntilDone(ctx context.Context, interval time.Duration, task func()) {
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
			task()
		}
	}
}

// Flush makes everything recorded so far durable. Counts that the disk refuses become a gap, which readers are told of.
func (s *Store) Flush() {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.fileMutex.Lock()
	s.unwritten = s.takeActivities()
	services := slices.Collect(maps.Keys(s.unwritten))
	s.fileMutex.Unlock()
	s.requestLog.Flush()
	var lastError error
	for _, service := range services {
		if err := s.writeActivity(service); err != nil {
			lastError = err
		}
	}
	if err := errors.Join(lastError, s.syncFiles(services)); err != nil {
		s.warnings.Do(func() { slog.Warn("cannot store the metrics of a service", "error", err) })
	}
}

func (s *Store) writeActivity(service naming.ServiceIdentity) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	source := s.unwritten[service]
	delete(s.unwritten, service)
	if s.requestLog.IsDeleted(service) || len(source.rows) == 0 && source.lastGapUnixSeconds == 0 {
		return nil
	}
	rows, lastGap := source.rows.ListRows(), source.lastGapUnixSeconds
	err := s.history.appendRows(service, rows, lastGap, time.Now())
	if err != nil {
		if len(rows) > 0 {
			lastGap = max(lastGap, rows[len(rows)-1].StartUnixSeconds)
		}
		s.recordGap(service, lastGap)
	}
	return err
}

func (s *Store) syncFiles(services []naming.ServiceIdentity) error {
	var group errgroup.Group
	group.SetLimit(maxConcurrentSyncs)
	directories := map[string]bool{}
	for _, service := range services {
		for _, path := range []string{s.history.formatPath(service), s.requestLog.FormatCurrentPath(service)} {
			directories[filepath.Dir(path)] = true
			group.Go(func() error { return syncIfPresent(path) })
		}
	}
	for directory := range directories {
		group.Go(func() error { return atomicfile.SyncDirectory(directory) })
	}
	return group.Wait()
}

func syncIfPresent(path string) error {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReadHistory returns the rows of service from startTime on, merged into steps. It includes those in memory.
func (s *Store) ReadHistory(service naming.ServiceIdentity, startTime time.Time, step time.Duration) (*telemetryv1.ReadHistoryResponse, error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	content, err := s.history.readFile(service)
	if err != nil {
		return nil, fmt.Errorf("read the metrics of service %q: %w", service, err)
	}
	recentRows, lastGap := s.copyActivity(service)
	if source := s.unwritten[service]; source != nil {
		recentRows, lastGap = append(recentRows, source.rows.ListRows()...), max(lastGap, source.lastGapUnixSeconds)
	}
	table := metrics.Table{}
	for _, row := range slices.Concat(content.Rows, recentRows) {
		if row.StartUnixSeconds >= startTime.Unix() {
			table.AddRow(row, step)
		}
	}
	hasGap := max(lastGap, content.LastGapUnixSeconds) >= startTime.Unix()
	return &telemetryv1.ReadHistoryResponse{Rows: table.ListRows(), HasGap: hasGap}, nil
}

// ReadTotals returns StoredRecord.totals. It omits the counts in memory, so that a restart does not lower a total.
func (s *Store) ReadTotals(service naming.ServiceIdentity) ([]*telemetryv1.Row, error) {
	return s.history.readTotals(service, time.Now())
}

// ReadRequestLog is logs.Store.Read for the request log.
func (s *Store) ReadRequestLog(service naming.ServiceIdentity) ([]logs.Entry, *logs.Follower, error) {
	s.logOmissions(service)
	return s.requestLog.Read(service)
}

// Delete removes the files of deleted services, and stores nothing more of theirs.
func (s *Store) Delete(services []naming.ServiceIdentity) {
	s.requestLog.Delete(services)
	for _, service := range services {
		s.fileMutex.Lock()
		err := os.RemoveAll(s.history.formatPath(service))
		s.fileMutex.Unlock()
		if err != nil {
			slog.Warn("cannot remove the metrics of a deleted service", "error", err)
		}
	}
}

func (s *Store) deleteExpiredFiles() {
	now := time.Now()
	files, err := os.ReadDir(s.history.directory)
	for _, file := range files {
		s.fileMutex.Lock()
		err = errors.Join(err, s.history.deleteIfExpired(file, now))
		s.fileMutex.Unlock()
	}
	err = errors.Join(err, s.requestLog.Collect(func(_ naming.ServiceIdentity, modified time.Time) bool {
		return now.Sub(modified) > retention.Logs
	}))
	if err != nil {
		slog.Warn("cannot delete expired metrics and request logs", "error", err)
	}
}
