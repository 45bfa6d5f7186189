//go:build linux

package differential

import (
	"bufio"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

// abandoningServer answers with the status in the path, after it has read four bytes of the body.
const abandoningServer = `
const server = require("http2").createServer((request, response) => {
  request.once("readable", () => { request.read(4); response.writeHead(Number(request.url.slice(1))).end("answered"); });
}).listen(process.env.PORT);
process.on("SIGTERM", () => server.close(() => { if (isUsed) console.log("flushed"); process.exit(0); }));
process.on("exit", () => isUsed && console.log("exiting"));
let isUsed = false;
server.on("request", (request) => { isUsed ||= request.method === "POST"; });
`

func TestH2CAppShutsDownAfterItAbandonsAnUpload(t *testing.T) {
	t.Parallel()
	const bodySize = 40_000
	cluster, directory := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1}), t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.js"), []byte(abandoningServer), 0o644))
	serviceCount := 0
	isFlushedAfter := func(status int) bool {
		serviceCount++
		service := "app" + strconv.Itoa(serviceCount)
		cluster.Deploy(t, service, directory, []string{"--protocol=h2c", "--idle-timeout=1s", "--suspend=never"}, []string{"node", "server.js"})
		connection := harness.Connect(t, cluster.GetNode("router-0"))
		_, err := fmt.Fprintf(connection, "POST /%d HTTP/1.1\r\nHost: %s.localhost\r\nContent-Length: %d\r\n\r\n%s", status, service, bodySize, make([]byte, bodySize))
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(connection), nil)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, status, response.StatusCode)
		var log string
		harness.WaitUntil(t, "the instance has ended", func() bool {
			log = cluster.RunCommand(t, "logs", service)
			return strings.Contains(log, "exiting") || strings.Contains(log, "killing the app")
		})
		return strings.Contains(log, "flushed")
	}
	require.True(t, isFlushedAfter(http.StatusUnsupportedMediaType))
	require.True(t, isFlushedAfter(http.StatusOK))
}
