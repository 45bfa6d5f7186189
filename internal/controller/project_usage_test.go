package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/controller/store"
)

func TestClusterUsageIncludesDeletedProjects(t *testing.T) {
	c, ctx := startCluster(t, clusterOptions{}), t.Context()
	require.NoError(t, getError(c.api.SetProject(ctx, &cirrusv1.SetProjectRequest{Name: "team"})))
	request := newDeployRequest("web")
	request.Project = "team"
	require.NoError(t, getError(c.api.DeployDirectory(ctx, writeApp(t, "content"), request, nil)))
	require.NoError(t, getError(clusterclient.Invoke(ctx, c.hosts[0].Client, clusterService.ReportUsage, &clusterv1.ReportUsageRequest{
		ReporterId: "process", Sequence: 1, Services: []*clusterv1.ServiceUsage{
			{ServiceKey: string(store.GetServiceIdentity(c.hosts[0].GetService("web.team"))), RequestCount: 10, WakeCount: 2, InstanceSeconds: 1.5},
		},
	})))
	require.NoError(t, getError(c.api.DeleteService(ctx, &cirrusv1.DeleteServiceRequest{Project: "team", Service: "web"})))
	require.NoError(t, getError(c.api.DeleteProject(ctx, &cirrusv1.DeleteProjectRequest{Name: "team"})))

	usage, err := c.api.GetUsage(ctx, &cirrusv1.GetUsageRequest{AllProjects: true})
	require.NoError(t, err)
	require.Equal(t, []int64{10, 2}, []int64{usage.RequestCount, usage.WakeCount})
	require.InDelta(t, 1.5, usage.InstanceSeconds, 1e-9)
}
