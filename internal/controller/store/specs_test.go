package store_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func measureRecords(t *testing.T, s *store.Store, prefix string) (recordCount, byteCount int) {
	require.NoError(t, s.Export(t.Context(), s.GetRevision(), func(key string, value []byte) error {
		if strings.HasPrefix(key, prefix) {
			recordCount, byteCount = recordCount+1, byteCount+len(value)
		}
		return nil
	}))
	return recordCount, byteCount
}

func TestTenRevisionsTakeLessThanTwoEnvironments(t *testing.T) {
	t.Parallel()
	s := storetest.Open(t)
	storetest.WriteBatches(t, s, 1, func(s *store.Store, txn *store.Transaction, _ int) { putDeployedService(s, txn, "web") })
	recordCount, byteCount := measureRecords(t, s, "spec")
	require.Equal(t, 1, recordCount)
	require.Less(t, byteCount, 2*2048)
}

func TestPackingAFullStoreLosesNoSpecAndRestoresNoDeletedOne(t *testing.T) {
	t.Parallel()
	const specCount = 2000
	s := storetest.Open(t)
	formatKey := func(index int) string { return store.FormatSpecKey(fmt.Sprint("web-", index/40), uint64(index%40)) }
	storetest.WriteBatches(t, s, specCount, func(_ *store.Store, txn *store.Transaction, index int) {
		value, err := proto.Marshal(&controllerv1.RevisionSpec{ArtifactDigest: formatKey(index)})
		require.NoError(t, err)
		txn.Import("specs/"+formatKey(index), value)
	})
	s.LimitGrowth(func() error { return store.ErrFull })
	requireDigest := func(index int, expected string) {
		spec, err := s.Specs.Read(t.Context(), formatKey(index))
		require.NoError(t, err)
		require.Equal(t, expected, spec.GetArtifactDigest())
	}
	var packers errgroup.Group
	for range 2 {
		packers.Go(func() error {
			return store.RetryConflicts(t.Context(), func() error { return s.PackSpecs(t.Context()) })
		})
	}
	for index := 0; index < specCount; index += 50 {
		requireDigest(index, formatKey(index))
		_, err := s.Update(t.Context(), func(txn *store.Transaction) error {
			s.Specs.Delete(txn, formatKey(index))
			s.Specs.Put(txn, formatKey(index+1), &controllerv1.RevisionSpec{ArtifactDigest: "changed"})
			return nil
		})
		require.NoError(t, err)
	}
	require.NoError(t, packers.Wait())
	for index := range specCount {
		requireDigest(index, []string{"", "changed", formatKey(index)}[min(index%50, 2)])
	}
	unpackedCount, _ := measureRecords(t, s, "specs/")
	require.Zero(t, unpackedCount)

	txn := s.Begin()
	s.Specs.Put(txn, formatKey(50), &controllerv1.RevisionSpec{})
	_, err := txn.Commit(t.Context())
	require.ErrorIs(t, err, store.ErrFull)

	storetest.WriteBatches(t, s, specCount, func(_ *store.Store, txn *store.Transaction, index int) { s.Specs.Delete(txn, formatKey(index)) })
	blockCount, _ := measureRecords(t, s, "spec")
	require.Zero(t, blockCount)
}
