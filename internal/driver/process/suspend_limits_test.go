//go:build linux

package process

import (
	"context"
	"fmt"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

// setAvailableMemory waits for a refresh in progress, which reads readBytes without the mutex.
func setAvailableMemory(t *testing.T, monitor *capacityMonitor, availableBytes int64) {
	require.Eventually(t, func() bool {
		monitor.mutex.Lock()
		defer monitor.mutex.Unlock()
		if monitor.isRefreshing || monitor.reservedBytes != 0 {
			return false
		}
		monitor.readBytes, monitor.sampledAt = func() (int64, int64) { return 1 << 30, availableBytes }, time.Time{}
		return true
	}, testTimeout, pollInterval)
}

func TestResumeOfABootedInstanceIsChargedItsFootprint(t *testing.T) {
	t.Parallel()
	app := startStatefulApp(t, driver.StartBoot)
	suspended := app.suspendInstance()
	setAvailableMemory(t, app.driver.capacity, minimumMemoryReserve+footprintUnit/2)
	_, err := suspended.Resume(t.Context(), app.spec)
	require.ErrorIs(t, err, driver.ErrNoCapacity)
	suspended.Discard()
}

func TestResumeForAStopMayUseHalfOfTheReserve(t *testing.T) {
	t.Parallel()
	app := startStatefulApp(t, driver.StartBoot)
	suspended := app.suspendInstance()
	suspended.PrepareIdleResume(false)
	setAvailableMemory(t, app.driver.capacity, minimumMemoryReserve/2)
	_, err := suspended.Resume(t.Context(), app.spec)
	require.ErrorIs(t, err, driver.ErrNoCapacity)
	setAvailableMemory(t, app.driver.capacity, minimumMemoryReserve)
	app.resumeInstance(suspended)
	app.verifyAndStop()
}

func getReservedBytes(monitor *capacityMonitor) int64 {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	return monitor.reservedBytes
}

// largeFootprintBytes is far more than testdata/stateful loads.
const largeFootprintBytes = 256 << 20

// suspendWithLargeFootprint leaves the headroom for one such instance.
func (a *statefulApp) suspendWithLargeFootprint() driver.Suspended {
	suspended := a.suspendInstance()
	suspended.(*suspendedInstance).snapshot.manifest.FootprintBytes = largeFootprintBytes
	setAvailableMemory(a.T, a.driver.capacity, minimumMemoryReserve+largeFootprintBytes)
	return suspended
}

func TestResumeForAStopReservesMemoryUntilTheExit(t *testing.T) {
	t.Parallel()
	app := startStatefulApp(t, driver.StartBoot)
	monitor := app.driver.capacity
	suspended := app.suspendWithLargeFootprint()
	resumeWithoutRequests := func() {
		suspended.PrepareIdleResume(false)
		app.resumeInstance(suspended)
		require.Positive(t, getReservedBytes(monitor))
	}

	resumeWithoutRequests()
	require.Never(t, func() bool { return getReservedBytes(monitor) < largeFootprintBytes/2 }, 2*maxWakeDuration, pollInterval)
	suspended = app.suspendInstance()
	require.Zero(t, getReservedBytes(monitor), "after Suspend")

	resumeWithoutRequests()
	app.instance.Reassign(app.spec)
	require.Positive(t, getReservedBytes(monitor), "after Reassign")
	otherStop, err := monitor.reserveForIdleResume(footprintUnit, 0)
	require.NoError(t, err, "the instance no longer counts as a stop")
	otherStop.releaseMemory()
	suspended = app.suspendInstance()

	resumeWithoutRequests()
	app.verifyAndStop()
	require.Zero(t, getReservedBytes(monitor), "after the exit")
}

func TestResumeForAStopDoesNotReserveLoadedMemory(t *testing.T) {
	t.Parallel()
	const script = `import http.server
heap = bytearray(b"x") * (64 << 20)
http.server.HTTPServer(("", 8080), http.server.SimpleHTTPRequestHandler).serve_forever()`
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{Command: []string{"python3", "-c", script}, StartMode: driver.StartBoot})).(*instance)
	monitor := &capacityMonitor{}
	setAvailableMemory(t, monitor, minimumMemoryReserve+largeFootprintBytes)
	reservation, err := monitor.reserveForIdleResume(largeFootprintBytes, 0)
	require.NoError(t, err)
	go reservation.holdUntilExit(app)
	require.Eventually(t, func() bool {
		_, err := monitor.reserveMemory(2 * largeFootprintBytes)
		return err != nil && getReservedBytes(monitor) <= largeFootprintBytes-64<<20
	}, testTimeout, pollInterval, "a refusal must measure the loaded memory")
	reservation.releaseMemory()
	reservation.setLoadedBytes(0)
	require.Zero(t, getReservedBytes(monitor))
}

