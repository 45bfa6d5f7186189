package hosts

import (
	"net/http"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/test/harness"
)

// fileServer answers with the content that its file had at boot, and with the current content.
const fileServer = `import http.server, os, pathlib
path = pathlib.Path("page")
boot_content = path.read_bytes()
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_response(200)
        self.end_headers()
        self.wfile.write(boot_content + path.read_bytes())
http.server.HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
`

func TestFlippedBitInExtractedFileIsRepaired(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.py"), []byte(fileServer), 0o644))
	require.NoError(t, os.WriteFile(filepath.Join(directory, "page"), []byte("hello"), 0o644))
	deployApp := func() {
		cluster.Deploy(t, "web", directory, []string{harness.CloneFlag}, []string{"python3", "server.py"})
	}
	deployApp()
	host := cluster.GetNode("host-0")
	restartHost := func() {
		killed := cluster.GetNode(host.Name)
		cluster.SignalNode(host.Name, syscall.SIGKILL)
		harness.WaitUntil(t, "the host has exited", func() bool { return hasExited(killed) })
	}
	for _, step := range []struct {
		name string
		run  func()
	}{
		{"scrub", func() {
			harness.WaitUntil(t, "the scrubber has repaired the file", func() bool { return harness.ReadMetric(t, host, "cirrus_host_artifact_repairs_total") == 1 })
		}},
		{"redeploy", deployApp},
		{"update", func() { cluster.RunCommand(t, "update", "web", "--env=NAME=value") }},
		{"restart", restartHost},
		{"rebuild", func() {
			require.NoError(t, os.RemoveAll(filepath.Join(host.DataDir, "snapshots")))
			require.NoError(t, os.RemoveAll(filepath.Join(host.DataDir, "manifests-v1"))) // The first release stored none.
			restartHost()
		}},
	} {
		require.NoError(t, os.WriteFile(filepath.Join(listArtifacts(t, host)[0], "page"), []byte("helln"), 0))
		step.run()
		var response harness.Response
		harness.WaitUntil(t, "web answers", func() bool {
			response = cluster.Get(t, "web", "/")
			return response.Status == http.StatusOK
		})
		require.Equal(t, "hellohello", response.Body, step.name)
	}
}

func TestRunningInstanceNeverReadsACorruptFile(t *testing.T) {
	t.Parallel()
	sandboxtest.SkipWithoutArtifactFilesystem(t)
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	corruptions := map[string]func(path string) error{
		"changed":   func(path string) error { return os.WriteFile(path, []byte("price=900"), 0) },
		"truncated": func(path string) error { return os.Truncate(path, 7) },
		"missing":   os.Remove,
	}
	directory := t.TempDir()
	for name := range corruptions {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), []byte("price=100"), 0o644))
	}
	cluster.Deploy(t, "web", directory, []string{harness.CloneFlag}, []string{"python3", "-m", "http.server", "8080"})
	require.Equal(t, http.StatusOK, cluster.Get(t, "web", "/").Status)
	for name, corrupt := range corruptions {
		require.NoError(t, corrupt(filepath.Join(listArtifacts(t, cluster.GetNode("host-0"))[0], name)))
		require.Equal(t, "price=100", cluster.Get(t, "web", "/"+name).Body, name)
	}
}
