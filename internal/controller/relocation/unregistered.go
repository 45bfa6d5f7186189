package relocation

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"cirrus.example/cirrus/internal/controller/store"
)

// DrainNode starts or cancels the drain of a former node, with effect from its registration.
// It does nothing, and reports false, unless the node is a former one that has never registered.
func (a *Announcer) DrainNode(ctx context.Context, name string, isDraining bool) (isFound bool, err error) {
	_, err = a.Store.Update(ctx, func(txn *store.Transaction) error {
		record := proto.CloneOf(a.Store.FormerNodes.Get(name))
		isFound = record != nil && a.Store.Nodes.Get(name) == nil
		if isFound {
			record.DrainRequested, record.RemovalRequested = isDraining, record.RemovalRequested && isDraining
			a.Store.Nodes.Expect(txn, name, 0)
			a.Store.FormerNodes.Expect(txn, name, record.StoreRevision)
			a.Store.FormerNodes.Put(txn, name, record)
		}
		return nil
	})
	return isFound, err
}

// RevokeUnknownNode revokes a name that no listed node has, if the cluster was restored within the lifetime of a
// certificate. Neither the backup nor any node's report has a node that joined and was removed after the backup.
func (a *Announcer) RevokeUnknownNode(ctx context.Context, name string) (isRevoked bool, err error) {
	if time.Since(time.UnixMilli(a.Store.Cluster.Get(store.SingletonKey).GetRestoreTimeUnixMillis())) > store.RemovalRetention {
		return false, nil
	}
	txn := a.Store.Begin()
	a.Store.Nodes.Expect(txn, name, 0)
	a.Store.FormerNodes.Expect(txn, name, 0)
	// cirrus recover keeps the records of the members that it drops.
	a.Store.Controllers.Expect(txn, name, a.Store.Controllers.Get(name).GetStoreRevision())
	txn.RevokeController(name, 0) // The role is unknown, so the record must not expire.
	_, err = txn.Commit(ctx)
	return true, err
}
