//go:build linux

package process

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestOnlyKnownServersWithoutALimitHaveAnEventLoop(t *testing.T) {
	t.Parallel()
	const (
		nodeServer    = `const server = require("node:http").createServer((_, response) => response.end()).listen(process.env.PORT);`
		limitedServer = nodeServer + "server.maxConnections = 10;"
		pythonServer  = `
import http.server, os, select
server, poller = http.server.HTTPServer(("", int(os.environ["PORT"])), http.server.SimpleHTTPRequestHandler), select.epoll()
poller.register(server)
server.serve_forever()`
	)
	d, uvicornFiles := startDriver(t, Config{}), map[string]string{"uvicorn.py": pythonServer}
	for name, test := range map[string]struct {
		files    map[string]string
		command  []string
		expected bool
	}{
		"Node":             {map[string]string{"server.js": nodeServer, "net.d.ts": "maxConnections"}, []string{"node", "server.js"}, true},
		"limit in script":  {map[string]string{"server.js": limitedServer}, []string{"node", "server.js"}, false},
		"limit in command": {nil, []string{"node", "-e", limitedServer}, false},
		"Python":           {nil, []string{"python3", "-c", pythonServer}, false},
		"uvicorn":          {uvicornFiles, []string{"python3", "-B", "-m", "uvicorn"}, true},
		"uvicorn flag":     {uvicornFiles, []string{"python3", "-m", "uvicorn", "--limit-concurrency=2"}, false},
		"uvicorn variable": {uvicornFiles, []string{"env", "UVICORN_LIMIT_CONCURRENCY=2", "python3", "-m", "uvicorn"}, false},
		"Python child":     {map[string]string{"server.py": pythonServer}, []string{"node", "-e", `require("node:child_process").spawn("python3", ["server.py"])`}, false},
	} {
		spec := driver.BuildSpec{ArtifactDirectory: writeArtifact(t, test.command[0], test.files), Command: test.command, StartMode: driver.StartBoot}
		require.Equal(t, test.expected, restoreSnapshot(t, d, buildSnapshot(t, d, spec)).HasEventLoop(), name)
	}
}

func TestServerThatAWarmUpRequestStartsRulesOutAnEventLoop(t *testing.T) {
	t.Parallel()
	const script = `let started;
		http.createServer(async (_, response) => {
			await (started ??= events.once(child_process.spawn("python3", ["-u", "-m", "http.server", "9000"]).stdout, "data"));
			response.end();
		}).listen(8080)`
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"node", "-e", script}, WarmupPaths: []string{"/"}})
	require.False(t, restoreSnapshot(t, d, spec).HasEventLoop())
}

// The scan of a large artifact takes seconds. A task that starts after the last wait for quiescence would be saved in progress.
func TestScriptsAreScannedBeforeTheWarmUp(t *testing.T) {
	t.Parallel()
	const script = `http.createServer((_, response) => {
		console.log("request");
		setTimeout(() => response.end(), 200);
	}).listen(8080)`
	d, directory := startDriver(t, Config{}), writeArtifact(t, "node", map[string]string{"unused.js": connectionLimitProperty})
	scriptPath := filepath.Join(directory, "unused.js")
	spec := buildSnapshot(t, d, driver.BuildSpec{
		ArtifactDirectory: directory, Command: []string{"node", "-e", script}, WarmupPaths: []string{"/"},
		Log: func(chunk []byte) {
			if bytes.Contains(chunk, []byte("request")) {
				_ = os.Remove(scriptPath) // fails after the first request
			}
		},
	})
	require.NoFileExists(t, scriptPath)
	require.False(t, restoreSnapshot(t, d, spec).HasEventLoop(), "the scan missed a script that existed until the warm-up")
}
