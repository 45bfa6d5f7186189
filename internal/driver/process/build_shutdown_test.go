//go:build linux

package process

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestBuildStopsConnectedInstancesGracefullyAndSendsThemNoProbe(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	var queries sync.Map
	sandboxtest.AddRemoteMachine(t, func() { serveDatabase(t, &queries) })
	d, directory := startDriver(t, Config{}), copyTestApp(t, "consumer", "true")
	for name, test := range map[string]struct {
		option        string
		spec          driver.BuildSpec
		expectedError string
	}{
		"clone":                    {},
		"clone with a warm-up":     {spec: driver.BuildSpec{WarmupPaths: []string{"/a", "/b"}}},
		"default":                  {spec: driver.BuildSpec{StartMode: driver.StartAuto}},
		"open connection":          {option: "connected", spec: driver.BuildSpec{StartMode: driver.StartAuto}},
		"connection and readiness": {option: "connected", spec: driver.BuildSpec{StartMode: driver.StartAuto, ReadinessPath: "/"}},
		"requested boot":           {option: "connected", spec: driver.BuildSpec{StartMode: driver.StartBoot}},
		"failed checkpoint":        {option: "unsupported", spec: driver.BuildSpec{StartMode: driver.StartAuto}},
		"failed clone checkpoint":  {option: "unsupported", expectedError: "an open terminal"},
		"failed boot":              {option: "never-ready", spec: driver.BuildSpec{BootTimeout: 10 * time.Second}, expectedError: "did not listen"},
		"failed hook":              {spec: driver.BuildSpec{StartMode: driver.StartAuto, AfterRestorePath: "/hook"}, expectedError: "after-restore hook"},
		"failed hook of a clone":   {spec: driver.BuildSpec{AfterRestorePath: "/hook"}, expectedError: "after-restore hook"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := test.spec
			spec.ArtifactDirectory, spec.Command = directory, []string{"python3", "app.py", test.option}
			spec.Environment = []string{"DATABASE_ADDRESS=" + databaseAddress, "NAME=" + name}
			spec.OnWarning = func(message string) { t.Errorf("a failed connection of a trial caused the warning %q", message) }
			spec.OfferInstance, spec.OnWakeMeasured = func(driver.Suspender, driver.RestoreSpec) {}, func(time.Duration) {}
			if err := d.BuildSnapshot(t.Context(), completeSpec(t, spec)); test.expectedError == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.expectedError)
			}
			instancesByEvent := map[string][]string{}
			for query := range queries.Range {
				if fields := strings.Split(query.(string), "|"); fields[0] == name {
					instancesByEvent[fields[2]] = append(instancesByEvent[fields[2]], fields[1])
				}
			}
			require.NotEmpty(t, instancesByEvent["start"])
			require.Subset(t, instancesByEvent["stop"], append(instancesByEvent["start"], instancesByEvent["request"]...))
			require.Equal(t, hasConfiguredRequest(&spec), len(instancesByEvent["request"]) > 0)
		})
	}
}

func TestAwaitedBuildDoesNotWaitForAShutdown(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	spec := completeSpec(t, driver.BuildSpec{Environment: []string{"IGNORE_SIGTERM=1"}, ShutdownTimeout: time.Hour, IsAwaited: true})
	built := make(chan error, 1)
	go func() { built <- d.BuildSnapshot(t.Context(), spec) }()
	select {
	case err := <-built:
		require.NoError(t, err)
	case <-time.After(testTimeout):
		t.Fatal("the build waits for the shutdown timeout")
	}
}

func TestAwaitedBuildInBootModeDoesNotWaitForAShutdown(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	var output outputTail
	spec := completeSpec(t, driver.BuildSpec{StartMode: driver.StartBoot, Environment: []string{"IGNORE_SIGTERM=1"}, ShutdownTimeout: 2 * time.Second, IsAwaited: true})
	spec.Log = output.writeChunk
	require.NoError(t, d.BuildSnapshot(t.Context(), spec))
	var violation error
	if strings.Contains(output.String(), "killing the app") {
		violation = errors.New("the build lasted until the end of ShutdownTimeout")
	}
	knownbug.Expect(t, "a rebuild in boot mode waits for the shutdown timeout", violation)
}

// arbiterConfig makes gunicorn check its workers' heartbeats immediately after a pause, and at no other time.
const arbiterConfig = `
import time
from gunicorn.arbiter import Arbiter
check_heartbeats, previous_time = Arbiter.murder_workers, float("inf")
def check_after_pause(arbiter):
    global previous_time
    now = time.monotonic()
    if now - previous_time >= 4:
        check_heartbeats(arbiter)
        print("heartbeats checked", flush=True)
    previous_time = now
Arbiter.murder_workers, Arbiter.sleep = check_after_pause, lambda _: time.sleep(0.25)
def pre_fork(arbiter, worker):
    global previous_time
    previous_time = min(previous_time, time.monotonic())
`

