package harness

import (
	"os/exec"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"
)

// RunExample starts cirrus dev --example with one node of each role, requires
// that the curl command it prints wakes the service, and returns all that it printed.
func RunExample(t testing.TB, options Options) string {
	t.Helper()
	options.Controllers, options.Routers, options.Hosts, options.Arguments = 1, 1, 1, []string{"--example"}
	cluster := StartCluster(t, options)
	var curlCommand string
	WaitUntil(t, "cirrus dev prints a curl command", func() bool {
		curlCommand = regexp.MustCompile(`curl .*\n`).FindString(cluster.ReadOutput())
		require.NotRegexp(t, `(?m)^cirrus: `, cluster.ReadOutput())
		return curlCommand != ""
	})
	response, err := CaptureOutput(exec.Command("sh", "-c", curlCommand))
	require.NoError(t, err)
	require.Contains(t, response, "Cirrus-Wake: true")
	require.Contains(t, response, "Hello from a snapshot.")
	return cluster.ReadOutput()
}
