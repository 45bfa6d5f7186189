package store

import (
	"cmp"
	"context"
	"errors"

	"go.etcd.io/etcd/api/v3/mvccpb"
)

// The bounds of one transaction of PackSpecs. Small ones delay other writes little.
const (
	maxPackedBytes = 512 << 10
	maxPackedCount = 256
)

// PackSpecs moves the specs of the first release into blocks, while the store is in use. After an error, a further call continues.
func (s *Store) PackSpecs(ctx context.Context) error {
	unpacked := s.Specs.unpacked
	txn, byteCount := s.Begin(), 0
	var conflict error
	commitBatch := func() (err error) {
		if len(txn.conditions) > 0 {
			txn.isMigration = true
			_, err = txn.Commit(ctx)
		}
		txn, byteCount = s.Begin(), 0
		if errors.Is(err, ErrConflict) { // A deploy has changed a spec of the batch. The rest of the page is still valid.
			conflict, err = err, nil
		}
		return err
	}
	// Revision zero reads each page at the latest revision, so a compaction does not end the scan.
	err := s.scanPrefix(ctx, unpacked.prefix, 0, func(pair *mvccpb.KeyValue) error {
		spec, err := unpacked.decodeRecord(pair)
		if err != nil {
			return err
		}
		key := string(pair.Key[len(unpacked.prefix):])
		spec.StoreRevision = 0
		unpacked.Expect(txn, key, pair.ModRevision)
		s.Specs.Put(txn, key, spec)
		byteCount += len(pair.Value)
		if byteCount < maxPackedBytes && len(txn.conditions) < maxPackedCount {
			return nil
		}
		return commitBatch()
	})
	if err != nil {
		return err
	}
	err = commitBatch()
	return cmp.Or(err, conflict)
}
