package feed

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	clientv3 "go.etcd.io/etcd/client/v3"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
)

// blockingKV can block reads regardless of their context, as etcd does on a frozen disk.
type blockingKV struct {
	clientv3.KV
	isBlocked atomic.Bool
	testDone  <-chan struct{}
}

func (kv *blockingKV) Get(ctx context.Context, key string, options ...clientv3.OpOption) (*clientv3.GetResponse, error) {
	if kv.isBlocked.Load() {
		<-kv.testDone
		return nil, context.Canceled
	}
	return kv.KV.Get(ctx, key, options...)
}

func TestFeedEndsWhenStoreBlocks(t *testing.T) {
	t.Parallel()
	server, err := quorum.StartStandalone(t.Context(), t.TempDir(), "test")
	require.NoError(t, err)
	t.Cleanup(server.Close)
	kv := &blockingKV{KV: server.Client.KV, testDone: t.Context().Done()}
	server.Client.KV = kv
	s, err := store.Open(t.Context(), server.Client, server.IsLeader)
	require.NoError(t, err)
	t.Cleanup(s.Close)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	hub := NewHub(s, nil, func() []string { return nil })
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	go func() { _ = hub.Run(ctx) }()
	err = hub.Serve(ctx, pki.Peer{Role: pki.RoleRouter, Name: "router"}, &clusterv1.WatchFeedRequest{}, func(*clusterv1.FeedUpdate) error {
		kv.isBlocked.Store(true)
		return nil
	})
	require.ErrorIs(t, err, store.ErrUnavailable)
}
