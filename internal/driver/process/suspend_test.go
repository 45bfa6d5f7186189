//go:build linux

package process

import (
	"context"
	"errors"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

var generationCount = flag.Int("generations", 40, "number of suspensions in TestGenerationsKeepStateAndConnections")

// statefulApp runs testdata/stateful, which exits if any of its state is wrong.
type statefulApp struct {
	*testing.T
	driver       *Driver
	spec         driver.RestoreSpec
	instance     driver.Suspender
	output       outputTail
	requestCount int
	cost         driver.SuspensionCost
	peerEvents   atomic.Int32
}

func startStatefulApp(t *testing.T, mode driver.StartMode, environment ...string) *statefulApp {
	app, directory := &statefulApp{T: t, driver: startDriver(t, Config{})}, t.TempDir()
	output, err := exec.Command("sh", "-c", `CGO_ENABLED=0 go build -o "$0/" ./testdata/stateful && chmod -R a+rX "$0"`, directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	app.spec = buildSnapshot(t, app.driver, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"./stateful"}, Environment: environment, StartMode: mode})
	app.spec.Log = app.output.writeChunk
	app.instance = restoreSnapshot(t, app.driver, app.spec).(driver.Suspender)
	app.sendRequest()
	return app
}

func (a *statefulApp) sendRequest() {
	a.Helper()
	a.requestCount++
	body, err := fetchBody(a.instance, "/count", "")
	require.NoError(a, err, "%s", &a.output)
	require.Equal(a, strconv.Itoa(a.requestCount), body)
}

func (a *statefulApp) trySuspend(ctx context.Context) (driver.Suspended, error) {
	return a.instance.Suspend(ctx, driver.SuspendSpec{
		Admit:       func(cost driver.SuspensionCost) error { a.cost = cost; return nil },
		OnPeerEvent: func(string) { a.peerEvents.Add(1) },
	})
}

func (a *statefulApp) suspendInstance() driver.Suspended {
	a.Helper()
	suspended, err := a.trySuspend(a.Context())
	require.NoError(a, err)
	require.NoError(a, waitForExit(a, a.instance))
	return suspended
}

func (a *statefulApp) resumeInstance(suspended driver.Suspended) {
	a.Helper()
	var err error
	a.instance, err = suspended.Resume(a.Context(), a.spec)
	require.NoError(a, err)
}

func (a *statefulApp) listImages() []string {
	paths, _ := filepath.Glob(a.driver.layers.diskDirectory + "/suspended-*")
	return paths
}

func (a *statefulApp) verifyAndStop() {
	a.Helper()
	callApp(a, a.instance, "/verify", "")
	a.instance.Stop(testTimeout)
	require.NoError(a, waitForExit(a, a.instance))
	require.Contains(a, a.output.String(), "flushed "+strconv.Itoa(a.requestCount)+"\n")
	require.Eventually(a, func() bool { return len(a.listImages()) == 0 }, testTimeout, pollInterval)
}

func TestGenerationsKeepStateAndConnections(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t, "-generations="+strconv.Itoa(*generationCount)) {
		return
	}
	server := sandboxtest.StartLockServer(t)
	app := startStatefulApp(t, driver.StartAuto, "SERVER_ADDRESS="+sandboxtest.LockServerAddress)
	var jobs []string
	var fullSize, writtenBytes int64
	for generation := range *generationCount {
		startTime, eventCount := time.Now(), app.peerEvents.Load()
		suspended := app.suspendInstance()
		suspendDuration := time.Since(startTime)
		if generation == 0 {
			fullSize = app.cost.DiskBytes
		}
		writtenBytes += app.cost.WrittenBytes
		require.Less(t, app.cost.DiskBytes, 3*fullSize)
		require.Eventually(t, func() bool { return len(app.listImages()) <= 3 }, testTimeout, pollInterval)
		require.Equal(t, []string{sandboxtest.LockServerAddress}, suspended.ListConnections())
		if generation%3 == 0 {
			jobs = append(jobs, server.SendJob(generation))
			require.Eventually(t, func() bool { return app.peerEvents.Load() > eventCount }, testTimeout, time.Millisecond)
		}
		startTime = time.Now()
		app.resumeInstance(suspended)
		app.sendRequest()
		t.Logf("generation %d: suspension %v, wake %v, %+v", generation, suspendDuration, time.Since(startTime), app.cost)
	}
	require.Less(t, writtenBytes/int64(*generationCount), fullSize*2/3, "a generation must omit unchanged pages")
	require.Equal(t, jobs, server.GetState().AcknowledgedJobs)
	app.verifyAndStop()
}

