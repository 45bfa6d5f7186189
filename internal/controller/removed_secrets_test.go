package controller_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
)

func TestRemovedSecretsDoNotCountAgainstSizeLimit(t *testing.T) {
	const secretCount = 100
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "one")
	var names []string
	for updateIndex := range 15 {
		request := &cirrusv1.DeployRequest{Service: "web", UnsetEnv: names, Secrets: map[string]string{}}
		for index := range secretCount {
			request.Secrets[fmt.Sprintf("KEY_%d_%0240d", updateIndex, index)] = "value"
		}
		require.NoError(t, getError(c.api.Deploy(t.Context(), request)))
		names = slices.Sorted(maps.Keys(request.Secrets))
	}
	require.Len(t, c.rollBackService("web", "r7").OutdatedSecrets, 2*secretCount)
	c.deployApp("web", "two")
	require.Equal(t, names, c.getService("web").Revision.SecretNames, "the oldest retained revision's secrets stay removed")
}
