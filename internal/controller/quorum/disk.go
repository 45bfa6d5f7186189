package quorum

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// absentPeerTimeout is how long a start without a leader waits for the evidence of
// every peer before it accepts that of a majority.
const absentPeerTimeout = 5 * time.Second

// logPosition describes the Raft log on the local disk.
type logPosition struct {
	memberID  uint64
	lastIndex uint64
}

func getLogDirectory(dataDir string) string {
	return datadir.ToWALDir(getStoreDirectory(dataDir))
}

func getDiscardedDirectory(dataDir string) string {
	return filepath.Join(dataDir, "store-discarded")
}

// HasLog reports whether dataDir has a store.
func HasLog(dataDir string) bool {
	return wal.Exist(getLogDirectory(dataDir))
}

func hasEverHadStore(dataDir string) bool {
	_, err := os.Stat(getDiscardedDirectory(dataDir))
	return err == nil || HasLog(dataDir)
}

// checkDisk reports whether the member can resume from its disk. Raft assumes that
// a voter never forgets an entry that it acknowledged, so a disk that is behind
// what the peers saw on it is set aside.
func (m *Member) checkDisk(ctx context.Context) (isUsable bool, err error) {
	if !HasLog(m.config.DataDir) {
		return false, nil
	}
	position, defect := readLogPosition(m.config.DataDir)
	if defect == nil && position.lastIndex == 0 {
		// The first start was interrupted before the log had the entry that names the members.
		return false, os.RemoveAll(getStoreDirectory(m.config.DataDir))
	}
	startTime := time.Now()
	err = retryUntilSuccess(ctx, "verify that the store on this disk is current", func() error {
		statuses := m.PollPeers(ctx, true)
		hasLeader := findLeader(statuses) != nil
		if defect != nil && !hasLeader {
			return fmt.Errorf("no other controller leads the store, and the local log is unreadable: %w", defect)
		}
		if defect == nil {
			defect = findDefect(position, statuses)
		}
		if defect != nil || hasLeader {
			return nil
		}
		return checkEvidence(m.config.Name, m.ListMembers(), statuses, time.Since(startTime))
	})
	if err != nil || defect == nil {
		return err == nil, err
	}
	slog.Warn("this controller rejoins as a learner", "cause", defect, "previous_store", getDiscardedDirectory(m.config.DataDir))
	return false, discardStore(m.config.DataDir)
}

// discardStore renames the store's directory, and replaces the one that was discarded before.
func discardStore(dataDir string) error {
	if err := os.RemoveAll(getDiscardedDirectory(dataDir)); err != nil {
		return err
	}
	return errors.Join(os.Rename(getStoreDirectory(dataDir), getDiscardedDirectory(dataDir)), atomicfile.SyncDirectory(dataDir))
}

// findDefect returns the proof, if statuses contain one, that the log at position must not vote.
func findDefect(position logPosition, statuses map[string]*PeerStatus) error {
	for name, status := range statuses {
		index := max(status.State.GetDurableIndexes()[position.memberID], status.AcknowledgedIndexes[position.memberID])
		if index > position.lastIndex {
			return fmt.Errorf("the log on this disk ends at index %d, but %s saw it reach index %d", position.lastIndex, name, index)
		}
		if status.IsLeader && !containsMember(status.State.GetMembers(), position.memberID) {
			return fmt.Errorf("member %x on this disk is no longer part of the cluster", position.memberID)
		}
	}
	return nil
}

// checkEvidence returns nil if enough peers have answered to trust the disk without a leader.
func checkEvidence(self string, members []*controllerv1.Member, statuses map[string]*PeerStatus, elapsed time.Duration) error {
	var absent []string
	for _, member := range members {
		if !member.IsLearner && member.Name != self && statuses[member.Name] == nil {
			absent = append(absent, member.Name)
		}
	}
	if len(absent) == 0 || (elapsed > absentPeerTimeout && 2*len(absent) < CountVoters(members)) {
		return nil
	}
	return fmt.Errorf("controllers %v do not answer", absent)
}

func readLogPosition(dataDir string) (logPosition, error) {
	directory := getLogDirectory(dataDir)
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), directory)
	if err != nil {
		return logPosition{}, err
	}
	if len(snapshots) == 0 {
		return logPosition{}, fmt.Errorf("%s has no snapshot record", directory)
	}
	snapshot := snapshots[len(snapshots)-1]
	log, err := wal.OpenForRead(zap.NewNop(), directory, snapshot)
	if err != nil {
		return logPosition{}, err
	}
	defer log.Close()
	encodedMetadata, _, entries, err := log.ReadAll()
	if err != nil {
		return logPosition{}, err
	}
	var metadata etcdserverpb.Metadata
	if err := proto.Unmarshal(encodedMetadata, &metadata); err != nil {
		return logPosition{}, err
	}
	return logPosition{memberID: metadata.GetNodeID(), lastIndex: snapshot.GetIndex() + uint64(len(entries))}, nil
}
