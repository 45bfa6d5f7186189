//go:build linux

package process

import (
	"errors"
	"os"
	"runtime/debug"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func TestRestoreResumesWithoutBooting(t *testing.T) {
	d := startDriver(t, Config{})
	var bootOutput, instanceOutput outputTail
	spec := buildSnapshot(t, d, driver.BuildSpec{Log: bootOutput.writeChunk})
	spec.Log = instanceOutput.writeChunk
	restored := restoreSnapshot(t, d, spec)
	require.Equal(t, bootOutput.String(), "booted "+callApp(t, restored, "/", "")+"\nreceived SIGTERM\n")
	<-restored.Restored()
	require.False(t, restored.IsCrashing())

	restored.Stop(testTimeout)
	require.NoError(t, waitForExit(t, restored))
	require.Equal(t, "received SIGTERM\n", instanceOutput.String())
	_, err := restored.Connect()
	require.ErrorIs(t, err, driver.ErrInstanceExited)
}

func TestAbortedRestoreServesOrRunsNothing(t *testing.T) {
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	for index := range 60 {
		restored := restoreSnapshot(t, d, spec)
		time.AfterFunc(time.Duration(index)*100*time.Microsecond, restored.AbortRestore)
		if _, err := fetchBody(restored, "/hook", ""); err != nil {
			require.ErrorIs(t, waitForExit(t, restored), driver.ErrRestoreFailed)
			continue
		}
		restored.AbortRestore()
		require.Equal(t, "1", callApp(t, restored, "/hook-count", ""))
		restored.Stop(0)
	}
}

func TestStopKillsAfterGracePeriod(t *testing.T) {
	d := startDriver(t, Config{})
	restored := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{Environment: []string{"IGNORE_SIGTERM=1"}}))
	callApp(t, restored, "/", "")
	const gracePeriod = 100 * time.Millisecond
	start := time.Now()
	restored.Stop(gracePeriod)
	require.NoError(t, waitForExit(t, restored))
	require.GreaterOrEqual(t, time.Since(start), gracePeriod)
}

func TestCrashIsVisibleAsSoonAsConnectionEnds(t *testing.T) {
	d := startDriver(t, Config{})
	for _, script := range []string{"exec ./probe", "./probe; sleep 600"} {
		spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"sh", "-c", script}})
		for range 20 {
			restored := restoreSnapshot(t, d, spec)
			_, err := fetchBody(restored, "/exit", "7")
			require.Error(t, err)
			require.True(t, restored.IsCrashing(), script)
			if script == "exec ./probe" {
				require.EqualError(t, waitForExit(t, restored), "the app exited with status 7")
			}
			restored.Stop(0)
		}
	}
}

func TestRestoreCyclesLeakNothing(t *testing.T) {
	// The FUSE servers end, and close their devices, after Close has aborted their connections.
	initialGoroutines := goleak.IgnoreCurrent()
	waitForGoroutines := func() {
		require.EventuallyWithT(t, func(t *assert.CollectT) { assert.NoError(t, goleak.Find(initialGoroutines)) }, testTimeout, time.Millisecond)
	}
	require.NoError(t, startDriver(t, Config{}).Close()) // opens the descriptors that a process keeps
	waitForGoroutines()
	initialDescriptors := listOwnDescriptors(t)

	d := startDriver(t, Config{})
	var workers errgroup.Group
	const workerCount, cycleCount = 4, 500
	for range workerCount {
		// Each worker has its own boot ID, which detects a response from another's instance.
		spec := buildSnapshot(t, d, driver.BuildSpec{})
		workers.Go(func() error {
			expected, _, err := wakeOnce(d, spec)
			for cycle := 0; cycle < cycleCount && err == nil; cycle++ {
				var body string
				if body, _, err = wakeOnce(d, spec); err == nil && body != expected {
					err = errors.New("the response came from another snapshot")
				}
			}
			return err
		})
	}
	require.NoError(t, workers.Wait())
	require.Less(t, len(listDescendants(os.Getpid())), cycleCount/2, "slots must be reused")
	defer debug.SetGCPercent(debug.SetGCPercent(-1)) // A finalizer would close a leaked file.
	require.NoError(t, d.Close())
	require.Empty(t, listDescendants(os.Getpid()))
	waitForGoroutines()
	require.EventuallyWithT(t, func(t *assert.CollectT) { // The last sample of free memory runs on a timer.
		assert.Subset(t, initialDescriptors, listOwnDescriptors(t))
	}, testTimeout, 10*time.Millisecond)
}

func TestRestoreIsRefusedWithoutMemory(t *testing.T) {
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{})
	d.capacity = &capacityMonitor{readBytes: func() (int64, int64) { return 8 << 30, 100 << 20 }}
	require.Equal(t, driver.Memory{TotalBytes: 8 << 30}, d.ReadMemory())
	_, err := d.Restore(t.Context(), spec)
	require.ErrorIs(t, err, driver.ErrNoCapacity)
}

func TestUnprivilegedHost(t *testing.T) {
	if os.Geteuid() == 0 {
		const nobody = 65534
		command := sandboxtest.NewChildCommand(t)
		command.Dir, command.Env = "/", append(command.Env, "TMPDIR=/tmp")
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: nobody, Gid: nobody}}
		sandboxtest.RunChild(t, command)
		return
	}
	_, err := New(Config{StateDirectory: t.TempDir()})
	require.ErrorContains(t, err, "--allow-partial-isolation")
	require.ErrorContains(t, err, "a separate user ID for each instance")
	require.NotEmpty(t, startDriver(t, Config{}).ListIsolationGaps())

	t.Run("restore", TestRestoreResumesWithoutBooting)
	t.Run("boot files", TestFilesWrittenDuringBootReachAnotherHost)
	t.Run("confinement", TestInstanceIsConfined)
	t.Run("boot mode", TestBootedInstancesAreConfinedLikeClonesAndReuseSlots)
	t.Run("recycling", TestRecycledSlotHoldsNothingOfEarlierInstance)
	t.Run("suspension", TestSuspensionKeepsChangesToTheAppDirectory)
	t.Run("deleted executables", TestDeletedExecutablesSurviveSuspensions)
	t.Run("survival", TestDriverRecoversAfterSurvivalExpiry)
}
