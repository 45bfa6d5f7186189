package domains

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

const pushParallelism = 32

// ListTombstones returns the records of the domains that were deleted up to maxRevision.
func (r *Registry) ListTombstones(maxRevision int64) []*clusterv1.DomainRecord {
	return slices.DeleteFunc(r.store.Domains.List(), func(record *clusterv1.DomainRecord) bool {
		return !record.Deleted || record.StoreRevision > maxRevision
	})
}

// DeleteTombstones deletes those of tombstones that are unchanged. It first completes
// their pushes, since the next owner of a name would otherwise not wait for them.
func (r *Registry) DeleteTombstones(ctx context.Context, tombstones []*clusterv1.DomainRecord) error {
	var serviceKeys []string
	for _, record := range tombstones {
		serviceKeys = append(serviceKeys, record.PreviousServiceKeys...)
	}
	slices.Sort(serviceKeys)
	var pushes errgroup.Group
	pushes.SetLimit(pushParallelism)
	for _, key := range slices.Compact(serviceKeys) {
		pushes.Go(func() error { return r.pushRecord(ctx, key) })
	}
	if err := pushes.Wait(); err != nil {
		return err
	}
	for batch := range slices.Chunk(tombstones, store.MaxOperationCount/4) {
		_, err := r.store.Update(ctx, func(txn *store.Transaction) error {
			for _, record := range batch {
				if r.store.Domains.Get(record.Name).GetStoreRevision() == record.StoreRevision {
					r.store.Domains.Expect(txn, record.Name, record.StoreRevision)
					r.store.Domains.Delete(txn, record.Name)
				}
			}
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
