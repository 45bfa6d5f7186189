package quorum

import (
	"cmp"
	"context"
	"fmt"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

// ConfirmStore returns nil if a read quorum of the recorders answers, and nothing proves that s was
// rolled back. Controllers can start without that, but must then delete nothing outside their own disks.
func (m *Member) ConfirmStore(ctx context.Context, s *store.Store) error {
	recorders := s.Recorders.Get(store.SingletonKey)
	if len(recorders.GetCurrent()) == 0 {
		return errNoRecorders
	}
	isReadQuorum := func(answered nameSet) bool { return hasQuorum(recorders, answered, computeReadQuorum) }
	answered := callNodes(ctx, listRecorders(recorders), func(recorder *clusterv1.NodeEndpoint) error {
		_, err := m.readProgress(ctx, recorder)
		return cmp.Or(err, m.checkLateEvidence(ctx, s, recorder))
	}, isReadQuorum)
	if !isReadQuorum(answered) {
		return fmt.Errorf("nodes %v do not confirm that the store is current", answered.listMissing(listRecorders(recorders)))
	}
	_, err := s.Sync(ctx)
	return err
}
