package dbcheck

import (
	"errors"
	"fmt"

	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
)

// raftLog is the content of etcd's write-ahead log, whose records have checksums.
type raftLog struct {
	header []byte
	state  *raftpb.HardState
	// start identifies the entry before the first one in entries.
	start   *walpb.Snapshot
	entries []*raftpb.Entry
}

func (l *raftLog) getLastIndex() uint64 {
	return l.start.GetIndex() + uint64(len(l.entries))
}

func (l *raftLog) getLastTerm() uint64 {
	if len(l.entries) == 0 {
		return l.start.GetTerm()
	}
	return l.entries[len(l.entries)-1].GetTerm()
}

// readLogSuffix returns the part of the log that etcd reads at its start.
func readLogSuffix(directory string) (*raftLog, error) {
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(directory))
	if err != nil {
		return nil, err
	}
	if len(snapshots) == 0 {
		return nil, fmt.Errorf("%s has no snapshot record", datadir.ToWALDir(directory))
	}
	return readLog(directory, snapshots[len(snapshots)-1])
}

func readLog(directory string, start *walpb.Snapshot) (*raftLog, error) {
	reader, err := wal.OpenForRead(zap.NewNop(), datadir.ToWALDir(directory), start)
	if err != nil {
		return nil, err
	}
	defer reader.Close()
	log := &raftLog{start: start}
	log.header, log.state, log.entries, err = reader.ReadAll()
	return log, err
}

func writeLog(directory string, log *raftLog) error {
	writer, err := wal.Create(zap.NewNop(), datadir.ToWALDir(directory), log.header)
	if err != nil {
		return err
	}
	return errors.Join(writer.SaveSnapshot(log.start), writer.Save(log.state, log.entries), writer.Close())
}

// appendToLog adds state and entries to the log in directory, whose last snapshot record is start.
func appendToLog(directory string, start *walpb.Snapshot, state *raftpb.HardState, entries []*raftpb.Entry) error {
	if !wal.Repair(zap.NewNop(), datadir.ToWALDir(directory)) { // It removes a record that a crash left incomplete.
		return fmt.Errorf("cannot open the last file in %s for writing", datadir.ToWALDir(directory))
	}
	writer, err := wal.Open(zap.NewNop(), datadir.ToWALDir(directory), start)
	if err != nil {
		return err
	}
	if _, _, _, err = writer.ReadAll(); err == nil {
		err = writer.Save(state, entries)
	}
	return errors.Join(err, writer.Close())
}
