package hosts

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestWakesWaitAfterAFirstResponseWithStatus503(t *testing.T) {
	t.Parallel()
	const loadDelay = 3 * time.Second
	script := fmt.Sprintf(`let isLoaded = false;
const loadData = () => require("crypto").pbkdf2("", "", 200000, 32, "sha256", () => { isLoaded = true; });
require("http").createServer((request, response) => response.writeHead(request.url === "/data" && !isLoaded ? 503 : 200).end())
  .listen(process.env.PORT, () => setTimeout(loadData, %d));`, loadDelay.Milliseconds())
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(script), 0o644))
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	for _, mode := range []string{"boot", "clone"} {
		t.Run(mode, func(t *testing.T) {
			t.Parallel()
			cluster.Deploy(t, mode, directory, []string{"--start-mode=" + mode, "--idle-timeout=200ms"}, []string{"node", "server.js"})
			if mode == "clone" {
				time.Sleep(loadDelay) // A clone's timer started at the deploy.
			}
			// Only a response to a client can show that this path loads. A stalled request may miss that period.
			unavailableCount := 0
			for range 2 {
				cluster.WaitUntilAsleep(t, mode)
				if response := cluster.Get(t, mode, "/data"); response.Status != http.StatusOK {
					require.Equal(t, http.StatusServiceUnavailable, response.Status)
					unavailableCount++
				}
			}
			require.LessOrEqual(t, unavailableCount, 1)
		})
	}
}
