package health

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestMonitorReportsFailureTimeoutAndRecovery(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		results := make(chan error, 1)
		t.Cleanup(func() { close(results) })
		results <- errors.New("access denied")
		monitor := StartMonitor(t.Context(), Probe{Name: "the bucket", Interval: time.Second, Run: func(context.Context) error { return <-results }})
		completeProbe := func() {
			results <- nil
			time.Sleep(2 * time.Second)
		}
		require.EqualError(t, monitor.GetError(), "the bucket is unusable: access denied")
		completeProbe()
		require.NoError(t, monitor.GetError())

		time.Sleep(time.Minute)
		require.EqualError(t, monitor.GetError(), "the bucket is unusable: no response within 10s")
		completeProbe()
		require.Error(t, monitor.GetError(), "a success after the timeout does not count")
		completeProbe()
		require.NoError(t, monitor.GetError())
	})
}