func TestResumeReservesTheHeapOfSeveralWakes(t *testing.T) {
	t.Parallel()
	const wakeCount, bytesPerWake = 4, 16 << 20
	app := startStatefulApp(t, driver.StartBoot)
	for range wakeCount {
		app.resumeInstance(app.suspendInstance())
		callApp(t, app.instance, "/allocate", fmt.Sprint(bytesPerWake))
	}
	for _, isIdleResume := range []bool{false, true} {
		suspended := app.suspendInstance()
		setAvailableMemory(t, app.driver.capacity, minimumMemoryReserve+largeFootprintBytes)
		if isIdleResume {
			suspended.PrepareIdleResume(false)
		}
		app.resumeInstance(suspended)
		require.GreaterOrEqual(t, getReservedBytes(app.driver.capacity), int64(wakeCount*bytesPerWake))
	}
	app.verifyAndStop()
}

func TestConcurrentStopsLeaveHalfOfTheHeadroomForWakes(t *testing.T) {
	t.Parallel()
	const footprintBytes = 64 << 20
	monitor := &capacityMonitor{}
	setAvailableMemory(t, monitor, minimumMemoryReserve+8*footprintBytes)
	var reservation *reservation
	var err error
	for range 4 {
		reservation, err = monitor.reserveForIdleResume(footprintBytes, 0)
		require.NoError(t, err)
	}
	_, err = monitor.reserveForIdleResume(footprintBytes, 0)
	require.ErrorIs(t, err, driver.ErrIdleResumeLimit)
	reservation.releaseMemory()
	_, err = monitor.reserveForIdleResume(footprintBytes, 0)
	require.NoError(t, err)
	_, err = monitor.reserveMemory(4 * footprintBytes)
	require.NoError(t, err)
}

func TestResumeForAWakeReservesTheMemoryThatItHasNotLoaded(t *testing.T) {
	t.Parallel()
	app := startStatefulApp(t, driver.StartBoot)
	monitor := app.driver.capacity
	app.resumeInstance(app.suspendWithLargeFootprint())
	require.Never(t, func() bool { return getReservedBytes(monitor) < largeFootprintBytes/2 }, 2*maxWakeDuration, pollInterval)
	_, err := monitor.reserveMemory(largeFootprintBytes)
	require.ErrorIs(t, err, driver.ErrNoCapacity, "a second wake would overcommit the host")
	app.verifyAndStop()
	require.Zero(t, getReservedBytes(monitor))
}

func TestCloneReservesTheMemoryThatItHasNotLoaded(t *testing.T) {
	t.Parallel()
	const script = `import http.server
heap = bytearray(b"x") * (64 << 20)
http.server.HTTPServer(("", 8080), http.server.SimpleHTTPRequestHandler).serve_forever()`
	d := startDriver(t, Config{})
	clone := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{Command: []string{"python3", "-c", script}, StartMode: driver.StartClone}))
	require.Never(t, func() bool {
		d.capacity.loads.deductLoadedBytes()
		return getReservedBytes(d.capacity) < 48<<20
	}, 2*maxWakeDuration, pollInterval)
	clone.Stop(0)
	require.Eventually(t, func() bool { return getReservedBytes(d.capacity) == 0 }, testTimeout, pollInterval)
}

func TestStopsDoNotOvercommitMemory(t *testing.T) {
	t.Parallel()
	monitor := &capacityMonitor{}
	setAvailableMemory(t, monitor, minimumMemoryReserve+largeFootprintBytes)
	_, err := monitor.reserveForIdleResume(largeFootprintBytes, 0)
	require.NoError(t, err)
	_, err = monitor.reserveForIdleResume(largeFootprintBytes, 0)
	require.ErrorIs(t, err, driver.ErrIdleResumeLimit)
}

