package store

import (
	"context"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// RemovalRetention exceeds the lifetime of a certificate. After it, neither a removed host
// or router can connect, nor any node that was offline during the removal.
const RemovalRetention = pki.CertificateLifetime + 24*time.Hour

// IsRemoved reports whether an operator has removed the node whose certificate has name and joinTime.
// It omits the removals by earlier releases until the leader has added them to the table Removals.
func (s *Store) IsRemoved(name string, joinTime int64) bool {
	removal := s.Removals.Get(name)
	return removal != nil && joinTime <= removal.LastJoinTimeUnixMicros
}

// FindRemoval returns nil if no node of that name was removed. It includes the
// removals by earlier releases, which only set the state in the table Nodes.
func (s *Store) FindRemoval(name string) *clusterv1.RemovalRecord {
	record, removal := s.Nodes.Get(name), s.Removals.Get(name)
	if removal != nil || record.GetState() != clusterv1.NodeState_NODE_STATE_REMOVED {
		return removal
	}
	return &clusterv1.RemovalRecord{Name: name, LastJoinTimeUnixMicros: record.JoinTimeUnixMicros, ExpireTimeUnixMillis: time.Now().Add(RemovalRetention).UnixMilli()}
}

// ComputeJoinTime returns the pki.Peer.JoinTime for a node that joins now. It is after the last
// removal of name, even if the controllers' clocks differ.
func (s *Store) ComputeJoinTime(name string) int64 {
	return max(time.Now().UnixMicro(), s.FindRemoval(name).GetLastJoinTimeUnixMicros()+1)
}

// RevokeNode adds the write that revokes the certificate of a host or router, and every other one that its name has had so far.
func (t *Transaction) RevokeNode(removed pki.Peer) {
	removal := t.store.newRemoval(removed.Name, removed.JoinTime)
	removal.ExpireTimeUnixMillis = time.Now().Add(RemovalRetention).UnixMilli()
	t.store.Removals.Put(t, removed.Name, removal)
}

// RevokeController is RevokeNode for a controller. Its record never expires, because a controller renews its own certificate.
func (t *Transaction) RevokeController(name string, memberID uint64) {
	removal := t.store.newRemoval(name, t.store.Controllers.Get(name).GetJoinTimeUnixMicros())
	removal.MemberId = memberID
	t.store.Removals.Put(t, name, removal)
}

// ExtendRemoval also revokes the certificates that name has had since its removal.
func (s *Store) ExtendRemoval(ctx context.Context, name string) error {
	_, err := s.Update(ctx, func(txn *Transaction) error {
		previous, removal := s.Removals.Get(name), s.newRemoval(name, 0)
		if previous.GetExpireTimeUnixMillis() != 0 {
			removal.ExpireTimeUnixMillis = time.Now().Add(RemovalRetention).UnixMilli()
		}
		s.Removals.Expect(txn, name, previous.GetStoreRevision())
		s.Removals.Put(txn, name, removal)
		return nil
	})
	return err
}

func (s *Store) newRemoval(name string, joinTime int64) *clusterv1.RemovalRecord {
	return &clusterv1.RemovalRecord{Name: name, LastJoinTimeUnixMicros: max(joinTime, s.ComputeJoinTime(name))}
}
