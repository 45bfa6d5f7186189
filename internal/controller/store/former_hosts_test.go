package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/retention"
)

func TestShardRemembersFormerHostsForTheMetricsRetention(t *testing.T) {
	startTime := time.Now()
	var shard *clusterv1.ShardRecord
	moveShard := func(delay time.Duration, replica string, holders ...string) {
		next := &clusterv1.ShardRecord{Replicas: []string{replica}, Holders: holders}
		store.SetFormerHosts(next, shard, startTime.Add(delay))
		shard = next
	}
	moveShard(0, "a", "holder")
	moveShard(time.Hour, "b")
	moveShard(3*time.Hour, "a")
	require.ElementsMatch(t, []string{"a", "b", "holder"}, store.ListHostsSince(shard, startTime))
	require.ElementsMatch(t, []string{"a", "b"}, store.ListHostsSince(shard, startTime.Add(2*time.Hour)))
	moveShard(retention.Metrics+2*time.Hour, "a")
	require.ElementsMatch(t, []string{"a", "b"}, store.ListHostsSince(shard, startTime))
	moveShard(retention.Metrics+4*time.Hour, "a")
	require.Empty(t, shard.LeaveTimesUnixMillis)
}
