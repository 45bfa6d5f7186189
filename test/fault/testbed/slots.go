package testbed

import (
	"runtime"
	"sync"
	"testing"
)

// cpusPerCluster leaves slack above the 1 to 3.2 CPUs that a cluster under load uses.
// On an oversubscribed machine, nodes stall for seconds, which is a fault that the checker is not told of.
const cpusPerCluster = 4

var (
	clusterSlots = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/cpusPerCluster))
	// shortScenarioMutex admits one short scenario at a time to the queue of clusterSlots, so the long ones precede the others.
	shortScenarioMutex sync.Mutex
)

// SkipWithoutClusterCPUs skips a scenario whose load exceeds two CPUs, unless cpusPerCluster are usable.
func SkipWithoutClusterCPUs(t *testing.T) {
	t.Helper()
	if cpuCount := runtime.NumCPU(); cpuCount < cpusPerCluster {
		t.Skipf("the load of this scenario needs %d CPUs, got %d", cpusPerCluster, cpuCount)
	}
}

// acquireClusterSlot waits until the machine has the CPUs for another cluster, and holds them until the test ends.
func acquireClusterSlot(t *testing.T, isLong bool) {
	if !isLong {
		shortScenarioMutex.Lock()
		defer shortScenarioMutex.Unlock()
	}
	clusterSlots <- struct{}{}
	t.Cleanup(func() { <-clusterSlots })
}
