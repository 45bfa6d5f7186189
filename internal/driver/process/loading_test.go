//go:build linux

package process

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestUnavailableStartStopsDelayingAnAppWithoutTimers(t *testing.T) {
	t.Parallel()
	const script = `import socket
listener = socket.create_server(("", 8080))
while True: listener.accept()[0].close()`
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"python3", "-c", script}, StartMode: driver.StartBoot})
	restoreSnapshot(t, d, spec).RecordUnavailableStart()
	var outputs [2]outputTail
	for index := range outputs {
		spec.Log = outputs[index].writeChunk
		restoreSnapshot(t, d, spec)
	}
	require.Contains(t, outputs[0].String(), "requests wait for 5s")
	require.NotContains(t, outputs[1].String(), "requests wait for 5s")
}

func TestCopyHistoryKeepsTheResultsOfWakes(t *testing.T) {
	var previous, renewed snapshot
	previous.hasUnansweredTimer.Store(true)
	previous.lastLoadBytes.Store(1)
	previous.unavailableStartCount.Store(2)
	previous.loadingDelay.Store(3)
	renewed.CopyHistory(&previous)
	require.Equal(t, &previous, &renewed)
}

func TestUnavailableStartStopsDelayingAnAppThatPolls(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	knownbug.ExpectInAnyAttempt(t, "one status 503 delays every later boot of an app with a periodic timer", func() error {
		spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"python3", "-m", "http.server", "8080"}, StartMode: driver.StartBoot})
		restoreSnapshot(t, d, spec).RecordUnavailableStart()
		restoreSnapshot(t, d, spec)
		if time.Duration(spec.Snapshot.(*snapshot).loadingDelay.Load()) >= loadingDelayStep {
			return errors.New("later boots keep the whole delay")
		}
		return nil
	})
}

func TestBootedInstanceWaitsForATimerThatReadsAFile(t *testing.T) {
	t.Parallel()
	const script = `let state = "empty"; setTimeout(() => fs.promises.readFile("data/file").then(() => console.log(state = "loaded")), 2000);
		http.createServer((_, response) => response.end(state)).listen(8080)`
	d := startDriver(t, Config{})
	for _, reason := range []string{"", "stored reason"} {
		var spec driver.RestoreSpec
		for isPending := false; !isPending; { // On a stalled machine, the build can miss the timer, or a part of its delay.
			var output outputTail
			spec = buildSnapshot(t, d, driver.BuildSpec{Command: []string{"node", "-e", script}, StartMode: driver.StartBoot, BootReason: reason, Log: output.writeChunk})
			plan, err := readBootPlan(spec.SnapshotPath, spec.EncryptionKey)
			require.NoError(t, err)
			isPending = plan.LoadingDelay > 2*time.Second || !strings.Contains(output.String(), "loaded")
		}
		require.Equal(t, "loaded", callApp(t, restoreSnapshot(t, d, spec), "/", ""), reason)
	}
}

func TestLongWarmUpDelaysNoBoot(t *testing.T) {
	t.Parallel()
	const script = `setInterval(() => fs.readFile("data/file", () => {}), 1000);
		http.createServer((request, response) => setTimeout(() => response.end(), request.url == "/slow" ? 3500 : 0)).listen(8080)`
	spec := buildSnapshot(t, startDriver(t, Config{}), driver.BuildSpec{Command: []string{"node", "-e", script}, StartMode: driver.StartBoot, WarmupPaths: []string{"/slow"}})
	plan, err := readBootPlan(spec.SnapshotPath, spec.EncryptionKey)
	require.NoError(t, err)
	require.Zero(t, plan.LoadingDelay)
}

func TestBootedInstanceWaitsForALoadingTimer(t *testing.T) {
	t.Parallel()
	const script = `let state = "empty"; setTimeout(() => state = "loaded", 4000); http.createServer((_, response) => response.end(state)).listen(8080)`
	d := startDriver(t, Config{})
	knownbug.ExpectInAnyAttempt(t, "a booted app that loads on a timer, without status 503 or a readiness path, gets its first request too early", func() error {
		spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"node", "-e", script}, StartMode: driver.StartBoot})
		if callApp(t, restoreSnapshot(t, d, spec), "/", "") == "empty" {
			return errors.New("the first request preceded the timer")
		}
		return nil
	})
}
