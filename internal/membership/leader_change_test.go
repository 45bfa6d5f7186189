package membership

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (c *testCluster) replaceLeader() {
	c.stopControllers()
	c.startLeader()
}

func TestHostIsDeadAsSoonAsControllersReturn(t *testing.T) {
	c := newTestCluster(t, 1, 3, 9)
	host := c.hosts[0]
	c.killProcess(host)
	c.killProcess(c.routers[8])
	c.replaceLeader()
	c.waitForState(host, Fenced, 15*time.Second)
	c.runFor(25 * time.Second)
	c.stopControllers()
	c.runFor(32 * time.Second)
	require.Equal(t, Fenced, c.records[host.Name].State)
	c.startLeader()
	c.waitForState(host, Dead, time.Second)
}

func TestLeaderChangesDoNotRestartTheDeathDelay(t *testing.T) {
	for seed := range uint64(16) {
		c := newTestCluster(t, seed, 3, 3)
		host := c.hosts[0]
		host.isPaused = true
		for range 4 {
			c.runFor(10 * time.Second)
			c.replaceLeader()
		}
		c.waitForState(host, Dead, 6*time.Second)
	}
}

// A host that controllers renew never asks the witnesses, so their silence alone is no evidence.
func TestEarlierSuspicionDoesNotShortenTheDeathDelay(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	host.isPaused = true
	c.waitForState(host, Fenced, 10*time.Second)
	c.blockLinks(host.Name, "router-0", "router-1", "router-2")
	host.isPaused = false
	c.runFor(time.Minute)

	host.isPaused = true
	c.waitForState(host, Fenced, 10*time.Second)
	c.replaceLeader()
	c.runFor(15 * time.Second)
	require.True(t, host.hasInstances)
	require.Equal(t, Fenced, c.records[host.Name].State)
}

func TestWitnessAnswerDuringControllerOutageRestartsTheDeathDelay(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	c.blockLinks(host.Name, controllerName)
	c.waitForState(host, Fenced, 10*time.Second)
	c.stopControllers()
	c.runFor(time.Minute)
	host.isPaused = true
	c.startLeader()
	c.runFor(25 * time.Second)
	require.True(t, host.hasInstances)
	c.waitForState(host, Dead, 15*time.Second)
}
