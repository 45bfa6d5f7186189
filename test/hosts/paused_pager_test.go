package hosts

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// coldReadServer reads memory from its boot at SIGUSR1, and then changes its process name.
const coldReadServer = `
import http.server, pathlib, signal
rows = b"x" * (32 << 20)
signal.signal(signal.SIGUSR1, lambda *_: rows.count(b"x") and pathlib.Path("/proc/self/comm").write_text("finished"))
http.server.HTTPServer(("", 8080), http.server.SimpleHTTPRequestHandler).serve_forever()
`

func TestCloneReadsItsMemoryWhileItsHostIsPaused(t *testing.T) {
	t.Parallel()
	const pauseDuration = 2 * time.Second
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	directory, marker := t.TempDir(), cluster.GetMarker("web")
	require.NoError(t, os.WriteFile(filepath.Join(directory, "server.py"), []byte(coldReadServer), 0o644))
	cluster.Deploy(t, "web", directory, []string{"--idle-timeout=5m", "--start-mode=clone"}, []string{"/usr/bin/python3", "server.py", marker})
	var pids []int
	harness.WaitUntil(t, "one clone runs", func() bool {
		body := cluster.Get(t, "web", "/server.py").Body
		pids = harness.FindProcesses("/usr/bin/python3\x00server.py\x00" + marker + "\x00")
		return body == coldReadServer && len(pids) == 1
	})

	cluster.SignalNode("host-0", syscall.SIGSTOP)
	defer cluster.SignalNode("host-0", syscall.SIGCONT)
	require.NoError(t, syscall.Kill(pids[0], syscall.SIGUSR1))
	violation := errors.New("the read has not finished")
	for deadline := time.Now().Add(pauseDuration); violation != nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if name, _ := os.ReadFile("/proc/" + strconv.Itoa(pids[0]) + "/comm"); string(name) == "finished\n" {
			violation = nil
		}
	}
	knownbug.ExpectIntermittent(t, "a pause of the host blocks a restored app", violation)
}
