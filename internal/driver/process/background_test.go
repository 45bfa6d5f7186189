//go:build linux

package process

import (
	"context"
	"crypto/rand"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func hasProcessWithName(expectedName string) bool {
	paths, _ := filepath.Glob("/proc/[0-9]*/comm")
	return slices.ContainsFunc(paths, func(path string) bool {
		name, _ := os.ReadFile(path)
		return string(name) == expectedName+"\n"
	})
}

func TestBuildHoldsNoLockDuringItsSleepTrial(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	// The app exits if it loses its lock. After a long sleep it takes trialName and stays busy.
	const script = `const [host, trialName] = process.argv.slice(1);
		net.connect(7000, host).on("close", () => process.exit(1)).once("data", () => http.createServer((_, response) => response.end()).listen(8080));
		setInterval(() => { if (performance.now() > 1e9) for (process.title = trialName;;); }, 500)`
	server, trialName := sandboxtest.StartLockServer(t), rand.Text()[:15]
	states, built := make(chan sandboxtest.LockServerState), make(chan struct{})
	go func() {
		var lastState sandboxtest.LockServerState
		for ; !isClosed(built); time.Sleep(50 * time.Millisecond) {
			if state := server.GetState(); hasProcessWithName(trialName) {
				lastState = state
			}
		}
		states <- lastState
	}()
	spec := buildSnapshot(t, startDriver(t, Config{}), driver.BuildSpec{Command: []string{"node", "-e", script, sandboxtest.RemoteAddress, trialName}, ReadinessPath: "/", StartMode: driver.StartAuto})
	close(built)
	require.True(t, spec.Snapshot.GetStartDecision().FailsAfterSleep)
	require.False(t, (<-states).IsLocked)
}

func TestSlowBackgroundBootStopsYieldingToWakes(t *testing.T) {
	t.Parallel()
	plan := &bootPlan{Command: []string{"sleep", "1000"}, BootTimeout: time.Second}
	spec := driver.RestoreSpec{ArtifactDirectory: copyTestApp(t, "ticks", "true"), IsBackground: true}
	booted, err := startDriver(t, Config{}).bootInstance(t.Context(), plan, spec, func(_ context.Context, app *instance) error {
		assert.Eventually(t, func() bool { return app.stopYielding.Load() == nil }, testTimeout, pollInterval)
		return nil
	})
	require.NoError(t, err)
	booted.killAndWait()
}
