package store_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/model/retention"
)

func TestShardRemembersFormerHostsForTheLogRetention(t *testing.T) {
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
	require.ElementsMatch(t, []string{"a", "b", "holder"}, store.ListLogHosts(shard, startTime, startTime.Add(retention.Logs)))
	require.ElementsMatch(t, []string{"a", "b"}, store.ListLogHosts(shard, startTime.Add(2*time.Hour), startTime.Add(retention.Logs)))
	require.ElementsMatch(t, []string{"a", "b"}, store.ListLogHosts(shard, startTime, startTime.Add(retention.Logs+2*time.Hour)))
	moveShard(retention.Logs+4*time.Hour, "a")
	require.Empty(t, shard.LeaveTimesUnixMillis)
}
