package membership

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var seedCount = flag.Uint64("seeds", 300, "number of seeds for TestRandomFaults")

// pickProcess returns the newest process of a random data directory.
func (c *testCluster) pickProcess(processes []*testProcess) *testProcess {
	picked := processes[c.random.IntN(len(processes))]
	for _, process := range processes {
		if process.DiskID == picked.DiskID {
			picked = process
		}
	}
	return picked
}

func (c *testCluster) injectFault() {
	host, router := c.pickProcess(c.hosts), c.pickProcess(c.routers)
	process := []*testProcess{host, router}[c.random.IntN(2)]
	switch c.random.IntN(16) {
	case 0, 1:
		c.blockLinks(controllerName, host.Name)
	case 2:
		c.blockLinks(controllerName, router.Name)
	case 3, 4:
		names := []string{controllerName, host.Name, router.Name}
		order := c.random.Perm(len(names))
		c.blockedLinks[[2]string{names[order[0]], names[order[1]]}] = true
	case 5:
		clear(c.blockedLinks)
	case 6:
		for link := range c.blockedLinks {
			if link[0] == process.Name || link[1] == process.Name {
				delete(c.blockedLinks, link)
			}
		}
	case 7:
		process.isPaused = !process.isPaused
	case 8:
		c.killProcess(process)
	case 9:
		c.restartProcess(host)
	case 10, 11:
		c.restartProcess(router)
	case 12:
		// The name moves to an empty disk, and its old process may still be running.
		identity := process.Identity
		identity.DiskID = fmt.Sprint(c.random.Uint64())
		identity.ClusterAddress = identity.DiskID + ":1"
		c.startProcess(identity)
	case 13:
		c.stopControllers()
	default:
		// The deposed leader keeps acting on an old view.
		if len(c.leaders) > 0 {
			c.leaders = c.leaders[len(c.leaders)-1:]
			c.leaders[0].isStale = true
		}
		c.startLeader()
	}
}

func (c *testCluster) changeRequests() {
	for _, host := range c.hosts {
		switch router := c.pickProcess(c.routers); c.random.IntN(4) {
		case 0:
			host.requests = host.requests[:len(host.requests)/2]
		case 1:
			c.abandonRequests(host)
		default:
			if c.mayAdmit(host) && !host.isPaused && !router.hasExited && router.lease.Status().Incarnation != 0 {
				host.requests = append(host.requests, &testRequest{router: router})
			}
		}
	}
}

// endFaults leaves exactly one running process for each name, and returns those of the hosts.
func (c *testCluster) endFaults() (hosts []*testProcess) {
	clear(c.blockedLinks)
	c.isLossy = false
	c.stopControllers()
	c.startLeader()
	isRunning := map[string]bool{}
	for _, process := range slices.Backward(slices.Concat(c.hosts, c.routers)) {
		if isRunning[process.Name] || process.DiskID != c.records[process.Name].DiskID {
			c.killProcess(process)
			continue
		}
		if process.hasExited {
			process = c.startProcess(process.Identity)
		}
		isRunning[process.Name], process.isPaused = true, false
		if process.Role == RoleHost {
			hosts = append(hosts, process)
		}
	}
	clear(c.deliveries)
	return hosts
}

func TestRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			c := newTestCluster(t, seed, 1+int(seed%4), 1+int(seed%5))
			c.isLossy = seed%3 > 0
			for range 60 {
				c.changeRequests()
				c.injectFault()
				c.runFor(time.Duration(c.random.IntN(1<<c.random.IntN(10))) * stepDuration)
			}
			hosts := c.endFaults()
			c.runFor(time.Minute)
			c.requireAdmission(10*time.Second, hosts...)
			require.Empty(t, c.witnesses.Retired)
		})
	}
}
