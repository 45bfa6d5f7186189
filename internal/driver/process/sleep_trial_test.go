//go:build linux

package process

import (
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func TestBootedAppThatReplaysTicksIsNotSuspended(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	var queries sync.Map
	sandboxtest.AddRemoteMachine(t, func() { serveDatabase(t, &queries) })
	t.Cleanup(func() {
		_, hasTick := queries.Load("tick")
		require.False(t, hasTick, "a timer of a trial instance reached the database")
	})
	d, directory := startDriver(t, Config{}), copyTestApp(t, "ticks", "javac Server.java")
	for name, test := range map[string]struct {
		command, expectedReason string
		spec                    driver.BuildSpec
	}{
		"JVM with a connection": {"java Server TIMER HOST", "open connection", driver.BuildSpec{}},
		"JVM with a generator":  {"java Server TIMER", "cannot be cloned", driver.BuildSpec{}},
		"unknown runtime":       {"perl server.pl TIMER", "its runtime", driver.BuildSpec{}},
		"periodic query":        {"python3 app.py TIMER HOST", "open connection", driver.BuildSpec{ReadinessPath: "/"}},
		"rebuild":               {"perl server.pl TIMER", "stored reason", driver.BuildSpec{StartMode: driver.StartBoot, BootReason: "stored reason"}},
	} {
		for timer, replaysTicks := range map[string]bool{"rate": true, "delay": false} {
			t.Run(name+" at a fixed "+timer, func(t *testing.T) {
				t.Parallel()
				spec, isSuspended := test.spec, false
				spec.ArtifactDirectory = directory
				spec.Command = strings.Fields(strings.NewReplacer("TIMER", timer, "HOST", sandboxtest.RemoteAddress).Replace(test.command))
				if spec.ReadinessPath != "" { // Otherwise the offer depends on the duration of the boot.
					spec.OfferInstance = func(app driver.Suspender, _ driver.RestoreSpec) {
						suspended, err := app.Suspend(t.Context(), driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }, OnPeerEvent: func(string) {}})
						require.NoError(t, err)
						defer suspended.Discard()
						require.Equal(t, []string{databaseAddress}, suspended.ListConnections())
						isSuspended = true
					}
				}
				built := buildSnapshot(t, d, spec)
				requireBootReason(t, built, test.expectedReason)
				require.Equal(t, replaysTicks, built.Snapshot.GetStartDecision().FailsAfterSleep)
				require.Equal(t, spec.OfferInstance != nil && !replaysTicks, isSuspended)
			})
		}
	}
}

func TestAppThatCatchesUpByTheWallClockIsNotCloned(t *testing.T) {
	t.Parallel()
	d, directory := startDriver(t, Config{}), copyTestApp(t, "ticks", "true")
	for _, clock := range []string{"clock_gettime", "gettimeofday", "time"} {
		t.Run(clock, func(t *testing.T) {
			t.Parallel()
			built := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"python3", "clocks.py", clock, "1", "boot"}})
			requireBootReason(t, built, "missed ticks")
			require.True(t, built.Snapshot.GetStartDecision().FailsAfterSleep)
		})
	}
}

func TestSuspendedInstanceGetsATrialOfItsNewTimers(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: copyTestApp(t, "ticks", "true"), Command: []string{"python3", "clocks.py", "monotonic", "1", "/start"}})
	require.False(t, spec.Snapshot.GetStartDecision().FailsAfterSleep)
	suspendAfterRequest := func(path string, onHazard func(error)) *suspendedInstance {
		app := restoreSnapshot(t, d, spec).(driver.Suspender)
		callApp(t, app, path, "")
		suspended, err := app.Suspend(t.Context(), driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }, OnSleepHazard: onHazard})
		require.NoError(t, err)
		t.Cleanup(suspended.Discard)
		return suspended.(*suspendedInstance)
	}
	hazards := make(chan error, 1)
	withoutTimer := suspendAfterRequest("/", func(hazard error) { t.Errorf("an instance without a timer has the hazard %q", hazard) })
	withTimer := suspendAfterRequest("/start", func(hazard error) { hazards <- hazard })
	require.Eventually(t, func() bool { return len(hazards) > 0 && withoutTimer.trials.dueAge.Load() > 0 }, minSleepBeforeTrial+4*sleepTrialTimeout, pollInterval)
	require.ErrorIs(t, <-hazards, errReplaysTicks)
	for _, suspended := range []*suspendedInstance{withoutTimer, withTimer} {
		resumed, err := suspended.Resume(t.Context(), spec)
		require.NoError(t, err, "a trial must not consume the image")
		callApp(t, resumed, "/", "")
		resumed.Stop(0)
		require.NoError(t, waitForExit(t, resumed))
	}
}
