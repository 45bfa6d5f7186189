//go:build linux

package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestNodeRunsNoFullCollectionAtAWake(t *testing.T) {
	t.Parallel()
	const script = `let count = 0;
		globalThis.retained = Array.from({ length: 100000 }, (_, index) => ({ index }));
		new PerformanceObserver((list) => {
			count += list.getEntries().filter((entry) => entry.detail.kind === perf_hooks.constants.NODE_PERFORMANCE_GC_MAJOR).length;
		}).observe({ type: "gc" });
		http.createServer((_, response) => setTimeout(() => response.end(String([count, process.execArgv[0], process.env["dotted.name"]])), 1000)).listen(8080)`
	d := startDriver(t, Config{})
	for _, executable := range []string{"node", "/usr/bin/node"} {
		spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{executable, "-e", script}, Environment: []string{"dotted.name=kept"}})
		spec.Snapshot.(*snapshot).metadata.Realtime -= int64(time.Hour)
		require.Equal(t, "0,-e,kept", callApp(t, restoreSnapshot(t, d, spec), "/", ""))
	}
}

func TestNodeWithThePermissionModelDeploys(t *testing.T) {
	t.Parallel()
	const command = `exec node $(node --help | grep -oEm1 -- '--(experimental-)?permission') -e 'http.createServer((_, response) => response.end("ok")).listen(8080)'`
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"sh", "-c", command}, StartMode: driver.StartBoot})
	require.Equal(t, "ok", callApp(t, restoreSnapshot(t, d, spec), "/", ""))
}
