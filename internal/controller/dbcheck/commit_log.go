package dbcheck

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/client/pkg/v3/types"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.etcd.io/etcd/server/v3/storage"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"
	"google.golang.org/protobuf/proto"
)

// CommitLog prepares a stopped member for etcd's ForceNewCluster, which removes all other members.
//
// etcd discards the entries above the stored commit index, but does not sync that index, so they may have been
// acknowledged. CommitLog marks every entry as committed. It also promotes a learner, or no voter would remain.
func CommitLog(directory string) error {
	log, err := readLogSuffix(directory)
	if err != nil {
		return err
	}
	var metadata etcdserverpb.Metadata
	if err := proto.Unmarshal(log.header, &metadata); err != nil {
		return err
	}
	database, err := scanFile(datadir.ToBackendFileName(directory), checksum{})
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	memberID := metadata.GetNodeID()
	if slices.Contains(database.removedIDs, types.ID(memberID).String()) || log.hasRemovalOf(memberID) {
		return fmt.Errorf("member %x on this disk was removed from the cluster", memberID)
	}
	if log.getLastIndex() == 0 {
		return errors.New("the controller had not received any record yet")
	}
	var promotions []*raftpb.Entry
	start := &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{ConfState: log.start.ConfState}}
	term := max(log.state.GetTerm(), log.getLastTerm())
	// etcd adds a member that the log does not list, and ignores the promotion of a voter.
	if !slices.Contains(database.voterIDs, memberID) && slices.Contains(storage.GetEffectiveNodeIDsFromWALEntries(zap.NewNop(), start, log.entries), memberID) {
		data, err := encodePromotion(memberID)
		if err != nil {
			return err
		}
		promotions = append(promotions, &raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Term: &term, Index: new(log.getLastIndex() + 1), Data: data})
	}
	state := &raftpb.HardState{Term: &term, Vote: new(log.state.GetVote()), Commit: new(log.getLastIndex() + uint64(len(promotions)))}
	return appendToLog(directory, log.start, state, promotions)
}

func (l *raftLog) hasRemovalOf(memberID uint64) bool {
	return slices.ContainsFunc(l.entries, func(entry *raftpb.Entry) bool {
		change := &raftpb.ConfChange{}
		return entry.GetType() == raftpb.EntryConfChange && proto.Unmarshal(entry.Data, change) == nil &&
			change.GetType() == raftpb.ConfChangeRemoveNode && change.GetNodeId() == memberID
	})
}

func encodePromotion(memberID uint64) ([]byte, error) {
	description, err := json.Marshal(membership.ConfigChangeContext{Member: membership.Member{ID: types.ID(memberID)}, IsPromote: true})
	if err != nil {
		return nil, err
	}
	return proto.Marshal(&raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: &memberID, Context: description})
}
