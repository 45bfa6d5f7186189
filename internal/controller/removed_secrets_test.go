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

func TestSecretDeletedFromConfigFileStaysRemoved(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "one")
	applyUpdate := func(request *cirrusv1.DeployRequest) (secretNames []string) {
		request.Service = "web"
		require.NoError(t, getError(c.api.Deploy(t.Context(), request)))
		return c.getService("web").Revision.SecretNames
	}
	require.Equal(t, []string{"KEY"}, applyUpdate(&cirrusv1.DeployRequest{
		Secrets: map[string]string{"KEY": "value"}, ConfigFile: &cirrusv1.ConfigFileKeys{Variables: []string{"KEY"}},
	}))
	require.Empty(t, applyUpdate(&cirrusv1.DeployRequest{ConfigFile: &cirrusv1.ConfigFileKeys{}}))
	require.Empty(t, applyUpdate(&cirrusv1.DeployRequest{Env: map[string]string{"OTHER": "1"}}))
	require.Equal(t, []string{"KEY"}, c.rollBackService("web", "r2").OutdatedSecrets)
	require.Empty(t, applyUpdate(&cirrusv1.DeployRequest{Env: map[string]string{"KEY": "public"}}))
}
