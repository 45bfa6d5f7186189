package membership

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRestartedWitnessesDoNotReadmitFencedHost(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	c.blockLinks(host.Name, controllerName)
	c.waitForState(host, Fenced, 10*time.Second)
	c.stopControllers()
	for _, router := range c.routers {
		c.restartProcess(router)
	}
	c.requireAdmission(time.Minute, c.hosts[1:]...)
	require.False(t, c.mayAdmit(host))
	require.True(t, host.hasInstances)
}

func TestUnreachableWitnessesDoNotCountAsSilence(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	c.blockLinks(controllerName, "host-0", "router-0", "router-1")
	c.requireAdmission(2*time.Minute, c.hosts...)
	require.Len(t, c.witnesses.Current.Members, 1)
	require.Equal(t, []string{"host-0"}, c.witnesses.Retired[0].Hosts)

	// A new leader knows that host-1 no longer uses the unreachable set.
	c.stopControllers()
	c.killProcess(c.hosts[1])
	c.startLeader()
	c.waitForState(c.hosts[1], Fenced, 10*time.Second)
}

func TestWitnessesThatWithheldAtDifferentTimesDoNotFence(t *testing.T) {
	c := newTestCluster(t, 1, 3, 3)
	host := c.hosts[0]
	c.blockLinks(controllerName, host.Name, "router-1", "router-2")
	c.requireAdmission(20*time.Second, host)

	// router-0 has withheld for a full lease and forgets it. Then router-1 withholds.
	c.restartProcess(c.routers[0])
	clear(c.blockedLinks)
	c.blockLinks(controllerName, host.Name, "router-0", "router-2")
	c.requireAdmission(20*time.Second, host)
	require.Equal(t, Suspect, c.records[host.Name].State)
}

func TestFailedWitnessIsReplacedAndTheOldSetDropped(t *testing.T) {
	c := newTestCluster(t, 1, 3, 9)
	require.Len(t, c.witnesses.Current.Members, MaxWitnessCount)
	failed := c.witnesses.Current.Members[0]
	c.killProcess(c.findRouter(failed.Endpoint))
	c.runFor(12 * time.Second)
	require.Len(t, c.witnesses.Current.Members, MaxWitnessCount)
	require.NotContains(t, c.hosts[0].lease.ListWitnesses(), failed.Endpoint)
	require.Empty(t, c.witnesses.Retired)
}

func TestWitnessWithNewAddressAnswersForItsPredecessor(t *testing.T) {
	c := newTestCluster(t, 1, 3, 1)
	c.killProcess(c.hosts[0])
	c.routers[0].ClusterAddress = "router-0:2"
	c.restartProcess(c.routers[0])
	c.waitForState(c.hosts[0], Fenced, 10*time.Second)
}

func TestWitnessesAreOnDistinctMachinesAndSpreadOverZones(t *testing.T) {
	var routers []Identity
	routersByName := map[string]Identity{}
	for index := range 40 {
		router := Identity{Name: fmt.Sprint("router-", index), Machine: fmt.Sprint(index / 2), Zone: fmt.Sprint(min(index/6, 2))}
		routers, routersByName[router.Name] = append(routers, router), router
	}
	members := SelectWitnesses(slices.Clone(routers), WitnessSet{})
	machines, countByZone := map[string]bool{}, map[string]int{}
	for _, member := range members {
		machines[routersByName[member.Name].Machine] = true
		countByZone[routersByName[member.Name].Zone]++
	}
	require.Len(t, machines, MaxWitnessCount)
	require.Equal(t, []int{2, 2, 3}, slices.Sorted(maps.Values(countByZone)))

	routers = append(routers, Identity{Name: "a-new-router", Machine: "new", Zone: "0"})
	require.Equal(t, members, SelectWitnesses(routers, WitnessSet{Members: members}))
}
