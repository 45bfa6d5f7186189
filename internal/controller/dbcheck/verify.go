package dbcheck

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/etcdserver/api/snap"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// ErrCorruptLog means that the Raft log is unreadable or has lost entries that the database includes.
var ErrCorruptLog = errors.New("the controller's Raft log is corrupt")

// ErrLogBehind means that a crash came between the commit of entries to the database and their write to the log.
// The member has acknowledged none of them, so after RebuildLog it has forgotten nothing and may vote.
var ErrLogBehind = errors.New("the controller's database is ahead of its Raft log")

// Verify checks the files of a stopped member, after it has installed a database that the
// leader sent. Its error wraps store.ErrCorrupt, ErrCorruptLog or ErrLogBehind.
func Verify(directory string) error {
	expected := loadChecksum(directory)
	log, err := readLogSuffix(directory)
	if minIndex := expected.Index - expected.UnsyncedCount; err == nil && log.getLastIndex() < minIndex {
		err = fmt.Errorf("it ends at index %d, expected at least %d", log.getLastIndex(), minIndex)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", ErrCorruptLog, err)
	}
	if err := installReceivedDatabase(directory, log.start.GetIndex()); err != nil {
		return wrapCorruption(err)
	}
	result, err := scanFile(datadir.ToBackendFileName(directory), expected)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil // etcd creates the file and applies the log, which checkProgress allows if that loses nothing.
	}
	if err == nil && result.isAheadOf(log) {
		return fmt.Errorf("%w: it has applied index %d, and the log ends at index %d", ErrLogBehind, result.appliedIndex, log.getLastIndex())
	}
	if err == nil {
		err = result.checkProgress(log)
	}
	return wrapCorruption(err)
}

// installReceivedDatabase replaces the database with the one that the leader sent for index, if that file still exists.
//
// etcd renames it without a sync of the directory, and then writes the new applied index to the
// previous database as it closes that. After a power loss it would take the previous one as current.
func installReceivedDatabase(directory string, index uint64) error {
	path, err := snap.New(zap.NewNop(), datadir.ToSnapDir(directory)).DBFilePath(index)
	if errors.Is(err, snap.ErrNoDBSnapshot) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(os.Rename(path, datadir.ToBackendFileName(directory)), atomicfile.SyncDirectory(datadir.ToSnapDir(directory)))
}

func wrapCorruption(err error) error {
	if err == nil || errors.Is(err, store.ErrCorrupt) {
		return err
	}
	return fmt.Errorf("%w: %w", store.ErrCorrupt, err)
}

// scanFile returns a scan even together with an error.
func scanFile(path string, expected checksum) (*scan, error) {
	result := newScan(expected)
	if err := readBoltFile(path, result.addRow); err != nil {
		return result, err
	}
	return result, result.checkRecords()
}

// isAheadOf reports whether the database includes entries after the end of log. appliedIndex has no checksum,
// so a second value must confirm it. None does if all those entries are transactions that wrote nothing.
func (s *scan) isAheadOf(log *raftLog) bool {
	expected, lastIndex := s.expected, log.getLastIndex()
	if s.appliedIndex <= lastIndex || s.appliedIndex < expected.Index {
		return false
	}
	if expected.Index > lastIndex || s.appliedTerm > log.getLastTerm() {
		return true
	}
	uncheckedCount := lastIndex - expected.Index
	if count := uint64(len(log.entries)); expected.Index > 0 && uncheckedCount <= count && s.metadataSum != expected.MetadataSum &&
		!slices.ContainsFunc(log.entries[count-uncheckedCount:], mayChangeMetadata) {
		return true
	}
	if s.revision <= max(expected.Revision, 1) {
		return false
	}
	// An entry creates at most one revision.
	return uint64(s.revision-expected.Revision) > uncheckedCount || !slices.ContainsFunc(log.entries, func(entry *raftpb.Entry) bool {
		return bytes.Contains(entry.Data, s.lastVersion.Key) && bytes.Contains(entry.Data, s.lastVersion.Value)
	})
}

// checkProgress checks the rows other than records. With a wrong appliedIndex, etcd would skip or repeat log entries.
func (s *scan) checkProgress(log *raftLog) error {
	startIndex := log.start.GetIndex()
	if minIndex := max(startIndex, s.expected.Index); s.appliedIndex < minIndex || s.appliedIndex > log.getLastIndex() {
		return fmt.Errorf("the applied index %d is outside the range %d to %d", s.appliedIndex, minIndex, log.getLastIndex())
	}
	if s.appliedTerm > log.state.GetTerm() {
		return fmt.Errorf("the applied term %d is above the log's term %d", s.appliedTerm, log.state.GetTerm())
	}
	isComparable := s.expected.Index > 0 && s.expected.Index >= startIndex &&
		!slices.ContainsFunc(log.entries[s.expected.Index-startIndex:s.appliedIndex-startIndex], mayChangeMetadata)
	if isComparable && s.metadataSum != s.expected.MetadataSum {
		return fmt.Errorf("the metadata has the checksum %x, expected %x", s.metadataSum, s.expected.MetadataSum)
	}
	return nil
}

func mayChangeMetadata(entry *raftpb.Entry) bool {
	request := &etcdserverpb.InternalRaftRequest{}
	if entry.GetType() != raftpb.EntryNormal || proto.Unmarshal(entry.Data, request) != nil {
		return true
	}
	return len(entry.Data) > 0 && request.Txn == nil // A new leader appends an empty entry.
}
