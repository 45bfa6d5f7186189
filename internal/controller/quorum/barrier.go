package quorum

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/controller/store"
)

const (
	// minIndexPollInterval is the first delay of WaitForIndex. etcd exports no notification for an index.
	minIndexPollInterval = 200 * time.Microsecond
	// barrierTimeout bounds RecordCommits, and recordTimeout each call to a node within it.
	barrierTimeout = 10 * time.Second
	recordTimeout  = 5 * time.Second
	// backgroundInterval is how soon the leader records the writes that no client waits for.
	backgroundInterval = 100 * time.Millisecond
	// refreshInterval is how soon an idle cluster repeats its progress, for nodes that missed or lost it.
	refreshInterval = 2 * time.Second
)

// Barrier makes committed writes survive the rollback of controllers' disks. It stores which
// members have them on other nodes, so those members never again vote without them.
type Barrier struct {
	member         *Member
	store          *store.Store
	hasNodeChanged atomic.Bool
	suspicions     suspicionTimes
	// hasLastWriteFailed maps a node's name to a bool.
	hasLastWriteFailed sync.Map

	// roundSlot is held during a round, and guards the description of the last successful one.
	roundSlot     *semaphore.Weighted
	recordedIndex uint64
	recordedSet   *clusterv1.RecorderRecord
	recordedAt    time.Time
}

// NewBarrier returns the barrier of a member that has started, whose store is s.
func NewBarrier(member *Member, s *store.Store) *Barrier {
	b := &Barrier{member: member, store: s, roundSlot: semaphore.NewWeighted(1)}
	s.Nodes.Observe(func(name string, _, record *clusterv1.NodeRecord) {
		b.suspicions.observeNode(name, record)
		b.hasNodeChanged.Store(true)
	})
	member.barrier.Store(b)
	return b
}

// RecordCommits returns nil once every write that this controller has seen committed may
// be acknowledged. Concurrent calls share a round.
func (b *Barrier) RecordCommits(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, barrierTimeout)
	defer cancel()
	index := b.member.server.Load().etcd.Server.CommittedIndex()
	var cause error
	err := retryUntilSuccess(ctx, "record the store's progress", func() error {
		if err := b.roundSlot.Acquire(ctx, 1); err != nil {
			return cmp.Or(cause, err)
		}
		defer b.roundSlot.Release(1)
		if b.store.Recorders.Get(store.SingletonKey) == nil { // Run may not have seen the first node yet.
			if err := b.startSetChange(ctx); err != nil {
				return err
			}
		}
		recorders := b.store.Recorders.Get(store.SingletonKey)
		if b.recordedIndex >= index && b.recordedSet == recorders && time.Since(b.recordedAt) < refreshInterval {
			return nil
		}
		err := b.runRoundLocked(ctx, recorders)
		if err == nil || cause == nil || ctx.Err() == nil { // An interrupted round would blame every node.
			cause = err
		}
		return cause
	})
	if err != nil {
		return rpcerror.NewUnavailable("the change is committed but not acknowledged: cannot %w", err)
	}
	return nil
}

