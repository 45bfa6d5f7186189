package controller_test

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// listFeedDomains returns the names of the records, including tombstones, that a new router receives.
func (c *testCluster) listFeedDomains() (names []string) {
	ctx, cancel := context.WithCancel(c.t.Context())
	defer cancel()
	follower := clusterclient.NewFollower(c.newRouterClient(), clusterclient.FollowerConfig{ObserveMessage: func(message *clusterv1.FeedUpdate) {
		for _, record := range message.Domains {
			names = append(names, record.Name)
		}
		cancel()
	}})
	require.NoError(c.t, follower.Run(ctx))
	return names
}

func TestRouterDropsDomainWhoseTombstoneExpiredInItsAbsence(t *testing.T) {
	const keptName, removedName = "kept.example.com", "removed.example.com"
	c := startCluster(t, clusterOptions{configure: shortenRetention})
	c.deployApp("web", "one")
	for _, name := range []string{keptName, removedName} {
		require.NoError(t, getError(c.api.SetDomain(t.Context(), &cirrusv1.SetDomainRequest{Service: "web", Name: name})))
	}
	var table routing.Table
	config := clusterclient.FollowerConfig{CachePath: filepath.Join(t.TempDir(), "cache"), Apply: table.Apply}
	stopFollower := runInBackground(t, clusterclient.NewFollower(c.newRouterClient(), config).Run)
	harness.WaitUntil(t, "the router has stored its table", func() bool { return getError(os.Stat(config.CachePath)) == nil })
	stopFollower()
	require.NotNil(t, table.GetDomain(removedName))

	require.NoError(t, getError(c.api.DeleteDomain(t.Context(), &cirrusv1.DeleteDomainRequest{Name: removedName})))
	harness.WaitUntil(t, "the tombstone has expired", func() bool { return slices.Equal(c.listFeedDomains(), []string{keptName}) })
	follower := clusterclient.NewFollower(c.newRouterClient(), config)
	runInBackground(t, follower.Run)
	require.NoError(t, follower.Sync(t.Context()))
	require.Nil(t, table.GetDomain(removedName))
	require.Nil(t, follower.GetDomain(removedName))
	require.NotNil(t, table.GetDomain(keptName))
}

func TestDeletedProjectLeavesNoServiceRecords(t *testing.T) {
	c, ctx := startCluster(t, clusterOptions{configure: shortenRetention}), t.Context()
	require.NoError(t, getError(c.api.SetProject(ctx, &cirrusv1.SetProjectRequest{Name: "team"})))
	request := newDeployRequest("web")
	request.Project = "team"
	require.NoError(t, getError(c.api.DeployDirectory(ctx, writeApp(t, "content"), request, nil)))
	require.NoError(t, getError(c.api.SetDomain(ctx, &cirrusv1.SetDomainRequest{Project: "team", Service: "web", Name: "web.example.com"})))
	require.NoError(t, getError(c.api.DeleteService(ctx, &cirrusv1.DeleteServiceRequest{Project: "team", Service: "web"})))
	require.NoError(t, getError(c.api.DeleteProject(ctx, &cirrusv1.DeleteProjectRequest{Name: "team"})))
	harness.WaitUntil(t, "the domain's tombstone has expired", func() bool { return len(c.listFeedDomains()) == 0 })

	require.NoError(t, c.hosts[0].Follower.Sync(ctx))
	var violation error
	if record := c.hosts[0].GetService("web.team"); record != nil {
		violation = fmt.Errorf("the host has the record %v", record)
	}
	knownbug.Expect(t, "the record of a deleted service is never freed", violation)
}
