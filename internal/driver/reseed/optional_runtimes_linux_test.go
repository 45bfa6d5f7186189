package reseed_test

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// These runtimes take 780 MB, so scripts/setup-test-dependencies omits them. conda-forge has them as deno and dotnet.
func TestOptionalRuntimesRepeatNoRandomValue(t *testing.T) {
	for program, test := range map[string]struct{ buildScript, command string }{
		"deno": {
			`cp "$0" .`,
			`DENO_NO_UPDATE_CHECK=1 ./deno eval 'Deno.serve({ port: 8080 }, () => new Response(crypto.randomUUID()))'`,
		},
		"dotnet": {
			`DOTNET_CLI_TELEMETRY_OPTOUT=1 DOTNET_CLI_WORKLOAD_UPDATE_NOTIFY_DISABLE=1 "$0" build --disable-build-servers -o output
			root=$(dirname "$(realpath "$0")"); cp -rL "$root/dotnet" "$root/host" "$root/shared" .`,
			"./dotnet output/Server.dll",
		},
	} {
		t.Run(program, func(t *testing.T) {
			t.Parallel()
			path, err := exec.LookPath(program)
			if err != nil {
				t.Skip(err)
			}
			d, spec := startDriver(t), prepareApp(t, app{directory: "dotnet"})
			build := exec.Command("sh", "-ec", test.buildScript, path)
			build.Dir = spec.ArtifactDirectory
			output, err := build.CombinedOutput()
			require.NoError(t, err, "%s", output)
			spec.Command, spec.StartMode, spec.WarmupPaths = []string{"sh", "-c", test.command}, driver.StartAuto, []string{"/"}
			built := buildSnapshot(t, d, spec)
			require.Equal(t, driver.StartBoot, built.Snapshot.GetStartDecision().Mode)
			first, _ := wakeApp(t, d, built)
			second, _ := wakeApp(t, d, built)
			require.NotEqual(t, first, second)
		})
	}
}
