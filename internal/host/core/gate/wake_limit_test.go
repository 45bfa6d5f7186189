package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// The gate counts 32 CPUs and gets 3, as one of a dozen hosts on a machine does.
func TestHostWithAFractionOfItsCPUsStartsOnlyWakesThatItCanFinish(t *testing.T) {
	m := newCPUModel(t, 32, 100)
	m.config.CPUCount = 3 // the model's CPUs; MaxParallelRestores keeps its value
	m.restoreCost, m.requestCost = cost{cpuTime: 150 * time.Millisecond}, cost{cpuTime: 100 * time.Millisecond}
	m.sendPoisson(40, 3*time.Second, true)
	m.runUntilAllEnded()
	require.Greater(t, len(m.served), 36, "the CPUs can finish 12 wakes per second")
	require.Len(t, m.running, len(m.served), "each wake needs one restore")
	for _, result := range m.served {
		require.Less(t, result.duration, 5*time.Second)
	}
	for _, result := range m.refused {
		require.Zero(t, result.duration)
	}
}
