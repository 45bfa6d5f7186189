package quorum

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/util/atomicfile"
)

// absentPeerTimeout is how long a start without a leader waits for the evidence of
// both all voters and the recorders, before it accepts that of either.
const absentPeerTimeout = 5 * time.Second

const recoveryAdvice = "start the missing controllers, or run cirrus recover on the newest disk, which gives up the changes that it lacks"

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

// HasStore reports whether dataDir has a Raft log or a database.
func HasStore(dataDir string) bool {
	_, err := os.Stat(datadir.ToBackendFileName(getStoreDirectory(dataDir)))
	return err == nil || HasLog(dataDir)
}

// HasLog reports whether dataDir has a Raft log.
func HasLog(dataDir string) bool {
	return wal.Exist(getLogDirectory(dataDir))
}

func hasEverHadStore(dataDir string) bool {
	_, err := os.Stat(getDiscardedDirectory(dataDir))
	return err == nil || HasLog(dataDir)
}

// checkDisk reports whether the member can resume from its disk. Raft assumes that a voter
// never forgets an entry that it acknowledged, so a disk that is behind what other nodes
// saw on it does not vote. It is kept for `cirrus recover` until another controller leads.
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
	err = m.retryStartStep(ctx, "verify that the store on this disk is current", func() error {
		statuses, err := m.pollBeforeStart(ctx, true)
		if err != nil {
			return err
		}
		m.mergeProgress(statuses)
		hasLeader := findLeader(statuses) != nil
		var recorderError error
		if !hasLeader && defect == nil {
			recorderError = m.readRecorders(ctx)
		}
		if defect == nil {
			defect = m.findDefect(position, statuses)
		}
		switch {
		case hasLeader && defect != nil:
			return nil
		case hasLeader:
			return m.raiseStartCount(ctx, position.memberID, statuses)
		case defect != nil:
			return fmt.Errorf("%w, and no other controller leads the store; %s", defect, recoveryAdvice)
		}
		if err := checkSourceAddress(position, statuses); err != nil && m.canPeersElect(statuses) {
			return fmt.Errorf("%w, and the other controllers have not elected a leader yet", err)
		}
		if err := m.checkEvidence(statuses, recorderError, time.Since(startTime)); err != nil {
			return err
		}
		if recorderError != nil {
			m.expectLateEvidence(position, statuses)
		}
		return m.raiseStartCount(ctx, position.memberID, statuses)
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

// checkPosition returns an error if recorded shows that the log once extended beyond position.
func checkPosition(position logPosition, recorded *clusterv1.LogProgress) error {
	if index := recorded.DurableIndexes[position.memberID]; index > position.lastIndex {
		return fmt.Errorf("the disk was rolled back: its log ends at index %d, but had reached index %d", position.lastIndex, index)
	}
	return nil
}

// findDefect returns the proof, if m.progress or statuses contain one, that the log at position must not vote.
func (m *Member) findDefect(position logPosition, statuses map[string]*PeerStatus) error {
	leader := findLeader(statuses)
	if err := checkPosition(position, m.progress.Get()); err != nil {
		return err
	}
	if count := m.loadStartCount(position.memberID); count > 0 {
		if err := m.checkStartCount(position.memberID, count); err != nil {
			return err
		}
	}
	isSelf := func(member *controllerv1.Member) bool { return member.Id == position.memberID }
	if leader == nil {
		peers := slices.DeleteFunc(slices.Clone(m.ListMembers()), isSelf)
		if CountVoters(peers) < 2 { // They could never elect a leader for a controller that has moved.
			return nil
		}
		return m.checkAddress(position, m.ListMembers())
	}
	members := leader.State.GetMembers()
	if !slices.ContainsFunc(members, isSelf) {
		return fmt.Errorf("member %x on this disk is no longer part of the cluster", position.memberID)
	}
	return cmp.Or(m.checkAddress(position, members), checkSourceAddress(position, statuses), checkPosition(position, &clusterv1.LogProgress{DurableIndexes: leader.AcknowledgedIndexes}))
}

// checkAddress returns an error if members has another address for the member at position. The
// disk may be a clone whose original is paused or partitioned. Both would then vote under one member ID.
func (m *Member) checkAddress(position logPosition, members []*controllerv1.Member) error {
	host, _, _ := net.SplitHostPort(m.config.ClusterAddress)
	for _, member := range members {
		if member.Id != position.memberID {
			continue
		}
		if member.StoreAddress != m.config.StoreAddress {
			return fmt.Errorf("member %x on this disk last ran at %s", position.memberID, member.StoreAddress)
		}
		// With --initial-cluster, a clone has the store address of its original.
		if previousHost, _, err := net.SplitHostPort(member.ClusterAddress); err == nil && previousHost != host {
			return fmt.Errorf("member %x on this disk last ran at %s", position.memberID, member.ClusterAddress)
		}
	}
	return nil
}

// checkEvidence returns nil if enough nodes have answered to trust the disk without a
// leader. recorderError is the result of readRecorders.
func (m *Member) checkEvidence(statuses map[string]*PeerStatus, recorderError error, elapsed time.Duration) error {
	members := m.ListMembers()
	var absent []string
	for _, member := range members {
		if !member.IsLearner && member.Name != m.config.Name && statuses[member.Name] == nil {
			absent = append(absent, member.Name)
		}
	}
	switch {
	case len(absent) == 0 && elapsed <= absentPeerTimeout && !errors.Is(recorderError, errNoRecorders):
		return recorderError
	case len(absent) == 0:
		return nil
	case recorderError != nil:
		return fmt.Errorf("cannot exclude a rollback of this disk: controllers %v do not answer, and %w; %s", absent, recorderError, recoveryAdvice)
	case elapsed <= absentPeerTimeout || 2*len(absent) >= CountVoters(members):
		return fmt.Errorf("controllers %v do not answer", absent)
	}
	return nil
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
