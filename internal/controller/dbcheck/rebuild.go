package dbcheck

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"cirrus.example/cirrus/internal/util/atomicfile"
)

// RebuildDatabase makes the next start of a stopped member apply its log to an empty database.
// The member forgets no entry and no vote, so it may vote. The log must still have its first
// entry; etcd keeps the last five files of 64 MB. The old files move to discardedDirectory.
func RebuildDatabase(directory, discardedDirectory string) error {
	suffix, err := readLogSuffix(directory)
	if err != nil {
		return err
	}
	log, err := readLog(directory, &walpb.Snapshot{Index: new(uint64(0)), Term: new(uint64(0))})
	// A database that the leader sent replaces the entries before it. If the log has the same
	// entry at that index, Raft's log matching property makes the earlier ones equal too.
	startIndex := suffix.start.GetIndex()
	if err != nil || log.getLastIndex() != suffix.getLastIndex() || (startIndex > 0 && log.entries[startIndex-1].GetTerm() != suffix.start.GetTerm()) {
		return errors.Join(errors.New("the Raft log no longer has all entries since the store was created"), err)
	}
	return replaceDirectory(directory, discardedDirectory, func(output string) error { return writeLog(output, log) })
}

// RebuildLog gives a stopped member an empty log that continues its database. Unless Verify has returned
// ErrLogBehind, that forgets the entries which the database lacks, so the member must become the only
// one of a new cluster. The old files move to discardedDirectory.
func RebuildLog(directory, discardedDirectory string) error {
	expected := loadChecksum(directory)
	result, err := scanFile(datadir.ToBackendFileName(directory), expected)
	if err != nil {
		return wrapCorruption(err)
	}
	log, err := readLogSuffix(directory)
	if err != nil {
		if expected.MemberID == 0 {
			return fmt.Errorf("%s is missing or corrupt", getChecksumPath(directory))
		}
		log = &raftLog{}
		if log.header, err = proto.Marshal(&etcdserverpb.Metadata{NodeID: &expected.MemberID, ClusterID: &expected.ClusterID}); err != nil {
			return err
		}
	}
	if log.state.GetTerm() < result.appliedTerm || log.state == nil { // Otherwise the member keeps its vote.
		log.state = &raftpb.HardState{Term: &result.appliedTerm}
	}
	log.state.Commit, log.entries = &result.appliedIndex, nil
	log.start = &walpb.Snapshot{Index: &result.appliedIndex, Term: &result.appliedTerm, ConfState: &raftpb.ConfState{Voters: result.voterIDs, Learners: result.learnerIDs}}
	return replaceDirectory(directory, discardedDirectory, func(output string) error {
		return errors.Join(writeLog(output, log), saveChecksum(output, expected), os.Link(datadir.ToBackendFileName(directory), datadir.ToBackendFileName(output)))
	})
}

// replaceDirectory lets fill write a member's files, and atomically exchanges them with those in directory.
func replaceDirectory(directory, discardedDirectory string, fill func(output string) error) error {
	if err := errors.Join(os.RemoveAll(discardedDirectory), atomicfile.MkdirAll(datadir.ToSnapDir(discardedDirectory), 0o700)); err != nil {
		return err
	}
	if err := errors.Join(fill(discardedDirectory), atomicfile.SyncDirectory(datadir.ToSnapDir(discardedDirectory))); err != nil {
		return err
	}
	if err := unix.Renameat2(unix.AT_FDCWD, discardedDirectory, unix.AT_FDCWD, directory, unix.RENAME_EXCHANGE); err != nil {
		return fmt.Errorf("exchange %s and %s: %w", discardedDirectory, directory, err)
	}
	return atomicfile.SyncDirectory(filepath.Dir(directory))
}
