package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/core/gate"
)

const (
	// busyRate is the request rate at which a simulated machine reports that it is busy.
	busyRate       = 400
	sampleInterval = 250 * time.Millisecond
)

// runOnSmallMachines sends load and feeds each machine's share back as its hosts'
// load level. It returns the rates by machine in the last sample.
func (s *script) runOnSmallMachines(rate int, duration time.Duration, hasOtherLoad func(*host) bool) (rates map[string]int) {
	const samplesPerSecond = int(time.Second / sampleInterval)
	for range duration / sampleInterval {
		rates = map[string]int{}
		for name, count := range countByHost(s.runOpenLoop(rate/samplesPerSecond, time.Second/time.Duration(rate), 2*time.Millisecond)) {
			if h := s.findRegisteredHost(name); h != nil {
				require.NotContains(s.t, rates, h.machineName, "two hosts of one machine are in the spread")
				rates[h.machineName] = count * samplesPerSecond
			}
		}
		for _, h := range s.hosts {
			load := gate.LoadNormal
			if rates[h.machineName] > busyRate || hasOtherLoad != nil && hasOtherLoad(h) {
				load = gate.LoadBusy
			}
			h.core.SetLoad(load, h.readClock())
		}
	}
	return rates
}

func startSheddingScript(t *testing.T) *script {
	s := startScriptWithOptions(t, newSettings(1000), func(o *options) { o.hostCount, o.nodesPerMachine = 57, 2 })
	s.isFaultFree = true
	return s
}

func TestHeavyServiceLeavesMachineThatStaysBusy(t *testing.T) {
	s := startSheddingScript(t)
	rates := s.runOnSmallMachines(300, time.Minute, func(h *host) bool { return h.machineName == s.home.machineName })
	require.NotContains(t, rates, s.home.machineName)
	require.LessOrEqual(t, s.statistics[RestoreCount], int64(5))
}

func TestStallsOfBusyHomeDoNotDelayShedding(t *testing.T) {
	s := startSheddingScript(t)
	s.home.core.SetLoad(gate.LoadBusy, s.home.readClock())
	for range 12 {
		s.runOpenLoop(160, 100*time.Microsecond, 2*time.Millisecond)
		s.runFor(400 * time.Millisecond)
	}
	require.Greater(t, len(countByHost(s.requests)), 1)
}

func TestBusyClusterDoesNotChurn(t *testing.T) {
	for rate, maxRestoreCount := range map[int]int64{20: 1, 300: 2 * 300 / 50} {
		s := startSheddingScript(t)
		s.runOnSmallMachines(rate, 2*time.Minute, func(*host) bool { return true })
		require.LessOrEqual(t, s.statistics[RestoreCount], maxRestoreCount, "at %d requests/s", rate)
	}
}