func TestSingleStopLeavesMemoryForASmallWake(t *testing.T) {
	t.Parallel()
	const footprintBytes, writableBytes = 64 << 20, 9 * 64 << 20
	monitor := &capacityMonitor{}
	setAvailableMemory(t, monitor, minimumMemoryReserve+writableBytes)
	_, err := monitor.reserveForIdleResume(footprintBytes, writableBytes)
	require.NoError(t, err)
	_, err = monitor.reserveForIdleResume(footprintUnit, 0)
	require.ErrorIs(t, err, driver.ErrIdleResumeLimit)
	_, err = monitor.reserveMemory(minimumMemoryReserve / 2)
	require.NoError(t, err)
	_, err = monitor.reserveMemory(footprintUnit)
	require.ErrorIs(t, err, driver.ErrNoCapacity, "the shutdown may load all of writableBytes")
}

func TestSuspendedInstanceOutlastsTheSurvivalDeadlineWithoutItsLocks(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	server := sandboxtest.StartLockServer(t)
	app := startStatefulApp(t, driver.StartAuto, "SERVER_ADDRESS="+sandboxtest.LockServerAddress)
	suspended := app.suspendInstance()
	require.NoError(t, app.driver.SetSurvivalDeadline(readBootTime()))
	require.Eventually(t, app.driver.pool.Load().HasFailed, testTimeout, pollInterval)
	_, err := suspended.Resume(t.Context(), app.spec)
	require.ErrorIs(t, err, driver.ErrSurvivalExpired)
	require.True(t, server.GetState().IsLocked)
	suspended.ShutDownConnections()
	require.Eventually(t, func() bool { return !server.GetState().IsLocked }, testTimeout, pollInterval)

	require.NoError(t, app.driver.SetSurvivalDeadline(readBootTime()+time.Hour))
	app.resumeInstance(suspended)
	app.instance.Stop(0)
	_ = waitForExit(t, app.instance) // The app also exits when it reads the close.
}

// stallingContext blocks the first call of Done, as a pause of the host process would.
type stallingContext struct {
	context.Context
	stall func()
}

func (c stallingContext) Done() <-chan struct{} {
	c.stall()
	return c.Context.Done()
}

func TestStallOfTheHostDoesNotMakeAnIdleAppBusy(t *testing.T) {
	t.Parallel()
	app := startStatefulApp(t, driver.StartBoot)
	suspended, err := app.trySuspend(stallingContext{t.Context(), sync.OnceFunc(func() { time.Sleep(suspensionIdleTimeout) })})
	require.NoError(t, err)
	suspended.Discard()
}

func TestSlowCheckpointLeavesTheAppRunning(t *testing.T) {
	t.Parallel()
	app := startStatefulApp(t, driver.StartBoot)
	app.driver.checkpointTimeout, app.driver.maxPauseDuration = 4*time.Second, 4*time.Second
	ctx := &abortingContext{Context: context.Background(), remainingCount: math.MaxInt}
	ctx.onCheck = func() {
		if math.MaxInt-ctx.remainingCount == 10 { // The app is stopped by then.
			time.Sleep(app.driver.checkpointTimeout + time.Second)
		}
	}
	_, err := app.trySuspend(ctx)
	require.ErrorContains(t, err, "took longer than 4s")
	app.verifyAndStop()
}

func TestCheckpointKillsAnAppWhoseThreadCannotStop(t *testing.T) {
	t.Parallel()
	// The parent of posix_spawn cannot stop before its child executes, and the child blocks in the open of a FIFO.
	const script = `import http.server, os, time
os.mkfifo("/tmp/fifo")
if os.fork() == 0:
    while not os.path.exists("/tmp/start"): time.sleep(0.1)
    os.posix_spawn("/bin/true", ["true"], {}, file_actions=[(os.POSIX_SPAWN_OPEN, 0, "/tmp/fifo", os.O_RDONLY, 0)])
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path.startswith("/block"): open("/tmp/start", "w").close()
        self.send_response(200); self.end_headers()
http.server.HTTPServer(("", 8080), Handler).serve_forever()`
	d := startDriver(t, Config{})
	d.checkpointTimeout = time.Second
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{Command: []string{"python3", "-c", script}, StartMode: driver.StartBoot})).(*instance)
	processCount := len(app.sandbox.ListProcesses())
	callApp(t, app, "/block", "")
	require.Eventually(t, func() bool { return len(app.sandbox.ListProcesses()) > processCount }, testTimeout, pollInterval)
	attempt := &suspension{instance: app, ctx: t.Context(), startTime: time.Now().Add(testTimeout)}
	require.ErrorContains(t, attempt.saveInstance(), "did not stop within 1s")
}
