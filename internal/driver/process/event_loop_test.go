//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestPythonAppHasAnEventLoopOnlyIfItPollsItsListener(t *testing.T) {
	t.Parallel()
	const source = `
import http.server, os, select, sys
server, poller = http.server.HTTPServer(("", int(os.environ["PORT"])), http.server.SimpleHTTPRequestHandler), select.epoll()
poller.register(server if "listener" in sys.argv else os.pipe()[0])
server.serve_forever()`
	d := startDriver(t, Config{})
	directory := writeArtifact(t, "python3", map[string]string{"server.py": source})
	for arguments, expected := range map[[2]string]bool{{"listener", "-"}: true, {"pipe", "-"}: false, {"listener", "--limit-concurrency=2"}: false} {
		spec := driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"python3", "server.py", arguments[0], arguments[1]}, StartMode: driver.StartBoot}
		require.Equal(t, expected, restoreSnapshot(t, d, buildSnapshot(t, d, spec)).HasEventLoop(), arguments)
	}
}
