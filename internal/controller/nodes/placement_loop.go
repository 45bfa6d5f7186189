package nodes

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/placement"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership/wire"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// The first placement and all balancing wait until no new host has registered
	// for a debounce period, but at most maxDebouncePeriods of them. Otherwise each shard of
	// a starting cluster would move many times. The period grows with that cost.
	minDebouncePeriod      = 250 * time.Millisecond
	debouncePeriodPerShard = 250 * time.Microsecond
	maxDebouncePeriods     = 40
	// balanceMoveInterval paces balancing. A move costs four store writes, and every router receives each.
	balanceMoveInterval = 2 * time.Millisecond
	// minPlanInterval combines changes that arrive together into one plan.
	minPlanInterval      = 10 * time.Millisecond
	shardsPerTransaction = 512
)

// placementLoop applies placement.Plan for one term of leadership.
type placementLoop struct {
	*Service
	verifier  *moveVerifier
	histories map[string]*hostHistory
	// hosts is the input of the last plan, and nodeRevisions the revision of each host's record in it.
	hosts         []placement.Host
	nodeRevisions map[string]int64
	// growthStart and growthEnd delimit the current or last wait for new hosts.
	growthStart, growthEnd time.Time
	// nextBalanceTime is when the moves of the last plan have been paced out.
	nextBalanceTime time.Time
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

func (s *Service) observePlacementInputs() {
	s.store.Nodes.Observe(func(string, *clusterv1.NodeRecord, *clusterv1.NodeRecord) { sendSignal(s.placementSignal) })
	s.store.Shards.Observe(func(_ string, previous, current *clusterv1.ShardRecord) {
		// Homes change holders often, and that never calls for a new plan.
		if previous.GetHome() != current.GetHome() || previous.GetStandby() != current.GetStandby() || previous.GetLeaving() != current.GetLeaving() ||
			!slices.Equal(previous.GetReplicas(), current.GetReplicas()) || !slices.Equal(previous.GetJoining(), current.GetJoining()) {
			s.hasShardChanged.Store(true)
			sendSignal(s.placementSignal)
		}
	})
}

func newPlacementLoop(s *Service) *placementLoop {
	verifier := &moveVerifier{Service: s, movesChanged: make(chan struct{}, 1)}
	return &placementLoop{Service: s, verifier: verifier, histories: map[string]*hostHistory{}, nodeRevisions: map[string]int64{}}
}

func (l *placementLoop) run(ctx context.Context) {
	var verification sync.WaitGroup
	defer verification.Wait()
	verification.Go(func() { l.verifier.run(ctx) })
	for ctx.Err() == nil {
		start := time.Now()
		planDuration, err := l.updatePlacement(ctx)
		if err != nil && ctx.Err() == nil {
			slog.Warn("cannot update the shard placement", "error", err)
			l.hasShardChanged.Store(true)
		}
		// Planning takes at most a third of one core.
		waitForTimeout(ctx, max(minPlanInterval, 2*planDuration))
		timeout := l.config.Timing.RenewInterval
		for _, end := range []time.Time{l.growthEnd, l.nextBalanceTime} {
			if start.Before(end) {
				timeout = min(timeout, time.Until(end))
			}
		}
		select {
		case <-ctx.Done():
		case <-l.placementSignal:
		case <-time.After(timeout):
		}
	}
}

// updatePlacement plans and writes one step, if an input has changed since the last.
func (l *placementLoop) updatePlacement(ctx context.Context) (planDuration time.Duration, err error) {
	if l.store.Cluster.Get(store.SingletonKey) == nil {
		return 0, nil
	}
	start := time.Now()
	hosts := l.listHosts(start)
	isBalancePaused := start.Before(l.growthEnd) || start.Before(l.nextBalanceTime)
	if isBalancePaused {
		if l.store.Shards.Get(store.FormatShardKey(0)) == nil {
			return time.Since(start), nil
		}
		for index := range hosts {
			hosts[index].Condition = max(hosts[index].Condition, placement.Recovering)
		}
	}
	if !l.hasShardChanged.Swap(false) && slices.Equal(hosts, l.hosts) {
		return time.Since(start), nil
	}
	l.hosts = hosts

	layout := naming.GetShardLayout(l.store.Cluster.Get(store.SingletonKey))
	if targetCount := placement.ComputeShardCount(layout, hosts); targetCount > layout.Count && !isBalancePaused {
		l.splitShards(ctx, targetCount)
	}
	start = time.Now()
	records := l.listShards()
	l.verifier.setShards(records)
	shards := make([]placement.Shard, len(records))
	joiningCounts := map[string]int{}
	for index, record := range records {
		for _, name := range record.GetJoining() {
			joiningCounts[name]++
		}
		shards[index] = placement.Shard{
			Index: uint32(index), Replicas: record.GetReplicas(), Home: record.GetHome(), Standby: record.GetStandby(), ReturningHome: record.GetReturningHome(),
			Joining: record.GetJoining(), Leaving: record.GetLeaving(), KeepsLeaving: l.verifier.mustKeepLeaving(record), Holders: record.GetHolders(),
		}
	}
	for name, history := range l.histories {
		history.recordJoiningCount(joiningCounts[name], start)
	}
	changes := placement.Plan(hosts, shards)
	planDuration = time.Since(start)
	if len(changes) >= placement.MaxBalanceMoves && !start.Before(l.nextBalanceTime) {
		l.nextBalanceTime = start.Add(placement.MaxBalanceMoves * balanceMoveInterval)
	}
	for batch := range slices.Chunk(changes, shardsPerTransaction) {
		if err := l.writeShards(ctx, batch, records); err != nil {
			return planDuration, err
		}
	}
	if len(changes) > 0 {
		slog.Info("shard placement changed", "shards", len(changes))
	}
	return planDuration, nil
}

// splitShards makes one paced step towards targetCount. A failure does not delay the repairs that follow it.
func (l *placementLoop) splitShards(ctx context.Context, targetCount uint32) {
	if err := l.store.SplitShards(ctx, targetCount); err == nil {
		slog.Info("shards split", "shard_count", l.store.Cluster.Get(store.SingletonKey).ShardCount, "target_count", targetCount)
	} else if ctx.Err() == nil && !errors.Is(err, store.ErrConflict) {
		slog.Warn("cannot split shards", "target_count", targetCount, "error", err)
	}
	l.nextBalanceTime = time.Now().Add(store.MaxSplitCount * balanceMoveInterval)
	l.hasShardChanged.Store(true)
}

// listShards returns the record of each shard by index, or nil for one that is not placed.
func (l *placementLoop) listShards() (records []*clusterv1.ShardRecord) {
	l.store.View(func(int64) {
		records = make([]*clusterv1.ShardRecord, l.store.Cluster.Get(store.SingletonKey).ShardCount)
		for _, record := range l.store.Shards.List() {
			records[record.Index] = record
		}
	})
	return records
}

func (l *placementLoop) listHosts(now time.Time) []placement.Host {
	hosts := make([]placement.Host, 0, len(l.hosts))
	for _, record := range l.store.Nodes.List() {
		if record.Role != clusterv1.NodeRole_NODE_ROLE_HOST {
			continue
		}
		if l.histories[record.Name] == nil {
			l.histories[record.Name] = &hostHistory{}
			l.extendGrowth(now)
		}
		l.nodeRevisions[record.Name] = record.StoreRevision
		hosts = append(hosts, l.histories[record.Name].describeHost(wire.DecodeRecord(record), now))
	}
	slices.SortFunc(hosts, func(a, b placement.Host) int { return cmp.Compare(a.Name, b.Name) })
	return hosts
}

func (l *placementLoop) extendGrowth(now time.Time) {
	debouncePeriod := max(minDebouncePeriod, debouncePeriodPerShard*time.Duration(l.store.Cluster.Get(store.SingletonKey).GetShardCount()))
	if now.Sub(l.growthEnd) > debouncePeriod {
		l.growthStart = now
	}
	if now.Sub(l.growthStart) < maxDebouncePeriods*debouncePeriod {
		l.growthEnd = now.Add(debouncePeriod)
	}
}

// writeShards stores those of shards whose inputs are still current. planned holds the input records by index.
func (l *placementLoop) writeShards(ctx context.Context, shards []placement.Shard, planned []*clusterv1.ShardRecord) error {
	var homeMoveCount float64
	_, err := l.store.Update(ctx, func(txn *store.Transaction) error {
		homeMoveCount = 0
		deadHosts := map[string]bool{}
		for _, shard := range shards {
			key, previous := store.FormatShardKey(shard.Index), planned[shard.Index]
			droppedHosts := listDroppedHosts(previous, shard)
			if l.store.Shards.Get(key).GetStoreRevision() != previous.GetStoreRevision() || slices.ContainsFunc(droppedHosts, l.hasNodeChanged) ||
				len(deadHosts)+len(droppedHosts) > store.MaxOperationCount-shardsPerTransaction {
				l.hasShardChanged.Store(true)
				continue
			}
			record := &clusterv1.ShardRecord{
				Index: shard.Index, Replicas: shard.Replicas, Home: shard.Home, Standby: shard.Standby, ReturningHome: shard.ReturningHome,
				Joining: shard.Joining, Leaving: shard.Leaving, Holders: shard.Holders,
			}
			store.SetSpreads(record, previous.GetSpreads())
			store.SetFormerHosts(record, previous, time.Now())
			if shard.Home == previous.GetHome() {
				record.Epoch = previous.GetEpoch()
			} else {
				homeMoveCount++
			}
			l.store.Shards.Expect(txn, key, previous.GetStoreRevision())
			l.store.Shards.Put(txn, key, record)
			for _, name := range droppedHosts {
				deadHosts[name] = true
			}
		}
		// A dead host that registers again before this commit can get a grant, and must then stay a holder.
		for name := range deadHosts {
			l.store.Nodes.Expect(txn, name, l.nodeRevisions[name])
		}
		return nil
	})
	if err == nil {
		l.homeMoveCount.Add(homeMoveCount)
	}
	return err
}

func (l *placementLoop) hasNodeChanged(name string) bool {
	return l.store.Nodes.Get(name).GetStoreRevision() != l.nodeRevisions[name]
}

// listDroppedHosts returns the replicas and holders of previous that next does not name.
func listDroppedHosts(previous *clusterv1.ShardRecord, next placement.Shard) []string {
	return slices.DeleteFunc(slices.Concat(previous.GetReplicas(), previous.GetHolders()), func(name string) bool {
		return slices.Contains(next.Replicas, name) || slices.Contains(next.Holders, name)
	})
}
