//go:build linux

package process

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func TestDefaultWarmupRunsNoHandler(t *testing.T) {
	d, directory := startDriver(t, Config{}), filepath.Join(t.TempDir(), "app")
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/counter")))
	output, err := exec.Command("sh", "-c", `cd "$0" && javac Server.java && jlink --add-modules jdk.httpserver --output runtime`, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)

	const classLog = "-Xlog:class+load:file=/tmp/classes"
	for name, test := range map[string]struct {
		command  []string
		expected string
	}{
		"node:http":                    {[]string{"node", "server.js"}, "handled 1, parsed 3"},
		"node:http with optional Host": {[]string{"node", "server.js", "optional-host"}, "handled 1, parsed 3"},
		"Node with another parser":     {[]string{"node", "server.js", "own-parser"}, "handled 1, parsed 0"},
		"Java":                         {[]string{"java", classLog, "Server"}, "handled 1, warm true, markers 0"},
		"Java without java.instrument": {[]string{"runtime/bin/java", classLog, "Server"}, "handled 1, warm false, markers 0"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var log outputTail
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: test.command, Log: log.writeChunk})
			require.Equal(t, test.expected, callApp(t, restoreSnapshot(t, d, spec), "/", ""))
			require.NotContains(t, log.String(), "warm-up failed")
		})
	}
	t.Run("the instance that the deploy of a booting JVM suspends", func(t *testing.T) {
		t.Parallel()
		var body string
		buildSnapshot(t, d, driver.BuildSpec{
			ArtifactDirectory: directory, Command: []string{"java", classLog, "Server"}, StartMode: driver.StartAuto,
			OfferInstance: func(app driver.Suspender, _ driver.RestoreSpec) { body = callApp(t, app, "/", "") },
		})
		require.Equal(t, "handled 1, warm true, markers 0", body)
	})
}

func TestOnlyConfiguredRequestsHaveOutboundNetwork(t *testing.T) {
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	const address = sandboxtest.RemoteAddress + ":7000"
	var connectionCount atomic.Int32
	sandboxtest.AddRemoteMachine(t, func() { serveTCP(t, address, func(*net.TCPConn) { connectionCount.Add(1) }) })
	d, environment := startDriver(t, Config{}), []string{"DEPENDENCY_ADDRESS=" + address}

	spec := buildSnapshot(t, d, driver.BuildSpec{Environment: environment})
	require.Zero(t, connectionCount.Load())
	for range 3 { // none may inherit the trial's disabled network
		_, _, err := wakeOnce(d, spec)
		require.NoError(t, err)
	}
	require.EqualValues(t, 3, connectionCount.Swap(0))

	buildSnapshot(t, d, driver.BuildSpec{Environment: environment, WarmupPaths: []string{"/"}})
	require.EqualValues(t, 2, connectionCount.Load(), "one before the snapshot, and one in the trial")
}

func TestSlowWarmupOmitsRepetitionsButNoPath(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	var log outputTail
	paths := slices.Repeat([]string{"/shell?argument=sleep+0.1"}, 100)
	spec := buildSnapshot(t, d, driver.BuildSpec{
		WarmupPaths: append(paths, "/hook", "/hook"), BootTimeout: 8 * time.Second, StartMode: driver.StartClone, Log: log.writeChunk,
	})
	require.Contains(t, log.String(), "repeated warm-up requests to stay within the boot timeout of 8s")
	require.Equal(t, "1", callApp(t, restoreSnapshot(t, d, spec), "/hook-count", ""))
}
