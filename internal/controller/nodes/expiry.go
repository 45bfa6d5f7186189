package nodes

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

const (
	removedRecordRetention = store.RemovalRetention
	expiryInterval         = time.Minute
)

func (s *Service) runExpiry(ctx context.Context) {
	for s.storeMissingRemovals(ctx) != nil && waitForTimeout(ctx, time.Second) {
		slog.Debug("cannot store the removals of an earlier release; retrying")
	}
	for waitForTimeout(ctx, expiryInterval) {
		if err := errors.Join(s.expireRemovedNodes(ctx, time.Now()), s.expireRemovals(ctx, time.Now())); err != nil && ctx.Err() == nil {
			slog.Warn("cannot expire the records of removed nodes", "error", err)
		}
	}
}

// expireRemovedNodes processes up to nodesPerTransaction records of removed nodes that nothing refers
// to. It reduces each to a tombstone, and deletes the tombstone after removedRecordRetention.
func (s *Service) expireRemovedNodes(ctx context.Context, now time.Time) error {
	due := slices.DeleteFunc(s.store.Nodes.List(), func(record *clusterv1.NodeRecord) bool {
		mayHaveRequests := record.Role == clusterv1.NodeRole_NODE_ROLE_ROUTER && !record.OpenSlotsKnown
		return record.State != clusterv1.NodeState_NODE_STATE_REMOVED || mayHaveRequests || now.UnixMilli() < record.ExpireTimeUnixMillis
	})
	if len(due) == 0 {
		return nil
	}
	isReferenced := s.collectReferencedNodes()
	due = slices.DeleteFunc(due, func(record *clusterv1.NodeRecord) bool { return isReferenced[record.Name] })
	txn := s.store.Begin()
	for _, record := range due[:min(len(due), nodesPerTransaction)] {
		s.store.Nodes.Expect(txn, record.Name, record.StoreRevision)
		if record.ExpireTimeUnixMillis != 0 {
			s.store.Nodes.Delete(txn, record.Name)
			s.store.DrainCancellations.Delete(txn, record.Name)
			continue
		}
		s.store.UsageCursors.Delete(txn, record.Name)
		s.store.Nodes.Put(txn, record.Name, &clusterv1.NodeRecord{
			Name: record.Name, Role: record.Role, State: record.State, Incarnation: record.Incarnation, DiskId: record.DiskId, JoinTimeUnixMicros: record.JoinTimeUnixMicros,
			OpenSlotsKnown: record.OpenSlotsKnown, ExpireTimeUnixMillis: now.Add(removedRecordRetention).UnixMilli(),
		})
	}
	_, err := txn.Commit(ctx)
	return err
}

// storeMissingRemovals adds the nodes that an earlier release removed to the table Removals, from which hosts and routers learn of them.
func (s *Service) storeMissingRemovals(ctx context.Context) error {
	for _, name := range s.store.Nodes.ListKeys() {
		if removal := s.store.FindRemoval(name); removal != nil && removal.StoreRevision == 0 {
			// A controller of that release would give a successor the join time that this revokes.
			if s.config.IsUpgradeComplete != nil && !s.config.IsUpgradeComplete(ctx) {
				return errors.New("a controller is down or has an earlier release")
			}
			txn := s.store.Begin()
			s.store.Removals.Expect(txn, name, 0)
			s.store.Removals.Put(txn, name, removal)
			if _, err := txn.Commit(ctx); err != nil {
				return err
			}
		}
	}
	return nil
}

// expireRemovals deletes up to nodesPerTransaction records that revoke only expired certificates.
func (s *Service) expireRemovals(ctx context.Context, now time.Time) error {
	due := slices.DeleteFunc(s.store.Removals.List(), func(removal *clusterv1.RemovalRecord) bool {
		return removal.ExpireTimeUnixMillis == 0 || now.UnixMilli() < removal.ExpireTimeUnixMillis
	})
	if len(due) == 0 {
		return nil
	}
	txn := s.store.Begin()
	for _, removal := range due[:min(len(due), nodesPerTransaction)] {
		s.store.Removals.Expect(txn, removal.Name, removal.StoreRevision)
		s.store.Removals.Delete(txn, removal.Name)
	}
	_, err := txn.Commit(ctx)
	return err
}

func (s *Service) collectReferencedNodes() map[string]bool {
	isReferenced := map[string]bool{}
	for _, shard := range s.store.Shards.List() {
		for _, name := range store.ListShardHosts(shard) {
			isReferenced[name] = true
		}
	}
	witnesses := s.store.Witnesses.Get(store.SingletonKey)
	for _, set := range append([]*clusterv1.WitnessSet{witnesses.GetCurrent()}, witnesses.GetRetired()...) {
		for _, member := range set.GetMembers() {
			isReferenced[member.Name] = true
		}
		for _, name := range set.GetHosts() {
			isReferenced[name] = true
		}
	}
	return isReferenced
}
