package client

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// newMessage returns an update that puts the only shard on replica, with the service if serviceRevision is not zero.
func newMessage(revision int64, replica string, serviceRevision int64) *clusterv1.FeedUpdate {
	message := &clusterv1.FeedUpdate{
		StoreRevision: revision,
		Cluster:       &clusterv1.ClusterRecord{StoreRevision: 1, ShardCount: 1},
		Shards:        []*clusterv1.ShardRecord{{StoreRevision: revision, Replicas: []string{replica}}},
	}
	if serviceRevision != 0 {
		message.Services = []*clusterv1.ServiceRecord{{StoreRevision: serviceRevision, Key: "web"}}
	}
	return message
}

// newHostFollower returns a follower that has the service, and the store revisions that it has applied.
func newHostFollower() (*Follower, map[string]int64) {
	applied := map[string]int64{}
	follower := NewFollower(nil, FollowerConfig{HostName: "self", Apply: func(update *Update) {
		for _, service := range update.Services {
			applied[service.Key] = service.StoreRevision
		}
		for _, key := range update.DroppedServices {
			delete(applied, key)
		}
	}})
	follower.applyMessage(newMessage(10, "self", 5), true)
	return follower, applied
}

func TestLaggingFeedDoesNotUndoPush(t *testing.T) {
	follower, applied := newHostFollower()
	require.NoError(t, follower.ApplyService(t.Context(), "", &clusterv1.ServiceRecord{StoreRevision: 100, Key: "web"}))
	follower.applyMessage(newMessage(20, "other", 0), false)
	follower.applyMessage(newMessage(30, "self", 5), false)
	require.EqualValues(t, 100, applied["web"])
	follower.applyMessage(newMessage(110, "other", 0), false)
	require.Empty(t, applied)
}

func TestPushThatIsNotAppliedFails(t *testing.T) {
	follower, applied := newHostFollower()
	require.NoError(t, follower.ApplyService(t.Context(), "", &clusterv1.ServiceRecord{StoreRevision: 5, Key: "web"}), "the feed delivered the same record")
	require.ErrorContains(t, follower.ApplyService(t.Context(), "", &clusterv1.ServiceRecord{StoreRevision: 4, Key: "web"}), "another one with store revision 5")
	require.ErrorContains(t, follower.ApplyService(t.Context(), "", &clusterv1.ServiceRecord{StoreRevision: 5, Key: "web", MaxConcurrency: 1}), "another one")
	require.ErrorContains(t, follower.ApplyService(t.Context(), "restored", &clusterv1.ServiceRecord{StoreRevision: 6, Key: "web"}), `cluster_id "restored"`)
	require.EqualValues(t, 5, applied["web"])
}

func TestReconnectDropsShardsThatMovedMeanwhile(t *testing.T) {
	follower, applied := newHostFollower()
	follower.applyMessage(&clusterv1.FeedUpdate{StoreRevision: 20}, false)
	require.Len(t, applied, 1)
	follower.applyMessage(&clusterv1.FeedUpdate{StoreRevision: 30}, true)
	require.Empty(t, applied)
	require.Nil(t, follower.GetShard(0))
}

func TestPushOutsideScopeWaitsForFeed(t *testing.T) {
	follower, _ := newHostFollower()
	follower.applyMessage(newMessage(20, "other", 0), false)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	record := &clusterv1.ServiceRecord{StoreRevision: 100, Key: "web"}
	require.ErrorIs(t, follower.ApplyService(ctx, "", record), context.Canceled)
	follower.publishRevision(100)
	require.NoError(t, follower.ApplyService(ctx, "", record))
}

func TestCorruptCacheIsRejected(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cache")
	follower := NewFollower(nil, FollowerConfig{CachePath: path})
	follower.applyMessage(newMessage(10, "host-a", 0), true)
	require.NoError(t, follower.writeCache())
	message, err := readCache(path)
	require.NoError(t, err)
	require.Equal(t, []string{"host-a"}, message.Shards[0].Replicas)

	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[len(data)-1]++
	require.NoError(t, os.WriteFile(path, data, 0o600))
	_, err = readCache(path)
	require.Error(t, err)
}
