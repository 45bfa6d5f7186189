package e2e

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

// fetchingServer answers with the body of the URL in its query, or else with the count of its hook's calls. It never exits.
const fetchingServer = `
let hookCount = 0;
require("http").createServer(async (request, response) => {
  const [path, url] = request.url.split("?");
  if (/restored/i.test(path)) hookCount++;
  response.end(url ? await (await fetch(url)).text() : "hook count " + hookCount);
}).listen(process.env.PORT);
process.on("SIGTERM", () => console.log("received SIGTERM"));
`

func TestInstanceEnvironmentUnderCirrusDev(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(fetchingServer), 0o644))
	for _, service := range []string{"web", "api"} {
		cluster.Deploy(t, service, directory, []string{"--after-restore-path=/restored", "--shutdown-timeout=2s", "--idle-timeout=1s", "--suspend=never"},
			[]string{"sh", "-c", "node server.js; true"})
	}
	database := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "row") }))
	defer database.Close()
	require.Equal(t, "row", cluster.Get(t, "web", fmt.Sprint("/?http://host.cirrus.internal:", database.Listener.Addr().(*net.TCPAddr).Port)).Body)
	require.Equal(t, "hook count 1", cluster.Get(t, "web", "/?"+cluster.GetStatus(t, "api").Service.Url).Body)

	client := cluster.NewHTTPClient()
	defer client.CloseIdleConnections()
	for path, body := range map[string]string{"/restored": "", "/Restored/": "body"} {
		response, err := client.Post(harness.FormatURL("web", path), "text/plain", strings.NewReader(body))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusNotFound, response.StatusCode)
	}
	require.Equal(t, "hook count 1", cluster.Get(t, "web", "/").Body)

	harness.WaitUntil(t, "the log shows the signal and the kill", func() bool {
		log := strings.Join(cluster.ReadAppLog(t, "web"), "\n")
		return strings.Contains(log, "received SIGTERM") && strings.Contains(log, "still runs 2s after SIGTERM")
	})
}
