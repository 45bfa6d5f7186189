package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func TestRecordTellsHostsWhichEarlierSlotsRemainValid(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "one")
	first := c.hosts[0].GetService("web")
	require.NoError(t, getError(c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", Settings: &cirrusv1.Settings{MaxConcurrency: new(int32(5))}})))
	lowered := c.hosts[0].GetService("web")
	require.Equal(t, first.CapVersion, lowered.PreviousCapVersion)
	require.Equal(t, first.MaxConcurrency, lowered.PreviousMaxConcurrency)

	require.NoError(t, getError(c.api.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "web"})))
	tombstone := c.hosts[0].GetService("web")
	c.deployApp("web", "two")
	recreated := c.hosts[0].GetService("web")
	require.Greater(t, recreated.CreateRevision, tombstone.Generation)
	require.LessOrEqual(t, recreated.CreateRevision, recreated.Generation)
}
