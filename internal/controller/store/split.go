package store

import (
	"context"

	"google.golang.org/protobuf/proto"

	"cirrus.example/cirrus/internal/model/naming"
)

// MaxSplitCount bounds the shards that one transaction splits.
const MaxSplitCount = 256

// SplitShards raises the shard count towards targetCount in one transaction, by at most MaxSplitCount if
// the shards are placed. Both halves of a shard keep all its hosts, so no file is copied and deploys wait
// for the same hosts. Both get a new epoch, so no ballot spans two sets of services.
func (s *Store) SplitShards(ctx context.Context, targetCount uint32) error {
	txn := s.Begin()
	cluster := proto.CloneOf(s.Cluster.Get(SingletonKey))
	layout := naming.GetShardLayout(cluster)
	if targetCount <= layout.Count {
		return nil
	}
	cluster.InitialShardCount, cluster.ShardCount = layout.InitialCount, targetCount
	if firstKey := FormatShardKey(0); s.Shards.Get(firstKey) == nil { // Shard 0 is placed first.
		s.Shards.Expect(txn, firstKey, 0)
	} else {
		cluster.ShardCount = min(targetCount, 2*layout.ComputeBaseCount(), layout.Count+MaxSplitCount)
		for index := layout.Count; index < cluster.ShardCount; index++ {
			s.splitShard(txn, layout.FindAncestor(index), index)
		}
	}
	s.Cluster.Expect(txn, SingletonKey, cluster.StoreRevision)
	s.Cluster.Put(txn, SingletonKey, cluster)
	_, err := txn.Commit(ctx)
	return err
}

func (s *Store) splitShard(txn *Transaction, sourceIndex, newIndex uint32) {
	source := s.Shards.Get(FormatShardKey(sourceIndex))
	s.Shards.Expect(txn, FormatShardKey(sourceIndex), source.GetStoreRevision())
	if source == nil {
		return
	}
	for _, index := range []uint32{sourceIndex, newIndex} {
		half := proto.CloneOf(source)
		half.Index, half.Epoch = index, 0
		s.Shards.Put(txn, FormatShardKey(index), half)
	}
}
