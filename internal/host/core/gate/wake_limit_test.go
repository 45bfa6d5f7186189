package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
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

// The disk can load 6 working sets per second, and so 60 within WakeTimeout.
func TestHostWithASaturatedDiskStartsOnlyWakesThatItCanFinish(t *testing.T) {
	for name, burstDuration := range map[string]time.Duration{"gradual": 3 * time.Second, "sudden": 10 * time.Millisecond} {
		t.Run(name, func(t *testing.T) {
			m := newCPUModel(t, 32, 100)
			m.loadTime = time.Second / 6
			m.sendPoisson(120/burstDuration.Seconds(), burstDuration, true)
			m.runUntilAllEnded()
			require.GreaterOrEqual(t, len(m.served), 30)
			require.Len(t, m.running, len(m.served), "each wake needs one restore")
			for index, result := range m.refused {
				require.Equal(t, failure.NoCapacity, m.refusalCodes[index])
				require.Less(t, result.duration, 6*time.Second)
			}
		})
	}
}

func TestLoadsFromAFastDiskDoNotLowerTheWakeLimit(t *testing.T) {
	m := newCPUModel(t, 32, 100)
	m.loadTime, m.requestCost = 2*time.Millisecond, cost{cpuTime: 40 * time.Millisecond}
	m.sendPoisson(400, time.Second, true)
	m.runUntilAllEnded()
	require.Empty(t, m.refused)
	require.Less(t, computeQuantile(m.served, 1), 200*time.Millisecond)
}

// Threads outside the wakes leave each of them less than minWakeCPUShare.
func TestSlowAppsOnABusyHostDoNotBlockOtherWakes(t *testing.T) {
	slowCost := cost{cpuTime: 1200 * time.Millisecond}
	for _, slowPhase := range []string{"first request", "boot", "resume", "hook"} {
		t.Run(slowPhase, func(t *testing.T) {
			m := newCPUModel(t, 4, 100)
			m.foreignThreadCount = 44
			shortCost := m.restoreCost
			if slowPhase == "first request" {
				m.requestCost = slowCost
			} else {
				m.restoreCost, m.isBoot, m.isRestoreCostInHook = slowCost, slowPhase == "boot", slowPhase == "hook"
			}
			for range 12 {
				m.sendRequest(true)
			}
			for end := m.now + 4*time.Second; m.now < end; m.runStep() {
				if slowPhase == "resume" {
					for id := range m.running {
						m.ReportResume(id)
					}
				}
			}
			m.project, m.restoreCost, m.requestCost, m.isBoot = "other", shortCost, shortCost, false
			m.sendPoisson(1, time.Second, true)
			require.Empty(t, m.refused)
			require.NotEmpty(t, m.served)
		})
	}
}
