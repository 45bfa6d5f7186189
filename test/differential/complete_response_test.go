//go:build linux

package differential

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

// delayedEndServer ends the response of /file after its last byte. Other requests report whether its socket was still open.
const delayedEndServer = `
let socketState;
require("node:http").createServer(async (request, response) => {
  if (request.url !== "/file") return response.end(await socketState);
  response.writeHead(200, { "Content-Length": 2 }).write("ok");
  socketState = new Promise((resolve) => setTimeout(() => {
    resolve(response.socket?.writable ? "open" : "closed");
    response.end();
  }, 100));
}).listen(process.env.PORT);
`

func TestCompleteResponseIsNoDisconnect(t *testing.T) {
	cluster := startCluster(t)
	for _, startMode := range []string{"auto", "boot"} {
		cluster.Deploy(t, startMode, getAppDirectory(t, ""), []string{"--idle-timeout=10m", "--start-mode=" + startMode}, []string{"node", "-e", delayedEndServer})
		// An attempt fails if the machine stalls for so long that the app seems to have a connection limit.
		harness.WaitUntil(t, "the handler keeps its connection after its last byte", func() bool {
			require.EqualValues(t, "ok", cluster.Get(t, startMode, "/file").Body)
			return cluster.Get(t, startMode, "/").Body == "open"
		})
		harness.WaitUntil(t, "the handler of a POST keeps its connection too", func() bool {
			response, err := cluster.NewHTTPClient().Post(harness.FormatURL(startMode, "/file"), "text/plain", strings.NewReader("query"))
			require.NoError(t, err)
			defer response.Body.Close()
			body, err := io.ReadAll(response.Body)
			require.NoError(t, err)
			require.EqualValues(t, "ok", body)
			return cluster.Get(t, startMode, "/").Body == "open"
		})
	}
}