// abortingContext calls onCheck at each call of Err, and ends at the call with the number remainingCount.
type abortingContext struct {
	context.Context
	remainingCount int
	onCheck        func()
}

func (c *abortingContext) Err() error {
	c.remainingCount--
	c.onCheck()
	if c.remainingCount <= 0 {
		return context.Canceled
	}
	return nil
}

// abortAtEveryStep aborts one suspension at each of its checks, until one completes.
func (a *statefulApp) abortAtEveryStep(onStopped func()) {
	for stepCount := 1; ; stepCount++ {
		ctx := &abortingContext{Context: context.Background(), remainingCount: stepCount}
		ctx.onCheck = func() {
			if ctx.remainingCount == 1 && stepCount > 3 {
				onStopped()
			}
		}
		suspended, err := a.trySuspend(ctx)
		if !errors.Is(err, driver.ErrSuspensionAborted) {
			require.NoError(a, err)
			require.Greater(a, stepCount, 30)
			a.resumeInstance(suspended)
			a.sendRequest()
			return
		}
		a.sendRequest()
	}
}

func TestAbortedSuspensionOfACloneChangesNothing(t *testing.T) {
	app := startStatefulApp(t, driver.StartClone)
	app.abortAtEveryStep(func() {})
	app.verifyAndStop()
}

func TestPeerDataSurvivesEveryStepOfASuspension(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	server := sandboxtest.StartLockServer(t)
	app := startStatefulApp(t, driver.StartAuto, "SERVER_ADDRESS="+sandboxtest.LockServerAddress)
	var jobs []string
	for range 2 { // a booted instance, and a resumed one
		app.abortAtEveryStep(func() { jobs = append(jobs, server.SendJob(len(jobs))) })
	}
	require.Equal(t, jobs, server.GetState().AcknowledgedJobs)
	app.suspendInstance().Discard()
	require.Eventually(t, func() bool { return !server.GetState().IsLocked && len(app.listImages()) == 0 }, testTimeout, pollInterval)
}

func TestSuspendedInstanceResumesOnce(t *testing.T) {
	app := startStatefulApp(t, driver.StartClone)
	suspended := app.suspendInstance()
	var callers sync.WaitGroup
	resumed := make(chan driver.Suspender, 4)
	for range cap(resumed) {
		callers.Go(func() {
			if instance, err := suspended.Resume(t.Context(), app.spec); err == nil {
				resumed <- instance
			}
		})
	}
	callers.Wait()
	require.Len(t, resumed, 1)
	app.instance = <-resumed
	app.sendRequest()

	suspended = app.suspendInstance()
	require.NoError(t, os.Truncate(suspended.(*suspendedInstance).images.latest.path, 100))
	_, err := suspended.Resume(t.Context(), app.spec)
	require.ErrorContains(t, err, "was modified or deleted")
}

func TestFailedSuspensionLeavesTheAppRunning(t *testing.T) {
	app := startStatefulApp(t, driver.StartClone)
	callApp(t, app.instance, "/watch", "")
	_, err := app.trySuspend(t.Context())
	require.ErrorContains(t, err, "inotify")
	app.verifyAndStop()

	app.instance, app.requestCount = restoreSnapshot(t, app.driver, app.spec).(driver.Suspender), 0
	_, err = app.instance.Suspend(t.Context(), driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return os.ErrPermission }})
	require.ErrorIs(t, err, os.ErrPermission)
	app.verifyAndStop()
}

func TestSuspensionKeepsChangesToTheAppDirectory(t *testing.T) {
	app := &statefulApp{T: t, driver: startDriver(t, Config{})}
	app.spec = buildSnapshot(t, app.driver, driver.BuildSpec{Command: []string{"sh", "-c", "mkdir cache; touch cache/old; echo boot > file; ./probe"}})
	app.instance = restoreSnapshot(t, app.driver, app.spec).(driver.Suspender)
	for _, script := range []string{"rm deleted", "rm -r cache && mkdir cache", "touch cache/new", "echo last >> file"} {
		require.Empty(t, callApp(t, app.instance, "/shell", script))
		app.resumeInstance(app.suspendInstance())
	}
	require.Equal(t, "boot\nlast\ncache data file probe replaced cache/new", callApp(t, app.instance, "/shell", "cat file; echo * cache/*"))
}
