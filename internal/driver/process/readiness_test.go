//go:build linux

package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestBootDoesNotWaitForTheCloseOfAnAcceptedProbe(t *testing.T) {
	t.Parallel()
	// Like Hypercorn, the server keeps a connection open after an end-of-file without a request.
	const script = `net.createServer({ allowHalfOpen: true }, (socket) => {
		socket.on("error", () => {}).once("data", () => socket.end("HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n"));
	}).listen(8080)`
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"node", "-e", script}, StartMode: driver.StartBoot})
	startTime := time.Now()
	callApp(t, restoreSnapshot(t, d, spec), "/", "")
	require.Less(t, time.Since(startTime), acceptTimeout)
}
