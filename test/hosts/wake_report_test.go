package hosts

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

func TestDeployAndStatusReportWakeTimes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	const script = `import http.server, time
class Handler(http.server.SimpleHTTPRequestHandler):
    def do_GET(self): time.sleep(0.3); super().do_GET()
http.server.HTTPServer(("", 8080), Handler).serve_forever()`
	output := cluster.RunCommand(t, "deploy", "web", harness.BuildTestApp(t), "--json", harness.CloneFlag, "--", "python3", "-c", script)
	require.Regexp(t, `"wake_duration":\s*"[0-9.]+s"`, output)
	require.Empty(t, cluster.GetStatus(t, "web").GetRecentWakes())

	startTime := time.Now()
	cluster.Get(t, "web", "/")
	elapsed := time.Since(startTime)
	cluster.Get(t, "web", "/")
	harness.WaitUntil(t, "status has one wake", func() bool { return len(cluster.GetStatus(t, "web").GetRecentWakes()) == 1 })
	wake := cluster.GetStatus(t, "web").GetRecentWakes()[0]
	total := wake.Queue.AsDuration() + wake.Disk.AsDuration() + wake.Restore.AsDuration() + wake.App.AsDuration()
	require.Greater(t, total, 300*time.Millisecond)
	require.Less(t, total, elapsed)
	require.Positive(t, wake.Disk.AsDuration())
	require.Regexp(t, `Wake +[0-9.]+ ms \(queue [0-9.]+, disk [0-9.]+, restore [0-9.]+, app [0-9.]+\): r1 on host-0`, cluster.RunCommand(t, "status", "web"))
}
