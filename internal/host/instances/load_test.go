package instances

import (
	"testing"

	"github.com/prometheus/procfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBusyStateFollowsTheAllowedCPUsWithHysteresis(t *testing.T) {
	var monitor cpuMonitor
	var allowedCPUs unix.CPUSet
	allowedCPUs.Set(1)
	var allowed, other procfs.CPUStat
	for index, step := range []struct {
		utilization float64
		isBusy      bool
	}{{1, false}, {0.8, false}, {0.9, true}, {0.8, true}, {0.6, false}} {
		allowed.User += step.utilization
		allowed.Idle += 1 - step.utilization
		other.Idle++
		monitor.addSample(map[int64]procfs.CPUStat{0: other, 1: allowed}, &allowedCPUs)
		require.Equal(t, step.isBusy, monitor.isBusy, "step %d", index)
	}
}
