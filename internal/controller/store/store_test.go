package store_test

import (
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestZeroEpochBecomesRevisionOfWrite(t *testing.T) {
	s := storetest.Open(t)
	first := storetest.Put(t, s, s.Shards, "0", &clusterv1.ShardRecord{Home: "a"})
	second := storetest.Put(t, s, s.Shards, "0", proto.CloneOf(s.Shards.Get("0")))
	require.Equal(t, first, s.Shards.Get("0").Epoch)
	require.Equal(t, second, s.Shards.Get("0").StoreRevision)
}

func TestFailedConditionWritesNothing(t *testing.T) {
	s := storetest.Open(t)
	storetest.Put(t, s, s.Nodes, "a", &clusterv1.NodeRecord{Name: "a"})
	txn := s.Begin()
	s.Nodes.Expect(txn, "a", 0)
	s.Nodes.Put(txn, "b", &clusterv1.NodeRecord{Name: "b"})
	_, err := txn.Commit(t.Context())
	require.ErrorIs(t, err, store.ErrConflict)
	require.Nil(t, s.Nodes.Get("b"))
}

func TestConcurrentUpdatesAreObservedInOrder(t *testing.T) {
	const writerCount = 20
	s := storetest.Open(t)
	s.Services.Observe(func(_ string, previous, current store.EncodedRecord[*clusterv1.ServiceRecord]) {
		assert.Equal(t, previous.Decode().GetLastRevision()+1, current.Decode().LastRevision)
	})
	var writers sync.WaitGroup
	for range writerCount {
		writers.Go(func() {
			_, err := s.Update(t.Context(), func(txn *store.Transaction) error {
				current := s.Services.Get("a")
				s.Services.Expect(txn, "a", current.GetStoreRevision())
				s.Services.Put(txn, "a", &clusterv1.ServiceRecord{LastRevision: current.GetLastRevision() + 1})
				return nil
			})
			assert.NoError(t, err)
		})
	}
	writers.Wait()
	require.EqualValues(t, writerCount, s.Services.Get("a").LastRevision)
}

func TestScanReadsOneRevision(t *testing.T) {
	s := storetest.Open(t)
	var revisions []int64
	for index := range 3 {
		revisions = append(revisions, storetest.Put(t, s, s.Nodes, strconv.Itoa(index), &clusterv1.NodeRecord{}))
	}
	var keys []string
	require.NoError(t, s.Nodes.Scan(t.Context(), "", revisions[1], func(key string, _ *clusterv1.NodeRecord) error {
		keys = append(keys, key)
		return nil
	}))
	require.Equal(t, []string{"0", "1"}, keys)
}

func TestEncodedRecordHasRevisionOfItsWrite(t *testing.T) {
	s := storetest.Open(t)
	require.Nil(t, s.Services.Get("a"))
	revision := storetest.Put(t, s, s.Services, "a", &clusterv1.ServiceRecord{})
	s.Services.Get("a").Deleted = true
	expected := &clusterv1.ServiceRecord{StoreRevision: revision, Generation: revision, CreateRevision: revision}
	require.True(t, proto.Equal(expected, s.Services.Get("a")), s.Services.Get("a"))
}

func TestReloadNotifiesOnlyDifferences(t *testing.T) {
	server, err := quorum.StartStandalone(t.Context(), t.TempDir(), "test")
	require.NoError(t, err)
	defer server.Close()
	putValue := func(key, value string) int64 {
		response, err := server.Client.Put(t.Context(), "usage/"+key, value)
		require.NoError(t, err)
		return response.Header.Revision
	}
	putValue("unchanged", "")
	changedRevision, deletedRevision := putValue("changed", ""), putValue("deleted", "")
	s, err := store.Open(t.Context(), server.Client, server.IsLeader)
	require.NoError(t, err)
	s.Close()
	observed := map[string][2]int64{}
	s.Usage.Observe(func(key string, previous, current store.EncodedRecord[*controllerv1.UsageRecord]) {
		observed[key] = [2]int64{previous.GetStoreRevision(), current.GetStoreRevision()}
	})
	clear(observed)

	expected := map[string][2]int64{"changed": {changedRevision, putValue("changed", "")}, "created": {0, putValue("created", "")}, "deleted": {deletedRevision, 0}}
	_, err = server.Client.Delete(t.Context(), "usage/deleted")
	require.NoError(t, err)
	require.NoError(t, store.LoadMirror(s, t.Context()))
	require.Equal(t, expected, observed)

	putValue("malformed", "\xff")
	require.ErrorContains(t, store.LoadMirror(s, t.Context()), `decode record "usage/malformed"`)
	require.ElementsMatch(t, []string{"unchanged", "changed", "created"}, s.Usage.ListKeys())
}
