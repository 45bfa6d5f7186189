//go:build linux

package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestServerReachesItsSidecarBesideABusyProcess(t *testing.T) {
	t.Parallel()
	t.Run("SIGTERM", func(t *testing.T) { requireFlushToSidecar(t, "node server.js; true") })
	t.Run("request", func(t *testing.T) {
		requireFlushToSidecar(t, "trap 'curl -s 127.0.0.1:$PORT/quit; wait $!' TERM; node server.js & wait $!")
	})
}

func requireFlushToSidecar(t *testing.T, serverCommand string) {
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "node", map[string]string{
		"start.sh": "node sidecar.js & until [ -e started ]; do sleep 0.01; done; " + serverCommand,
		"sidecar.js": `process.on("SIGTERM", () => process.exit());
require("http").createServer((_, response) => response.end()).listen(9000, () => require("fs").writeFileSync("started", ""));`,
		"server.js": `const http = require("http");
http.createServer((request, response) => {
  if (request.url === "/quit") process.emit("SIGTERM");
  response.end("served");
}).listen(process.env.PORT);
process.on("SIGTERM", () => {
  const busyProcess = require("child_process").spawn("yes", {stdio: "ignore"});
  http.get("http://127.0.0.1:9000", () => { console.log("flushed"); busyProcess.kill(); process.exit(); });
});`,
	})
	var output outputTail
	spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "start.sh"}, ReadinessPath: "/"})
	spec.Log = output.writeChunk
	restored := restoreSnapshot(t, d, spec)
	require.Equal(t, "served", callApp(t, restored, "/", ""))
	restored.Stop(20 * time.Second) // The sidecar of a shell with a trap gets SIGTERM after half of this.
	require.NoError(t, waitForExit(t, restored))
	require.Contains(t, output.String(), "flushed")
}
