package suspension

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/driver"
)

func TestEachCauseStopsASuspendedInstanceGracefully(t *testing.T) {
	for name, cause := range map[string]func(*fixture){
		"new home":        func(f *fixture) { f.applyRecords("other", 1) },
		"new revision":    func(f *fixture) { f.applyRecords("host", 2) },
		"build":           func(f *fixture) { f.beginBoot()() },
		"remote start":    func(f *fixture) { f.receiveNotice() },
		"drain":           func(f *fixture) { f.Drain(f.Context()) },
		"maximum sleep":   func(*fixture) { time.Sleep(maxConnectedSleep) },
		"new incarnation": func(f *fixture) { f.SetAdmissionDeadline(maxSleep, true) },
		"expired lease": func(f *fixture) {
			f.SetAdmissionDeadline(time.Second, false)
			time.Sleep(time.Second)
		},
	} {
		runTest(t, name, func(f *fixture) {
			for range 2 { // The budgets hold one instance.
				require.True(f, endIdleInstance(f.startInstance()))
			}
			cause(f)
			synctest.Wait()
			f.startInstance()
			f.requireCalls("start", "suspend", "resume", "suspend", "resume", "deliver", "stop within 1s", "start")
		})
	}
}

func TestDrainedHomeKeepsNoSuspendedInstance(t *testing.T) {
	runTest(t, "until the drain is canceled", func(f *fixture) {
		setDraining := func(hostName string, isDraining bool) {
			f.applyToCatalog(&clusterclient.Update{Nodes: []*clusterv1.NodeRecord{{
				Name: hostName, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE, Draining: isDraining,
			}}})
		}
		require.True(f, endIdleInstance(f.startInstance()))
		setDraining("other", false)
		setDraining("host", true)
		f.requireCalls("start", "suspend") // The home is about to move.

		setDraining("other", true)
		f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
		require.False(f, endIdleInstance(f.startInstance()))
		require.Equal(f, "the host is drained", f.getReason())

		setDraining("host", false)
		require.True(f, endIdleInstance(f.startInstance()))
	})
}

func TestRefusedInstanceIsLeftToItsOwner(t *testing.T) {
	for expectedReason, prepare := range map[string]func(*fixture){
		"share of the host's disk": func(f *fixture) { f.app.cost.DiskBytes = 90 },
		"host's kept connections":  func(f *fixture) { f.app.cost.ConnectionCount = 9 },
		"file [redacted]":          func(f *fixture) { f.app.suspendError = errors.New("file hunter2") },
		"the service is awake":     func(f *fixture) { f.startInstance() },
		"starts a clone":           func(f *fixture) { f.app.start.Mode = driver.StartClone },
		"after a long sleep":       func(f *fixture) { f.app.start.FailsAfterSleep = true },
		"not the service's home":   func(f *fixture) { f.applyRecords("other", 1) },
		"is awake":                 func(f *fixture) { f.beginBoot() },
	} {
		runTest(t, expectedReason, func(f *fixture) {
			prepare(f)
			require.False(f, endIdleInstance(f.startInstance()))
			require.Contains(f, f.getReason(), expectedReason)
		})
	}
}

func TestInstanceIsSavedAlthoughEverySaveSlotIsTaken(t *testing.T) {
	runTest(t, "after saveQueueTimeout", func(f *fixture) {
		for f.saveSlots.TryAcquire(1) {
			continue
		}
		require.True(f, endIdleInstance(f.startInstance()))
		f.startInstance()
		f.requireCalls("start", "suspend", "resume")
	})
}

func TestLastInstanceIsSavedAfterItsSiblingsHaveExited(t *testing.T) {
	for shutdownDuration, expectsSuspension := range map[time.Duration]bool{driver.DefaultGracePeriod: true, time.Minute: false} {
		runTest(t, shutdownDuration.String(), func(f *fixture) {
			f.app.shutdownDuration = shutdownDuration
			sibling, last := f.startInstance(), f.startInstance()
			go stopRunningInstance(sibling)
			synctest.Wait()
			require.Equal(f, expectsSuspension, endIdleInstance(last))
			time.Sleep(time.Minute)
			if expectsSuspension {
				f.requireCalls("start", "start", "stop within 0s", "suspend")
			}
		})
	}
}

func TestWake(t *testing.T) {
	runTest(t, "takes over an instance that is being saved", func(f *fixture) {
		idle := f.startInstance()
		idle.MarkIdle()
		go idle.End(func() {})
		stopRunningInstance(f.startInstance())
		f.requireCalls("start", "reassign", "stop within 0s")
	})
	runTest(t, "waits for a save that cannot be aborted soon", func(f *fixture) {
		f.app.saveDuration = 3 * handoverTimeout
		idle := f.startInstance()
		idle.MarkIdle()
		go idle.End(func() {})
		require.True(f, f.startInstance().HasRunBefore())
		require.Greater(f, f.app.reportedStartDelay, f.app.saveDuration)
	})
	runTest(t, "boots beside a save that hangs", func(f *fixture) {
		f.app.saveDuration = time.Minute
		idle, isTakenOver := f.startInstance(), make(chan bool)
		go func() { isTakenOver <- endIdleInstance(idle) }()
		require.Equal(f, 10*time.Second+handoverTimeout, f.measureStartDelay())
		require.False(f, <-isTakenOver)
	})
	runTest(t, "that is canceled leaves the instance to be saved", func(f *fixture) {
		idle := f.startInstance()
		idle.MarkIdle()
		go idle.End(func() {})
		ctx, cancel := context.WithTimeout(f.Context(), f.app.saveDuration/2)
		defer cancel()
		_, err := f.Track(idle.identity, idle.mode).Start(ctx, driver.RestoreSpec{Snapshot: fakeSnapshot{app: f.app}})
		require.ErrorIs(f, err, context.DeadlineExceeded)
		time.Sleep(time.Second)
		require.True(f, f.startInstance().IsResumed())
	})
	runTest(t, "starts a new instance after a failed resume", func(f *fixture) {
		require.True(f, endIdleInstance(f.startInstance()))
		f.app.resumeError = driver.ErrRestoreFailed
		require.False(f, endIdleInstance(f.startInstance()))
		time.Sleep(resumeFailureBackoff)
		require.True(f, endIdleInstance(f.startInstance()))
	})
}
