package controller_test

import (
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func newTrafficRequest(service string, percentByRevision map[string]int32) *cirrusv1.SetTrafficRequest {
	request := &cirrusv1.SetTrafficRequest{Service: service}
	for revision, percent := range percentByRevision {
		request.Traffic = append(request.Traffic, &cirrusv1.TrafficTarget{Revision: revision, Percent: percent})
	}
	return request
}

func (c *testCluster) setTraffic(service string, percentByRevision map[string]int32) {
	require.NoError(c.t, getError(c.api.SetTraffic(c.t.Context(), newTrafficRequest(service, percentByRevision))))
}

func (c *testCluster) rollBackService(service, revision string) *cirrusv1.DeployResponse {
	response, err := c.api.Rollback(c.t.Context(), &cirrusv1.RollbackRequest{Service: service, Revision: revision})
	require.NoError(c.t, err)
	return response
}

func TestRollbackSkipsRevisionsThatWereRolledBack(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	for service, test := range map[string]struct {
		traffic         map[string]int32
		expectedTargets []string
	}{
		"reduced":  {map[string]int32{"r2": 90, "r3": 10}, []string{"r2", "r1"}},
		"three":    {map[string]int32{"r1": 10, "r2": 80, "r3": 10}, []string{"r1"}},
		"reverted": {map[string]int32{"r1": 100}, []string{"r3", "r2"}},
	} {
		for range 3 {
			c.deployApp(service, "one")
		}
		c.setTraffic(service, test.traffic)
		for _, expected := range test.expectedTargets {
			require.Equal(t, expected, c.rollBackService(service, "").Revision, service)
		}
		requireError(t, getError(c.api.Rollback(t.Context(), &cirrusv1.RollbackRequest{Service: service})), connect.CodeFailedPrecondition, "no earlier revision")
	}
	c.rollBackService("reduced", "r3")
	require.Equal(t, "r1", c.rollBackService("reduced", "").Revision, "naming a newer revision rolls nothing back")
}
