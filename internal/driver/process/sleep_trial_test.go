//go:build linux

package process

import (
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func TestBootedAppThatReplaysTicksIsNotSuspended(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	startRemoteDatabase(t, "tick", "a timer of a trial instance reached the database")
	d, directory := startDriver(t, Config{}), copyTestApp(t, "ticks", "javac Server.java")
	for name, test := range map[string]struct {
		command string
		spec    driver.BuildSpec
	}{
		"JVM with a connection": {"java Server TIMER HOST", driver.BuildSpec{}},
		"JVM":                   {"java Server TIMER", driver.BuildSpec{}},
		"unknown runtime":       {"perl server.pl TIMER", driver.BuildSpec{}},
		"periodic query":        {"python3 app.py TIMER HOST", driver.BuildSpec{ReadinessPath: "/"}},
	} {
		for timer, replaysTicks := range map[string]bool{"rate": true, "delay": false} {
			t.Run(name+" at a fixed "+timer, func(t *testing.T) {
				t.Parallel()
				spec, isSuspended := test.spec, false
				spec.ArtifactDirectory, spec.StartMode = directory, driver.StartAuto
				spec.Command = strings.Fields(strings.NewReplacer("TIMER", timer, "HOST", sandboxtest.RemoteAddress).Replace(test.command))
				if spec.ReadinessPath != "" {
					spec.OfferInstance = func(app driver.Suspender, _ driver.RestoreSpec) {
						suspended, err := app.Suspend(t.Context(), driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }, OnPeerEvent: func(string) {}})
						require.NoError(t, err)
						defer suspended.Discard()
						require.Equal(t, []string{databaseAddress}, suspended.ListConnections())
						isSuspended = true
					}
				}
				built := buildSnapshot(t, d, spec)
				require.Equal(t, replaysTicks, built.Snapshot.GetStartDecision().FailsAfterSleep)
				require.Equal(t, spec.OfferInstance != nil && !replaysTicks, isSuspended)
			})
		}
	}
}

func TestAppThatCatchesUpByTheWallClockIsNotSuspended(t *testing.T) {
	t.Parallel()
	d, directory := startDriver(t, Config{}), copyTestApp(t, "ticks", "true")
	for _, clock := range []string{"clock_gettime", "gettimeofday", "time"} {
		t.Run(clock, func(t *testing.T) {
			t.Parallel()
			built := buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartAuto, ArtifactDirectory: directory, Command: []string{"python3", "clocks.py", clock, "1", "boot"}})
			requireHazard(t, built, "missed ticks")
			require.True(t, built.Snapshot.GetStartDecision().FailsAfterSleep)
		})
	}
}

// wallClockSupervisor is like that of Puma.
const wallClockSupervisor = `
import http.server, os, time
server = http.server.HTTPServer(("", 8080), http.server.SimpleHTTPRequestHandler)
if (worker := os.fork()) == 0:
    server.serve_forever()
while True:
    last_check = time.time()
    time.sleep(60)
    if time.time() - last_check > 3600:
        os.kill(worker, 9)`

// The trial whose wall clock is unchanged excuses only gunicorn 20.
func TestSupervisorThatKillsByTheWallClockIsNotRestored(t *testing.T) {
	t.Parallel()
	built := buildSnapshot(t, startDriver(t, Config{}), driver.BuildSpec{StartMode: driver.StartAuto, Command: []string{"python3", "-c", wallClockSupervisor}})
	requireHazard(t, built, errExitsAfterSleep.Error())
	require.True(t, built.Snapshot.GetStartDecision().FailsAfterSleep)
}

func TestUnrelatedUnlinkedFileExcusesNoLostWorker(t *testing.T) {
	t.Parallel()
	const script = `import os; os.open("/tmp/scratch", os.O_CREAT); os.unlink("/tmp/scratch")` + wallClockSupervisor
	built := buildSnapshot(t, startDriver(t, Config{}), driver.BuildSpec{StartMode: driver.StartAuto, Command: []string{"python3", "-c", script}})
	requireHazard(t, built, errExitsAfterSleep.Error())
	require.True(t, built.Snapshot.GetStartDecision().FailsAfterSleep)
}

func TestDistributionsGunicornSurvivesTheTrial(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	for workerClass, app := range map[string]string{"sync": "wsgiref.simple_server:demo_app", "uvicorn.workers.UvicornWorker": "starlette.applications:Starlette()"} {
		t.Run(workerClass, func(t *testing.T) {
			t.Parallel()
			built := buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartAuto, Command: []string{"gunicorn", "--workers", "2", "--worker-class", workerClass, app}})
			require.False(t, built.Snapshot.GetStartDecision().FailsAfterSleep)
		})
	}
}

// The app is like nginx above gunicorn 20, whose workers die only because file times do not follow the trial's wall clock.
func TestStaleHeartbeatOfATrialIsNotTakenForOverload(t *testing.T) {
	t.Parallel()
	const script = `
import http.server, os, time
heartbeat = os.open("/tmp/heartbeat", os.O_CREAT, 0)
os.unlink("/tmp/heartbeat")
def is_stale():
    os.fchmod(heartbeat, 0)
    return time.time() - os.fstat(heartbeat).st_ctime > 3600
if os.fork() == 0:
    while not is_stale():
        time.sleep(60)
    os._exit(0)
class Proxy(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_error(502 if is_stale() else 404)
http.server.HTTPServer(("", 8080), Proxy).serve_forever()`
	requireHazard(t, buildSnapshot(t, startDriver(t, Config{}), driver.BuildSpec{StartMode: driver.StartAuto, Command: []string{"python3", "-c", script}}), "")
}

