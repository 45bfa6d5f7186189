package dbcheck

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/schema"
)

const (
	saveInterval = time.Second
	// logSyncTimeout bounds the wait of one save for the log.
	logSyncTimeout = 250 * time.Millisecond
	// scrubRangeCount is the number of reads in a scrub. It bounds the rows in memory.
	scrubRangeCount = 256
)

// The interval between two scrubs grows with their duration, so they take at most 1% of a core. Only tests change it.
var minScrubInterval, scrubIntervalFactor time.Duration = 10 * time.Second, 100

// Monitor maintains the checksum of a running member's database.
type Monitor struct {
	Directory string
	Server    *etcdserver.EtcdServer
	Client    *clientv3.Client

	// current is up to date in Revision and RecordSum. saved is the content of the file.
	current, saved checksum
}

// Run returns nil when ctx ends, or an error that wraps store.ErrCorrupt. It must return before the member is closed.
func (m *Monitor) Run(ctx context.Context) error {
	m.saved = loadChecksum(m.Directory)
	m.current = m.saved
	for ctx.Err() == nil {
		startTime := time.Now()
		if err := m.useBackend(m.scrubDatabase); errors.Is(err, errStopping) {
			return nil
		} else if err != nil {
			return wrapCorruption(err)
		}
		m.followChanges(ctx, max(minScrubInterval, scrubIntervalFactor*time.Since(startTime)))
	}
	return nil
}

var errStopping = errors.New("the member is stopping")

// useBackend keeps a member that stops by itself, as a removed one does, from closing the backend during use.
func (m *Monitor) useBackend(use func(backend.Backend) error) error {
	result := make(chan error, 1)
	m.Server.GoAttach(func() { result <- use(m.Server.Backend()) })
	select {
	case err := <-result:
		return err
	case <-m.Server.StopNotify():
		return errStopping
	}
}

// scrubDatabase compares the database with m.current, which it then advances to the last revision.
func (m *Monitor) scrubDatabase(database backend.Backend) error {
	tx := database.ConcurrentReadTx()
	tx.RLock()
	defer tx.RUnlock()
	result, err := scanMetadata(tx, m.current)
	if err != nil {
		return err
	}
	encodeRevision := func(revision int64) []byte { return mvcc.RevToBytes(mvcc.Revision{Main: revision}, mvcc.NewRevBytes()) }
	// A log entry creates at most one revision. UnsafeForEach would block all other readers until its end.
	rangeSize := 1 + int64(result.appliedIndex)/scrubRangeCount
	var lastKey []byte
	for index := range int64(scrubRangeCount) {
		end := (index + 1) * rangeSize
		if index == scrubRangeCount-1 {
			end = math.MaxInt64
		}
		keys, values := tx.UnsafeRange(schema.Key, encodeRevision(index*rangeSize), encodeRevision(end), 0)
		for row, key := range keys {
			// After a commit, etcd's cached read buffer repeats rows that are in the file by now.
			if bytes.Compare(key, lastKey) <= 0 {
				continue
			}
			lastKey = key
			if err := result.addVersion(key, values[row]); err != nil {
				return err
			}
		}
	}
	m.current.Revision, m.current.RecordSum = result.revision, result.recordSum
	return result.checkRecords()
}

func scanMetadata(tx backend.UnsafeReader, expected checksum) (*scan, error) {
	result := newScan(expected)
	for _, bucket := range schema.AllBuckets {
		if bucket.ID() == schema.Key.ID() {
			continue
		}
		if err := tx.UnsafeForEach(bucket, func(key, value []byte) error { return result.addRow(bucket.String(), key, value) }); err != nil {
			return nil, err
		}
	}
	return result, nil
}

// followChanges updates m.current from the log entries that the member applies, which never were in
// the database. It returns after duration, or when the history that it needs has been compacted.
func (m *Monitor) followChanges(ctx context.Context, duration time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, duration)
	defer cancel()
	m.saveCurrent()
	defer m.saveCurrent()
	responses := m.Client.Watch(ctx, "", clientv3.WithPrefix(), clientv3.WithPrevKV(), clientv3.WithRev(m.current.Revision+1))
	for ticks := time.Tick(saveInterval); ; {
		select {
		case <-ticks:
			m.saveCurrent()
		case response, isOpen := <-responses:
			if !isOpen || response.Err() != nil || !m.applyEvents(response.Events) {
				return
			}
		}
	}
}

// applyEvents takes whole revisions. It changes nothing if a previous version has been compacted.
func (m *Monitor) applyEvents(events []*clientv3.Event) (isApplied bool) {
	next := m.current
	for _, event := range events {
		if event.PrevKv == nil && !event.IsCreate() {
			return false
		}
		next.Revision = event.Kv.ModRevision
		next.RecordSum -= hashRecord(event.PrevKv)
		if event.Type == mvccpb.Event_PUT {
			next.RecordSum += hashRecord(event.Kv)
		}
	}
	m.current = next
	return true
}

// waitForLogSync returns nil once the log has every applied entry on disk. etcd applies an entry while it
// still writes it, and its Raft loop answers a linearizable read only after that write.
func (m *Monitor) waitForLogSync() error {
	ctx, cancel := context.WithTimeout(context.Background(), logSyncTimeout)
	defer cancel()
	_, err := m.Server.MemberList(ctx, &etcdserverpb.MemberListRequest{Linearizable: true})
	return err
}

func (m *Monitor) saveCurrent() {
	appliedIndex := m.Server.AppliedIndex()
	if m.current.Revision == m.saved.Revision && appliedIndex == m.saved.Index && m.saved.UnsyncedCount == 0 {
		return
	}
	syncedIndex := m.saved.Index - m.saved.UnsyncedCount
	if m.waitForLogSync() == nil {
		syncedIndex = appliedIndex
	}
	err := m.useBackend(func(database backend.Backend) error {
		database.ForceCommit() // Only a commit writes the applied index.
		tx := database.ReadTx()
		tx.RLock()
		result, err := scanMetadata(tx, checksum{})
		tx.RUnlock()
		if err != nil {
			return err // The next scrub reports it.
		}
		database.ForceCommit() // The file must not describe rows that a crash can lose.
		m.current.Index, m.current.MetadataSum = min(appliedIndex, result.appliedIndex), result.metadataSum
		m.current.UnsyncedCount = m.current.Index - min(m.current.Index, syncedIndex)
		return nil
	})
	m.current.ClusterID, m.current.MemberID = uint64(m.Server.Cluster().ID()), uint64(m.Server.MemberID())
	if err == nil && m.current != m.saved {
		err = saveChecksum(m.Directory, m.current)
	}
	if err == nil {
		m.saved = m.current
	} else if !errors.Is(err, errStopping) {
		slog.Warn("cannot save the checksum of the database", "error", err)
	}
}