const (
	gunicornPauseDuration  = 4 * time.Second // exceeds --timeout
	gunicorn25Command      = "python3 -m gunicorn"
	syncWorkerArguments    = " wsgiref.simple_server:demo_app"
	uvicornWorkerArguments = " --worker-class uvicorn.workers.UvicornWorker app:app"
)

// runSlowCheckpoint returns an error if the gunicorn of command aborts a worker after the checkpoint of its boot.
func runSlowCheckpoint(t *testing.T, d *Driver, command string) error {
	return runPausedGunicorn(t, d, command, func(b *build, app *instance) {
		require.NoError(t, b.saveCheckpoint(t.Context(), app.sandbox, nil, func(context.Context, []checkpoint.StoppedProcess) ([]image.Patch, error) {
			time.Sleep(gunicornPauseDuration)
			return nil, nil
		}))
	})
}

// runPausedGunicorn returns an error if the gunicorn of command aborts a worker after pauseApp.
func runPausedGunicorn(t *testing.T, d *Driver, command string, pauseApp func(*build, *instance)) error {
	pool, err := d.getPool()
	require.NoError(t, err)
	directory := writeArtifact(t, "gunicorn", map[string]string{"gunicorn.conf.py": arbiterConfig, "app.py": `
async def app(scope, receive, send):
    await send({"type": "http.response.start", "status": 200})
    await send({"type": "http.response.body"})`})
	if strings.HasPrefix(command, gunicorn25Command) {
		tools := os.Getenv("CIRRUS_TOOLS") + "/gunicorn"
		if _, err := os.Stat(tools); errors.Is(err, fs.ErrNotExist) {
			t.Skip("needs gunicorn 25 from scripts/setup-test-dependencies, and CIRRUS_TOOLS from scripts/environment")
		}
		require.NoError(t, os.CopyFS(directory+"/gunicorn", os.DirFS(tools+"/lib/python3.11/site-packages/gunicorn")))
	}
	spec := completeSpec(t, driver.BuildSpec{ArtifactDirectory: directory, Command: strings.Fields(command + " --workers 4 --timeout 3")})
	b := &build{driver: d, pool: pool, spec: spec, checkpointPath: spec.OutputPath, plan: newBootPlan(&spec)}
	app, err := b.bootApp(t.Context())
	for attemptCount := 1; strings.Contains(b.output.String(), "WORKER TIMEOUT"); attemptCount++ {
		require.Less(t, attemptCount, 5, "the machine stalled for longer than --timeout during each boot")
		if err == nil {
			app.killAndWait()
		}
		b = &build{driver: d, pool: pool, spec: spec, checkpointPath: spec.OutputPath, plan: newBootPlan(&spec)}
		app, err = b.bootApp(t.Context())
	}
	require.NoError(t, err)
	pauseApp(b, app)
	require.Eventually(t, func() bool { return strings.Contains(b.output.String(), "heartbeats checked") }, testTimeout, 10*time.Millisecond)
	b.stopInstance(app)
	b.waitForStops()
	if strings.Contains(b.output.String(), "WORKER TIMEOUT") {
		return errors.New("the arbiter logged WORKER TIMEOUT")
	}
	return nil
}

func TestGunicornAbortsNoWorkerAfterASlowCheckpoint(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	for name, command := range map[string]string{
		"sync worker":    "gunicorn" + syncWorkerArguments,
		"uvicorn worker": "gunicorn" + uvicornWorkerArguments,
		"gunicorn 25":    gunicorn25Command + syncWorkerArguments,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			require.NoError(t, runSlowCheckpoint(t, d, command))
		})
	}
}

func TestWorkerThatCountsTicksSurvivesASlowCheckpoint(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	knownbug.ExpectInAnyAttempt(t, "gunicorn 25 aborts uvicorn's workers after a checkpoint", func() error {
		return runSlowCheckpoint(t, d, gunicorn25Command+uvicornWorkerArguments)
	})
}

func TestGunicornAbortsNoWorkerAfterAnAbortedSuspension(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	spec := driver.SuspendSpec{Admit: func(driver.SuspensionCost) error {
		time.Sleep(gunicornPauseDuration)
		return driver.ErrSuspensionAborted
	}}
	knownbug.ExpectInAnyAttempt(t, "gunicorn aborts its workers after an aborted suspension", func() error {
		return runPausedGunicorn(t, d, "gunicorn"+uvicornWorkerArguments, func(_ *build, app *instance) {
			require.Eventually(t, func() bool { // Suspend fails earlier while the app is busy.
				_, err := app.Suspend(t.Context(), spec)
				return errors.Is(err, driver.ErrSuspensionAborted)
			}, testTimeout, pollInterval)
		})
	})
}