// runRoundLocked waits until a majority of the voters has the committed log. It then stores
// that fact on a majority of the voters and a write quorum of recorders, or else on every voter.
func (b *Barrier) runRoundLocked(ctx context.Context, recorders *clusterv1.RecorderRecord) error {
	m := b.member
	index := m.server.Load().etcd.Server.CommittedIndex()
	m.progress.MergeOrReplace(&clusterv1.LogProgress{ClusterId: b.store.Cluster.Get(store.SingletonKey).GetClusterId(), Recorders: recorders})
	var voters []*clusterv1.NodeEndpoint
	memberIDs := map[string]uint64{}
	for _, member := range m.ListMembers() {
		if !member.IsLearner {
			voters = append(voters, &clusterv1.NodeEndpoint{Name: member.Name, Role: clusterv1.NodeRole_NODE_ROLE_CONTROLLER, ClusterAddress: member.ClusterAddress})
			memberIDs[member.Name] = member.Id
		}
	}
	// The calls outlive the round, so that the nodes outside its quorum advance too.
	callContext := context.WithoutCancel(ctx)
	isMajority := func(answered nameSet) bool { return 2*answered.countNodes(voters) > len(voters) }
	answered := callNodes(ctx, voters, func(voter *clusterv1.NodeEndpoint) error {
		return m.waitForVoter(callContext, voter, memberIDs[voter.Name], index)
	}, isMajority)
	if !isMajority(answered) {
		return fmt.Errorf("controllers %v do not confirm log index %d", answered.listMissing(voters), index)
	}

	targets, current := slices.Concat(voters, listRecorders(recorders)), m.progress.Get()
	if _, err := b.store.Sync(ctx); err != nil { // for checkLateEvidence; it also fails after a rollback
		return err
	}
	isOnEveryVoter := func(answered nameSet) bool { return answered.countNodes(voters) == len(voters) }
	isOnQuorums := func(answered nameSet) bool {
		return isMajority(answered) && hasQuorum(recorders, answered, computeWriteQuorum)
	}
	// A round waits for a silent recorder once, and not again until it has answered.
	mayReachQuorum := hasQuorum(recorders, b.listResponsive(targets), computeWriteQuorum)
	isRecorded := func(answered nameSet) bool {
		return isOnQuorums(answered) || (!mayReachQuorum && isOnEveryVoter(answered))
	}
	answered = callNodes(ctx, targets, func(target *clusterv1.NodeEndpoint) error {
		err := b.writeProgress(callContext, target, current)
		b.hasLastWriteFailed.Store(target.Name, err != nil)
		return err
	}, isRecorded)
	if !isOnQuorums(answered) && !isOnEveryVoter(answered) {
		return fmt.Errorf("nodes %v do not answer; start them, or remove a lost controller with cirrus node remove", answered.listMissing(targets))
	}
	b.recordedIndex, b.recordedSet, b.recordedAt = index, recorders, time.Now()
	return nil
}

func (b *Barrier) listResponsive(targets []*clusterv1.NodeEndpoint) nameSet {
	responsive := nameSet{}
	for _, target := range targets {
		hasFailed, _ := b.hasLastWriteFailed.Load(target.Name)
		responsive[target.Name] = hasFailed != true
	}
	return responsive
}

// waitForVoter adds to m.progress that the voter's log has reached index.
func (m *Member) waitForVoter(ctx context.Context, voter *clusterv1.NodeEndpoint, memberID, index uint64) error {
	return m.getNodeClient(voter).Call(ctx, recordTimeout, func(ctx context.Context, services nodeServices) error {
		_, err := services.WaitForIndex(ctx, connect.NewRequest(&controllerv1.WaitForIndexRequest{
			MemberId: memberID, Index: index, CallerMemberId: uint64(m.server.Load().etcd.Server.MemberID()), CallerStartCount: m.startCount.Load(),
		}))
		if err == nil {
			m.progress.Merge(&clusterv1.LogProgress{DurableIndexes: map[uint64]uint64{memberID: index}})
		}
		return err
	})
}

func (b *Barrier) writeProgress(ctx context.Context, target *clusterv1.NodeEndpoint, current *clusterv1.LogProgress) error {
	if err := b.member.checkLateEvidence(ctx, b.store, target); err != nil {
		return err
	}
	return b.member.getNodeClient(target).Call(ctx, recordTimeout, func(ctx context.Context, services nodeServices) error {
		_, err := services.RecordProgress(ctx, connect.NewRequest(current))
		return err
	})
}

