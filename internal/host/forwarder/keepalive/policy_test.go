package keepalive

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestPreemptiveServerWindowFollowsItsKeepAliveTimeout(t *testing.T) {
	var policy Policy
	policy.SetServerModel(driver.ServerPreemptive)
	require.Equal(t, initialReuseWindow, policy.ComputeWindow(0))
	policy.RecordSurvival(4 * time.Second)
	require.Equal(t, 2*time.Second, policy.ComputeWindow(0))

	policy.RecordClose(9*time.Millisecond, 0)
	require.Equal(t, 3*time.Millisecond, policy.ComputeWindow(0))
	require.Equal(t, initialReuseWindow, policy.ComputeWindow(closeObservationLifetime))

	policy.RecordClose(100*time.Microsecond, 0)
	require.Zero(t, policy.ComputeWindow(0))
}
