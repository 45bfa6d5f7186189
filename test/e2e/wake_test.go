package e2e

import (
	"encoding/json"
	"net/http"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

const nobodyUserID = 65534

func TestWakeRestoresBootStateWithoutBooting(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{IsInShortTier: true})
	for service, app := range map[string]struct {
		directory string
		command   []string
	}{
		"go":     {harness.BuildTestApp(t), []string{"./testapp", "-"}},
		"node":   {harness.GetRepositoryPath("bench/runtimes/node"), []string{"/usr/bin/node", "server.js"}},
		"python": {harness.GetRepositoryPath("bench/runtimes/python"), []string{"/usr/bin/python3", "server.py"}},
	} {
		t.Run(service, func(t *testing.T) {
			marker := cluster.GetMarker(service)
			listProcesses := func() []int { return harness.FindProcesses(app.command[0] + "\x00" + app.command[1] + "\x00" + marker) }
			revision := cluster.Deploy(t, service, app.directory, []string{"--idle-timeout", "2s", "--env", "HEAP_MB=8", harness.CloneFlag}, append(app.command, marker))
			harness.WaitUntil(t, "the boot output is logged", func() bool { return len(cluster.ReadAppLog(t, service)) > 0 })

			instances := map[string]bool{}
			for range 3 {
				harness.WaitUntil(t, "the service has no process", func() bool { return len(listProcesses()) == 0 })
				response := cluster.Get(t, service, "/info")
				// If the home is slow to answer, the router fails over and a second host restores one too.
				require.Contains(t, []int{1, 2}, len(listProcesses()), "process count")
				require.Equal(t, http.StatusOK, response.Status, response.Body)
				require.Equal(t, "true", response.Header.Get("Cirrus-Wake"))
				require.Equal(t, revision, response.Header.Get("Cirrus-Revision"))
				require.NotEmpty(t, response.Header.Get("Server-Timing"))
				require.NotEmpty(t, response.Header.Get("Cirrus-Request-Id"))
				instances[response.Header.Get("Cirrus-Instance")] = true

				var info harness.AppInfo
				require.NoError(t, json.Unmarshal([]byte(response.Body), &info))
				require.Equal(t, []string{"boot " + info.BootID}, filterLines(cluster.ReadAppLog(t, service), "boot "))
			}
			require.Len(t, instances, 3)
		})
	}
}

func TestExampleAnswersThePrintedCommand(t *testing.T) {
	t.Parallel()
	harness.RunExample(t, harness.Options{})
	if os.Geteuid() == 0 {
		require.Contains(t, harness.RunExample(t, harness.Options{UserID: nobodyUserID}), "warning: cannot enforce")
	}
}
