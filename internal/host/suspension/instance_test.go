package suspension

import (
	"testing"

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
