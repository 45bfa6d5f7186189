package usage

import (
	"context"
	"slices"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
)

// DeleteRecords deletes the usage records with the given keys, and keeps their counts in the cluster's total.
func DeleteRecords(ctx context.Context, s *store.Store, keys []string) error {
	// Each key needs a condition and an operation, as does unattributedKey.
	for batch := range slices.Chunk(keys, store.MaxOperationCount/4) {
		_, err := s.Update(ctx, func(txn *store.Transaction) error {
			unattributed := s.Usage.Get(unattributedKey)
			sum := parseRecord(unattributed)
			for _, key := range batch {
				record := s.Usage.Get(key)
				sum.requestCount += record.GetRequestCount()
				sum.wakeCount += record.GetWakeCount()
				sum.instanceSeconds += record.GetInstanceSeconds()
				s.Usage.Expect(txn, key, record.GetStoreRevision())
				s.Usage.Delete(txn, key)
			}
			s.Usage.Expect(txn, unattributedKey, unattributed.GetStoreRevision())
			s.Usage.Put(txn, unattributedKey, addIncrement(sum, &clusterv1.ServiceUsage{}))
			return nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}
