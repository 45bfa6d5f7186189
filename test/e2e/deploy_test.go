package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestRejectedDeployNamesTheCauseAndChangesNothing(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{})
	revision := cluster.DeployTestApp(t, "stable")
	deploy := []string{"deploy", "stable", harness.BuildTestApp(t)}
	for name, test := range map[string]struct{ arguments, expectedTexts []string }{
		"bad name":          {[]string{"deploy", "Bad_Name", deploy[2], "--", "./testapp"}, []string{`"Bad_Name"`, "lowercase"}},
		"missing directory": {[]string{"deploy", "stable", "/nonexistent", "--", "./testapp"}, []string{"/nonexistent"}},
		"missing dash":      {slices.Concat(deploy, []string{"./testapp"}), []string{"put -- before"}},
		"no command":        {[]string{"deploy", "fresh", deploy[2]}, []string{"command"}},
		"bad duration":      {slices.Concat(deploy, []string{"--deadline", "soon"}), []string{"--deadline", `"soon"`}},
		"setting too small": {slices.Concat(deploy, []string{"--idle-timeout", "5ms"}), []string{"idle_timeout 5ms", "10ms"}},
		"unknown program":   {slices.Concat(deploy, []string{"--", "./absent"}), []string{"./absent"}},
		"app exits":         {slices.Concat(deploy, []string{"--", "sh", "-c", "echo no $((6*7)) >&2; exit 3"}), []string{"no 42", "3"}},
		"app never listens": {slices.Concat(deploy, []string{"--boot-timeout", "3s", "--", "sh", "-c", "echo waiting $((6*7)); sleep 600"}), []string{"waiting 42", "listen"}},
	} {
		t.Run(name, func(t *testing.T) {
			_, err := cluster.TryCommand(test.arguments...)
			for _, text := range test.expectedTexts {
				require.ErrorContains(t, err, text)
			}
			require.Equal(t, revision, cluster.GetAppInfo(t, "stable").ResponseHeader.Get("Cirrus-Revision"))
		})
	}
	response := cluster.Get(t, "fresh", "/")
	require.Equal(t, http.StatusNotFound, response.Status)
	require.Equal(t, "service_not_found", response.Header.Get("Cirrus-Error"))

	command := cluster.NewCommand("services")
	command.Env = append(command.Env, "CIRRUS_TOKEN=incorrect")
	_, err := harness.CaptureOutput(command)
	require.ErrorContains(t, err, "unauthenticated")
}

func TestRedeployedFileIsNewerThanACachedCopy(t *testing.T) {
	t.Parallel()
	cluster, directory := harness.StartCluster(t, harness.Options{}), t.TempDir()
	path, firstTime := filepath.Join(directory, "page.txt"), time.Unix(1_700_000_000, 0).UTC()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, harness.FormatURL("static", "/page.txt"), nil)
	require.NoError(t, err)
	var expectedTimes, actualTimes []string
	for version := range 4 {
		modTime := firstTime.Add(time.Duration(version) * time.Second)
		require.NoError(t, os.WriteFile(path, fmt.Appendln(nil, version), 0o644))
		require.NoError(t, os.Chtimes(path, modTime, modTime))
		cluster.Deploy(t, "static", directory, nil, []string{"sh", "-c", "exec python3 -m http.server $PORT"})
		require.Equal(t, fmt.Sprintln(version), cluster.Get(t, "static", "/page.txt").Body)

		response, err := cluster.NewHTTPClient().Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusOK, response.StatusCode, "version %d", version)
		request.Header.Set("If-Modified-Since", response.Header.Get("Last-Modified"))
		expectedTimes = append(expectedTimes, modTime.Format(http.TimeFormat))
		actualTimes = append(actualTimes, response.Header.Get("Last-Modified"))
	}
	require.Equal(t, expectedTimes, actualTimes)
}
