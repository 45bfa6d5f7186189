package protocols

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReadinessWarmupAndHookUseH2C(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	flags := []string{"--readiness-path=/ready", "--warmup=/warm 2", "--after-restore-path=/restored"}
	cluster.Deploy(t, "http2", buildApp(t), append(flags, "--protocol=h2c"), []string{"./app", "h2c"})
	require.Equal(t, "GET /ready\nGET /warm\nGET /warm\nPOST /restored\nGET /first\n", cluster.Get(t, "http2", "/first").Body)

	for _, flag := range flags {
		_, err := cluster.TryCommand("deploy", "grpc", buildApp(t), "--protocol=h2c", flag, "--", "./app", "grpc")
		require.ErrorContains(t, err, "the app accepts only gRPC calls", flag)
		require.NotContains(t, err.Error(), "not ready within")
	}
}