// Run maintains the set of recorders and records all writes while this controller leads. It returns nil when ctx ends.
func (b *Barrier) Run(ctx context.Context) error {
	b.member.progress.MergeOrReplace(&clusterv1.LogProgress{ClusterId: b.store.Cluster.Get(store.SingletonKey).GetClusterId()})
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(backgroundInterval):
		}
		if !b.store.IsLeader() {
			continue
		}
		if err := b.updateRecorders(ctx); err != nil {
			b.hasNodeChanged.Store(true)
			slog.Debug("cannot update the recorders", "error", err)
		}
	}
}

// updateRecorders changes the set in two steps, as Raft's joint consensus does. Between
// them both sets store the change, so a disk that knows only the previous set finds the current one.
func (b *Barrier) updateRecorders(ctx context.Context) error {
	hasExpired := func(recorder *clusterv1.NodeEndpoint) bool { return b.suspicions.hasExpired(recorder.Name) }
	if b.hasNodeChanged.Swap(false) || slices.ContainsFunc(b.store.Recorders.Get(store.SingletonKey).GetCurrent(), hasExpired) {
		if err := b.startSetChange(ctx); err != nil {
			return err
		}
	}
	record := b.store.Recorders.Get(store.SingletonKey)
	if err := b.RecordCommits(ctx); err != nil || len(record.GetPrevious()) == 0 {
		return err
	}
	return b.replaceRecord(ctx, record, &clusterv1.RecorderRecord{Current: record.Current})
}

// startSetChange stores the set that the node records call for, unless it is the current one.
func (b *Barrier) startSetChange(ctx context.Context) error {
	record := b.store.Recorders.Get(store.SingletonKey)
	selected := retainCrashedRecorders(b.store.Nodes.List(), record.GetCurrent(), b.suspicions.hasExpired)
	if slices.EqualFunc(selected, record.GetCurrent(), func(a, b *clusterv1.NodeEndpoint) bool { return proto.Equal(a, b) }) {
		return nil
	}
	previous := record.GetPrevious()
	if len(previous) == 0 {
		previous = record.GetCurrent()
	}
	return b.replaceRecord(ctx, record, &clusterv1.RecorderRecord{Current: selected, Previous: previous})
}

func (b *Barrier) replaceRecord(ctx context.Context, expected, replacement *clusterv1.RecorderRecord) error {
	txn := b.store.Begin()
	b.store.Recorders.Expect(txn, store.SingletonKey, expected.GetStoreRevision())
	b.store.Recorders.Put(txn, store.SingletonKey, replacement)
	_, err := txn.Commit(ctx)
	return err
}

// WaitForIndex implements controllerv1connect.QuorumServiceHandler. The index must be
// committed: a new leader may truncate any other, and a healthy disk would then look old.
func (m *Member) WaitForIndex(ctx context.Context, request *connect.Request[controllerv1.WaitForIndexRequest]) (*connect.Response[controllerv1.WaitForIndexResponse], error) {
	server := m.server.Load()
	if server == nil || uint64(server.etcd.Server.MemberID()) != request.Msg.MemberId {
		return nil, rpcerror.NewUnavailable("controller %q does not run member %x", m.config.Name, request.Msg.MemberId)
	}
	if m.unstoredStart.Load() != nil {
		return nil, rpcerror.NewUnavailable("controller %q is still starting", m.config.Name)
	}
	// The log of a superseded process can have other entries at the same indexes.
	if err := m.checkStartCount(request.Msg.CallerMemberId, request.Msg.CallerStartCount); err != nil {
		return nil, rpcerror.NewFailedPrecondition("%w", err)
	}
	for delay := minIndexPollInterval; server.etcd.Server.AppliedIndex() < request.Msg.Index; delay = min(delay*5/4, maxRetryDelay) {
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(delay):
		}
	}
	// etcd applies an entry while it still writes the entry to its log. Its Raft loop answers
	// a linearizable read only after that write, so the entry is durable when the read returns.
	return connect.NewResponse(&controllerv1.WaitForIndexResponse{}), server.confirmQuorum(ctx)
}
