package controller_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/test/harness"
)

func TestDeployCopiesItsSnapshotToTheHoldersOfItsSpread(t *testing.T) {
	const holderName = "host-3"
	var copyCount atomic.Int64
	c := startCluster(t, clusterOptions{hostCount: 4, hooks: controllertest.Hooks{OnReplicate: func(host *controllertest.Host) error {
		if host.Config.Name == holderName {
			copyCount.Add(1)
		}
		return nil
	}}})
	c.deployApp("web", "one")
	require.NoError(t, c.hosts[3].WaitUntilReady(t.Context()))
	require.NoError(t, getError(c.api.DrainNode(t.Context(), &cirrusv1.DrainNodeRequest{Name: holderName})))
	harness.WaitUntil(t, "the drained host is no replica", func() bool { return !slices.Contains(c.getService("web").Replicas, holderName) })
	index := naming.ComputeShard("web", c.configs[0].ShardCount)
	harness.WaitUntil(t, "the home adds the holder", func() bool {
		return slices.ContainsFunc(c.hosts, func(host *controllertest.Host) bool {
			return host.Client.UpdateHolders(t.Context(), &clusterv1.UpdateHoldersRequest{Changes: []*clusterv1.HolderChange{{
				Shard: index, ExpectedStoreRevision: host.Follower.GetShard(index).GetStoreRevision(),
				Incarnation: host.Follower.GetNode(host.Config.Name).GetIncarnation(),
				Add:         []string{holderName}, Spreads: []*clusterv1.Spread{{ServiceKey: "web", Holders: []string{holderName}}},
			}}}) == nil
		})
	})

	earlierCount, deployCount := copyCount.Load(), 0
	harness.WaitUntil(t, "a deploy has copied its snapshot to the holder", func() bool { // A deploy skips a suspect host.
		deployCount++
		c.deployApp("web", fmt.Sprint(deployCount))
		return copyCount.Load() > earlierCount
	})
}
