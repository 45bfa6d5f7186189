//go:build linux

package process

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestGoAppThatReadsCPUTimeSurvivesAStallOfTheGuard(t *testing.T) {
	t.Parallel()
	const stallDuration = 5 * time.Second
	d := startDriverWithCgroups(t)
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{})).(*instance)
	require.Equal(t, "ok", callApp(t, app, "/read-cpu-time", "100"))
	resumeGuard := app.sandbox.PauseGuard()
	time.AfterFunc(stallDuration, resumeGuard)
	_, violation := fetchBody(app, "/read-cpu-time", "2000")
	knownbug.ExpectIntermittent(t, "Go starts a thread for each blocked read of CPU time, up to the task limit", violation)
}

func TestSignalDoesNotInterruptAGuardedCall(t *testing.T) {
	t.Parallel()
	const code = `
import signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
try:
    for _ in range(20000): os.sched_getaffinity(0)
finally: signal.setitimer(signal.ITIMER_REAL, 0)`
	d := startDriver(t, Config{})
	var violation error
	if output := callApp(t, restoreSnapshot(t, d, buildInterpreter(t, d, driver.StartBoot)), "/", code); output != "" {
		require.Contains(t, output, "InterruptedError")
		violation = fmt.Errorf("sched_getaffinity raised %s", output)
	}
	knownbug.ExpectIntermittent(t, "a call that the guard serves fails with EINTR", violation)
}
