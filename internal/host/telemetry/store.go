// Package telemetry keeps the metrics and the request log of each service that runs on a host.
//
// A host records the requests that it delivers, and routers report all others, so each has one writer.
// A Recorder counts events in memory, so a request or a wake waits for no write. Every flushInterval, one
// write appends the new activity of all services to a write-ahead log. Every checkpointInterval it moves
// to the files of each service, after which a dormant service has no memory.
//
// Files are named by naming.ServiceIdentity, and stay on the host when the service moves: a controller
// adds up the parts of all hosts that the service has had.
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
	flushInterval      = 5 * time.Second
	checkpointInterval = time.Minute
	collectInterval    = time.Hour
	// maxConcurrentSyncs lets the file system commit the files of many services together.
	maxConcurrentSyncs = 8
)

// Store is a Recorder with its files. It is safe for concurrent use.
type Store struct {
	*Recorder
	warnings rate.Sometimes

	// flushMutex serializes flushes and checkpoints. It is taken before fileMutex.
	flushMutex    sync.Mutex
	writeAheadLog writeAheadLog
	// fileMutex is held while rows move between the Recorder, flushing, flushed and a file, so a reader sees each once.
	fileMutex sync.Mutex
	history   history
	// flushing has the activities that Flush is writing.
	flushing map[naming.ServiceIdentity]*activity
	// flushed has the rows and gaps of the write-ahead log.
	flushed map[naming.ServiceIdentity]*activity
}

// Open returns the store in a host's data directory, with what the previous process has flushed.
// It works without a writable disk, on which it loses counts and reports that.
func Open(dataDirectory string) *Store {
	directory := filepath.Join(dataDirectory, "metrics")
	s := &Store{
		Recorder:      newRecorder(logs.OpenBuffered(filepath.Join(dataDirectory, "requests"))),
		warnings:      rate.Sometimes{Interval: time.Minute},
		writeAheadLog: writeAheadLog{path: filepath.Join(directory, "wal-v1"), checkpointID: newCheckpointID()},
		history:       history{filepath.Join(directory, "v1")},
		flushed:       map[naming.ServiceIdentity]*activity{},
	}
	s.warnIfFailed(errors.Join(s.createDirectories(), s.replayWriteAheadLog()))
	s.writeCheckpoint()
	return s
}

// createDirectories is repeated before writes, since the disk may have been full at the start.
func (s *Store) createDirectories() error {
	return errors.Join(atomicfile.MkdirAll(s.history.directory, 0o700), atomicfile.MkdirAll(s.requestLog.GetDirectory(), 0o700))
}

func (s *Store) warnIfFailed(err error) {
	if err != nil {
		s.warnings.Do(func() { slog.Warn("cannot store the metrics or the request log of a service", "error", err) })
	}
}

func (s *Store) replayWriteAheadLog() error {
	records, err := s.writeAheadLog.readActivities()
	requestLines := map[naming.ServiceIdentity][]byte{}
	for _, record := range records {
		service := naming.ServiceIdentity(record.ServiceIdentity)
		ensureActivity(s.flushed, service).addRows(record.Rows, record.LastGapUnixSeconds)
		requestLines[service] = append(requestLines[service], record.RequestLines...)
	}
	for service, lines := range requestLines {
		err = errors.Join(err, s.requestLog.RestoreCopies(service, lines))
	}
	return err
}

// Run flushes the store and deletes expired files until ctx ends.
func (s *Store) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { repeatUntilDone(ctx, flushInterval, s.Flush) })
	loops.Go(func() { repeatUntilDone(ctx, checkpointInterval, s.writeCheckpoint) })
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

// Flush makes everything recorded so far durable.
func (s *Store) Flush() {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	s.fileMutex.Lock()
	activities := s.takeActivities()
	s.flushing = activities
	s.fileMutex.Unlock()
	if len(activities) > 0 {
		s.warnIfFailed(s.writeAheadLog.appendActivities(activities))
	}
	s.fileMutex.Lock()
	s.flushing = nil
	for service, source := range activities {
		ensureActivity(s.flushed, service).addRows(source.rows.ListRows(), source.lastGapUnixSeconds)
	}
	s.fileMutex.Unlock()
	for service := range activities {
		s.requestLog.FlushIfLarge(service)
	}
}

// writeCheckpoint empties the write-ahead log. Counts that the disk refuses become a gap, which readers are told of.
func (s *Store) writeCheckpoint() {
	s.flushMutex.Lock()
	defer s.flushMutex.Unlock()
	services := slices.Collect(maps.Keys(s.flushed))
	if len(services) == 0 {
		return
	}
	s.warnIfFailed(s.createDirectories())
	s.requestLog.Flush()
	for _, service := range services {
		s.warnIfFailed(s.writeRows(service))
	}
	s.warnIfFailed(errors.Join(s.syncFiles(services), s.writeAheadLog.reset()))
}

func (s *Store) writeRows(service naming.ServiceIdentity) error {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	rows, lastGap := s.flushed[service].rows.ListRows(), s.flushed[service].lastGapUnixSeconds
	if delete(s.flushed, service); len(s.flushed) == 0 {
		s.flushed = map[naming.ServiceIdentity]*activity{} // A map never shrinks.
	}
	if s.requestLog.IsDeleted(service) || len(rows) == 0 && lastGap == 0 {
		return nil
	}
	update := &telemetryv1.StoredRecord{Rows: rows, LastGapUnixSeconds: lastGap, CheckpointId: s.writeAheadLog.checkpointID}
	err := s.history.appendUpdate(service, update, time.Now())
	if err != nil {
		if len(rows) > 0 {
			lastGap = max(lastGap, rows[len(rows)-1].StartUnixSeconds)
		}
		s.recordGap(service, lastGap)
	}
	return err
}

func (s *Store) syncFiles(services []naming.ServiceIdentity) error {
	paths := []string{s.history.directory, s.requestLog.GetDirectory()}
	for _, service := range services {
		paths = append(append(paths, s.history.formatPath(service)), s.requestLog.ListPaths(service)...)
	}
	var group errgroup.Group
	group.SetLimit(maxConcurrentSyncs)
	for _, path := range paths {
		group.Go(func() error { return syncIfPresent(path) })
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
	recent := s.copyActivity(service)
	for _, source := range []*activity{s.flushed[service], s.flushing[service]} {
		if source != nil {
			recent.addRows(source.rows.ListRows(), source.lastGapUnixSeconds)
		}
	}
	table := metrics.Table{}
	for _, row := range slices.Concat(content.Rows, recent.rows.ListRows()) {
		if row.StartUnixSeconds >= startTime.Unix() {
			table.AddRow(row, step)
		}
	}
	hasGap := max(recent.lastGapUnixSeconds, content.LastGapUnixSeconds) >= startTime.Unix()
	return &telemetryv1.ReadHistoryResponse{Rows: table.ListRows(), HasGap: hasGap}, nil
}

// ReadTotals returns StoredRecord.totals. It omits the counts that no Flush has written, so that a crash lowers no total.
func (s *Store) ReadTotals(service naming.ServiceIdentity) ([]*telemetryv1.Row, error) {
	s.fileMutex.Lock()
	defer s.fileMutex.Unlock()
	now := time.Now()
	totals, err := s.history.readTotals(service, now)
	var rows []*telemetryv1.Row
	if source := s.flushed[service]; source != nil {
		rows = source.rows.ListRows()
	}
	return addToTotals(totals, rows, now), err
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
