package fault

import (
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

const busyLoopsPerCPU = 4

// selectHostCPUs returns the first three of the usable CPUs, and at most half of them.
func selectHostCPUs(usable []int) *unix.CPUSet {
	var selected unix.CPUSet
	for _, index := range usable[:min(3, (len(usable)+1)/2)] {
		selected.Set(index)
	}
	return &selected
}

// The checker is told of no fault, so it accepts no error and no refusal below a cap.
func TestHostsAtFullCPU(t *testing.T) {
	t.Parallel()
	cpus := selectHostCPUs(testbed.ListUsableCPUs(t))
	cluster := startCluster(t, testbed.Options{HostCPUs: cpus})
	var busyLoops sync.WaitGroup
	t.Cleanup(busyLoops.Wait)
	for range busyLoopsPerCPU * cpus.Count() {
		busyLoops.Go(func() {
			err := dev.RunProcess(t.Context(), "sh", []string{"-c", "while :; do :; done"}, os.DevNull, func(pid int) { assert.NoError(t, unix.SchedSetaffinity(pid, cpus)) })
			assert.Error(t, t.Context().Err(), "a busy loop ended early: %v", err)
		})
	}
	overload := &testbed.Fault{Start: time.Now()}
	time.Sleep(selectSize(30*time.Second, 5*time.Minute))
	overload.End = time.Now()

	requireLiveStreams(t, cluster.RequirePromises(), overload)
	for _, controller := range cluster.Controllers {
		metrics, err := harness.Fetch(http.DefaultClient, "http://"+controller.AdminAddress+"/metrics")
		require.NoError(t, err)
		require.NotRegexp(t, `cirrus_controller_node_transitions_total\{state="(fenced|dead)"\} [1-9]`, metrics.Body)
	}
}