func TestSuspendedInstanceGetsATrialOfItsNewTimers(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	d.suspendedTrialTimeout = time.Hour // A loaded machine must not cancel the trials.
	spec := buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartAuto, ArtifactDirectory: copyTestApp(t, "ticks", "true"), Command: []string{"python3", "clocks.py", "monotonic", "1", "/start"}})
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
	require.Eventually(t, func() bool { return len(hazards) > 0 && withoutTimer.snapshot.trialResult.Load() != nil }, minSleepBeforeTrial+4*sleepTrialTimeout, pollInterval)
	require.ErrorIs(t, <-hazards, errReplaysTicks)
	for _, suspended := range []*suspendedInstance{withoutTimer, withTimer} {
		resumed, err := suspended.Resume(t.Context(), spec)
		require.NoError(t, err, "a trial must not consume the image")
		callApp(t, resumed, "/", "")
		resumed.Stop(0)
		require.NoError(t, waitForExit(t, resumed))
	}
}

func TestNoTrialStartsLongAfterASuspension(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// The driver is not initialized, so a trial that starts would panic.
		s := &suspendedInstance{driver: &Driver{suspendedTrialTimeout: minSleepBeforeTrial / 2, suspendedTrialSlots: semaphore.NewWeighted(1)}}
		s.images.latest = &imageFile{}
		hazards := make(chan error)
		s.scheduleSleepTrial(driver.RestoreSpec{}, 0, func(hazard error) { hazards <- hazard })
		require.ErrorIs(t, <-hazards, driver.ErrInconclusiveTrial)
		time.Sleep(24 * time.Hour)
	})
}

func TestAppThatIsNeverIdleIsJudgedByItsWork(t *testing.T) {
	const small, large = 100 * time.Millisecond, 2 * time.Second
	observe := func(hazard error, cpuTime time.Duration, switchCount int) wakeObservation {
		return wakeObservation{hazard: hazard, cpuTime: cpuTime, switchCount: switchCount}
	}
	for name, test := range map[string]struct {
		afterSleep, baseline wakeObservation
		isWorse              bool
	}{
		"busy only after a sleep":     {observe(errReplaysTicks, small, 2000), observe(nil, small, 2000), true},
		"fast timer, fixed rate":      {observe(errReplaysTicks, large, 2000), observe(errReplaysTicks, small, 2000), true},
		"fast timer, fixed delay":     {observe(errReplaysTicks, small, 2000), observe(errReplaysTicks, small, 2000), false},
		"fast timer and a collection": {observe(errReplaysTicks, 5*small, 2000), observe(errReplaysTicks, small, 2000), false},
		"replay with sleep(0)":        {observe(errReplaysTicks, 2*small, 30000), observe(errReplaysTicks, small, 2000), true},
		"busy loop":                   {observe(errReplaysTicks, large, 2000), observe(errReplaysTicks, large, 2000), false},
		"exit only after a sleep":     {observe(errExitsAfterSleep, 0, 2000), observe(errReplaysTicks, small, 2000), true},
	} {
		require.Equal(t, test.isWorse, test.afterSleep.isWorseThan(test.baseline), name)
	}
}

func TestAppThatTakesSleepForOverloadIsNotRestored(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	const server = `let lastTick = clock.now(), isOverloaded = false;
		setInterval(() => { isOverloaded ||= clock.now() - lastTick > 3600e3; lastTick = clock.now() }, 500);
		http.createServer((request, response) => response.writeHead(getStatus(request.url)).end("ok")).listen(8080)`
	const shedding = `, getStatus = () => isOverloaded ? 503 : 200;`
	for name, test := range map[string]struct{ prologue, expectedReason string }{
		"monotonic clock":     {`const clock = performance` + shedding, "503 after a long sleep"},
		"wall clock":          {`const clock = Date` + shedding, "503 after a long sleep"},
		"another status":      {`const clock = Date, getStatus = () => isOverloaded ? 429 : 200;`, "429 after a long sleep"},
		"only routed paths":   {`const clock = Date, getStatus = (path) => path != "/" ? 404 : isOverloaded ? 503 : 200;`, "503 after a long sleep"},
		"known package":       {`const clock = Date, getStatus = () => 200, message = "Maximum lag should be greater than 10ms. ≥";`, "toobusy-js"},
		"503 without a sleep": {`const clock = Date, getStatus = (path) => path.includes("probe") ? 503 : 200;`, ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartAuto, Command: []string{"node", "-e", test.prologue + server}})
			requireHazard(t, spec, test.expectedReason)
			require.Equal(t, test.expectedReason != "", spec.Snapshot.GetStartDecision().FailsAfterSleep)
		})
	}
}

func TestGunicornHeartbeatFileExcusesNoOtherSupervisor(t *testing.T) {
	t.Parallel()
	// An empty, unlinked file with mode 0 is what gunicorn keeps for each worker.
	const script = `
import os, signal
if os.fork() == 0:
    os.open("/tmp/heartbeat", os.O_CREAT, 0)
    os.unlink("/tmp/heartbeat")
    signal.pause()` + wallClockSupervisor
	built := buildSnapshot(t, startDriver(t, Config{}), driver.BuildSpec{StartMode: driver.StartAuto, Command: []string{"python3", "-c", script}})
	requireHazard(t, built, errExitsAfterSleep.Error())
	require.True(t, built.Snapshot.GetStartDecision().FailsAfterSleep)
}
