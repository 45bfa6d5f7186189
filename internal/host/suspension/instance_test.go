package suspension

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnhealthyInstanceKeepsTheResumeFailureBackoff(t *testing.T) {
	runTest(t, "early exit", func(f *fixture) {
		require.True(f, endIdleInstance(f.startInstance()))
		instance := f.startInstance()
		instance.RecordEarlyExit()
		instance.MarkUnhealthy("failed its last request")
		require.False(f, instance.End(func() {}))
		require.False(f, endIdleInstance(f.startInstance()))
		require.Contains(f, f.getReason(), "exited before its first response")
	})
}

func TestSaveWaitsForTheDrainOfConnections(t *testing.T) {
	endWithOpenConnection := func(f *fixture) (closeConnection func()) {
		idle, closed := f.startInstance(), make(chan struct{})
		idle.DrainConnections = func(ctx context.Context) {
			select {
			case <-closed:
			case <-ctx.Done():
			}
		}
		go endIdleInstance(idle)
		time.Sleep(drainTimeout / 2)
		require.False(f, f.isSuspended())
		return func() { close(closed) }
	}
	runTest(t, "until its timeout", func(f *fixture) {
		endWithOpenConnection(f)
		time.Sleep(drainTimeout)
		require.True(f, f.isSuspended())
	})
	runTest(t, "not for the time that a long shutdown may need", func(f *fixture) {
		idle := f.startInstance()
		idle.app.ShutdownTimeout = 50 * time.Second
		idle.DrainConnections = func(ctx context.Context) { <-ctx.Done() }
		go endIdleInstance(idle)
		time.Sleep(time.Minute - idle.app.ShutdownTimeout)
		require.True(f, f.isSuspended())
	})
	runTest(t, "again after a wake has taken the instance over", func(f *fixture) {
		closeConnection := endWithOpenConnection(f)
		woken := f.startInstance()
		require.True(f, woken.HasRunBefore())
		go endIdleInstance(woken)
		time.Sleep(drainTimeout / 2)
		require.False(f, f.isSuspended())
		closeConnection()
		time.Sleep(time.Second)
		require.True(f, f.isSuspended())
	})
}
