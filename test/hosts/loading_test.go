package hosts

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestBootsWaitAfterAFirstResponseWithStatus503(t *testing.T) {
	t.Parallel()
	const script = `let isLoaded = false;
require("http").createServer((request, response) => response.writeHead(request.url === "/data" && !isLoaded ? 503 : 200).end())
  .listen(process.env.PORT, () => setTimeout(() => { isLoaded = true; }, 3000));`
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(script), 0o644))
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.Deploy(t, "web", directory, []string{"--start-mode=boot", "--idle-timeout=200ms"}, []string{"node", "server.js"})
	cluster.Get(t, "web", "/data") // Only a response to a client can show that this path loads.
	cluster.WaitUntilAsleep(t, "web")
	response := cluster.Get(t, "web", "/data")
	require.Equal(t, "true", response.Header.Get("Cirrus-Wake"))
	require.Equal(t, http.StatusOK, response.Status)
}
