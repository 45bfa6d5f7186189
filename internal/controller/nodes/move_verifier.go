package nodes

import (
	"context"
	"slices"
	"sync"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// The delay before the replicas of an unverified move are asked again doubles between these bounds.
const (
	minMoveQueryBackoff = 50 * time.Millisecond
	maxMoveQueryBackoff = 5 * time.Second
)

// moveVerifier decides when a move may drop its leaving replica. It asks the hosts in its own goroutine, so no repair waits for an answer.
type moveVerifier struct {
	*Service
	movesChanged chan struct{}

	mutex sync.Mutex
	// moves has the shards with a leaving replica and no joining one, and verifiedMoves, by index, those that may drop it.
	moves         []*clusterv1.ShardRecord
	verifiedMoves map[uint32]*clusterv1.ShardRecord
}

func isSameMove(a, b *clusterv1.ShardRecord) bool {
	return a.GetIndex() == b.GetIndex() && a.GetLeaving() == b.GetLeaving() && slices.Equal(a.GetReplicas(), b.GetReplicas())
}

// setShards takes the input of a plan. Its elements may be nil.
func (v *moveVerifier) setShards(shards []*clusterv1.ShardRecord) {
	var moves []*clusterv1.ShardRecord
	for _, shard := range shards {
		if shard.GetLeaving() != "" && len(shard.Joining) == 0 {
			moves = append(moves, shard)
		}
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	if !slices.EqualFunc(moves, v.moves, isSameMove) {
		v.moves = moves
		sendSignal(v.movesChanged)
	}
}

// mustKeepLeaving returns the value of placement.Shard.KeepsLeaving for shard, which may be nil.
func (v *moveVerifier) mustKeepLeaving(shard *clusterv1.ShardRecord) bool {
	if v.config.ListFailedRebuilds == nil || shard.GetLeaving() == "" {
		return false
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return !isSameMove(shard, v.verifiedMoves[shard.Index])
}

func (v *moveVerifier) run(ctx context.Context) {
	var retry <-chan time.Time
	for backoff := minMoveQueryBackoff; v.config.ListFailedRebuilds != nil; backoff = min(2*backoff, maxMoveQueryBackoff) {
		select {
		case <-ctx.Done():
			return
		case <-v.movesChanged:
			backoff = minMoveQueryBackoff
		case <-retry:
		}
		v.mutex.Lock()
		moves := v.moves
		v.mutex.Unlock()
		verifiedMoves := v.verifyMoves(ctx, moves)
		v.mutex.Lock()
		v.verifiedMoves = verifiedMoves
		v.mutex.Unlock()
		if len(verifiedMoves) > 0 {
			v.hasShardChanged.Store(true)
			sendSignal(v.placementSignal)
		}
		if len(moves) > 0 {
			retry = time.After(backoff)
		}
	}
}

// verifyMoves returns, by index, those of moves whose staying replicas have all answered, and lack no service that the leaving one may have.
func (v *moveVerifier) verifyMoves(ctx context.Context, moves []*clusterv1.ShardRecord) map[uint32]*clusterv1.ShardRecord {
	reports := v.queryFailedRebuilds(ctx, moves)
	verifiedMoves := map[uint32]*clusterv1.ShardRecord{}
	for _, shard := range moves {
		if len(v.listSuccessorReports(reports, shard.Leaving, shard)) == len(shard.Replicas)-1 {
			verifiedMoves[shard.Index] = shard
		}
	}
	for name, report := range reports {
		for serviceKey := range report {
			shard := verifiedMoves[v.store.FindShard(serviceKey).GetIndex()]
			if slices.Contains(shard.GetReplicas(), name) && reports[shard.Leaving][serviceKey] == copyPresent {
				delete(verifiedMoves, shard.Index)
			}
		}
	}
	return verifiedMoves
}
