package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestFlagsOverrideSecretsThatTheEnvironmentLacks(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(harness.BuildTestApp(t))))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cirrus.toml"), []byte(`secret = ["SHOP_A", "SHOP_B", "SHOP_C"]`), 0o600))

	cluster.Deploy(t, "shop", directory, []string{"--secret", "SHOP_A=secret", "--env", "SHOP_B=variable", "--unset-env", "SHOP_C"}, []string{"./testapp"})
	require.ElementsMatch(t, []string{"SHOP_A=secret", "SHOP_B=variable"}, filterLines(cluster.GetAppInfo(t, "shop").Environment, "SHOP_"))

	_, err := cluster.TryCommand("deploy", "shop", directory, "--secret", "SHOP_A=secret")
	require.ErrorContains(t, err, "cirrus.toml:1: secret: expected KEY=VALUE")
	for _, flag := range []string{"--secret", "--env"} {
		_, err = cluster.TryCommand("update", "shop", flag, "SHOP_A=caf\xe9")
		require.ErrorContains(t, err, `variable "SHOP_A" is not valid UTF-8`)
	}
}
