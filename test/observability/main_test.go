// Package observability tests, on real clusters, what tenants and operators are shown: metrics, request logs, leases and events.
package observability

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// runWithWarnings returns the stdout and the stderr of a command that must succeed.
func runWithWarnings(t *testing.T, cluster *harness.Cluster, arguments ...string) (stdout, stderr string) {
	t.Helper()
	var output, warnings bytes.Buffer
	command := cluster.NewCommand(arguments...)
	command.Stdout, command.Stderr = &output, &warnings
	require.NoError(t, command.Run(), "cirrus %q: %s", arguments, &warnings)
	return output.String(), warnings.String()
}

func readMetrics(t *testing.T, cluster *harness.Cluster, arguments ...string) *cirrusv1.GetMetricsResponse {
	t.Helper()
	response := &cirrusv1.GetMetricsResponse{}
	output := cluster.RunCommand(t, slices.Concat([]string{"metrics", "--json"}, arguments)...)
	require.NoError(t, protojson.Unmarshal([]byte(output), response))
	return response
}

// waitForRequestCount returns the metrics once they have at least expectedCount requests, and requires exactly that many.
func waitForRequestCount(t *testing.T, cluster *harness.Cluster, expectedCount int, arguments ...string) (response *cirrusv1.GetMetricsResponse) {
	t.Helper()
	harness.WaitUntil(t, "the metrics have every request", func() bool {
		response = readMetrics(t, cluster, arguments...)
		return response.Total.RequestCount >= int64(expectedCount)
	})
	require.EqualValues(t, expectedCount, response.Total.RequestCount, "%v", response)
	return response
}

func readLog(t *testing.T, cluster *harness.Cluster, arguments ...string) (entries []*cirrusv1.LogEntry) {
	t.Helper()
	for line := range strings.Lines(cluster.RunCommand(t, slices.Concat([]string{"logs", "--json"}, arguments)...)) {
		entry := &cirrusv1.LogEntry{}
		require.NoError(t, protojson.Unmarshal([]byte(line), entry))
		entries = append(entries, entry)
	}
	return entries
}

// startRequest sends a GET in the background. cancel disconnects its client.
func startRequest(t *testing.T, cluster *harness.Cluster, service, path string) (cancel func()) {
	ctx, cancel := context.WithCancel(t.Context())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, harness.FormatURL(service, path), nil)
	require.NoError(t, err)
	client := cluster.NewHTTPClient()
	go func() {
		if response, err := client.Do(request); err == nil {
			<-ctx.Done()
			response.Body.Close()
		}
	}()
	return cancel
}

// createProject returns a token of a new project.
func createProject(t *testing.T, cluster *harness.Cluster, project, scope string) string {
	t.Helper()
	_, err := cluster.API.SetProject(t.Context(), &cirrusv1.SetProjectRequest{Name: project})
	require.NoError(t, err)
	token, err := cluster.API.CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{Project: project, Scope: scope})
	require.NoError(t, err)
	return token.Secret
}

func runWithToken(cluster *harness.Cluster, token string, arguments ...string) (string, error) {
	command := cluster.NewCommand(arguments...)
	command.Env = append(command.Env, "CIRRUS_TOKEN="+token)
	return harness.CaptureOutput(command)
}
