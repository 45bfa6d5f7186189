package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

type testCluster struct {
	hosts  []Host
	shards []Shard
	// addedReplicaCount and movedHomeCount count the changes to placed shards.
	addedReplicaCount, movedHomeCount int
}

func newTestCluster(hostCount, zoneCount, shardCount int) *testCluster {
	c := &testCluster{shards: make([]Shard, shardCount)}
	for index := range c.shards {
		c.shards[index].Index = uint32(index)
	}
	for range hostCount {
		c.addHost(zoneCount)
	}
	return c
}

func (c *testCluster) addHost(zoneCount int) {
	index := len(c.hosts)
	c.hosts = append(c.hosts, Host{Name: fmt.Sprint("host-", index), Machine: fmt.Sprint("machine-", index), Zone: fmt.Sprint("zone-", index%zoneCount)})
}

func (c *testCluster) getHost(name string) Host {
	return c.hosts[slices.IndexFunc(c.hosts, func(host Host) bool { return host.Name == name })]
}

func (c *testCluster) applyPlan() []Shard {
	changed := Plan(c.hosts, c.shards)
	for _, shard := range changed {
		if previous := c.shards[shard.Index]; previous.Home != "" {
			for _, name := range shard.Replicas {
				if !slices.Contains(previous.Replicas, name) {
					c.addedReplicaCount++
				}
			}
			if shard.Home != previous.Home {
				c.movedHomeCount++
			}
		}
		c.shards[shard.Index] = shard
	}
	return changed
}

// runUntilStable lets every joining replica catch up after each plan, and returns the number of plans.
func (c *testCluster) runUntilStable(t testing.TB) int {
	for planCount := range 200 {
		isStable := len(c.applyPlan()) == 0
		for index := range c.shards {
			isStable = isStable && len(c.shards[index].Joining) == 0
			c.shards[index].Joining = nil
		}
		if isStable {
			return planCount
		}
	}
	require.FailNow(t, "placement does not converge")
	return 0
}

// computeLoadRange returns the lowest and highest number of times that listNames names an Available host.
func (c *testCluster) computeLoadRange(listNames func(Shard) []string) (low, high int) {
	counts := map[string]int{}
	for _, shard := range c.shards {
		for _, name := range listNames(shard) {
			counts[name]++
		}
	}
	low = len(c.shards)
	for _, host := range c.hosts {
		if host.Condition == Available {
			low, high = min(low, counts[host.Name]), max(high, counts[host.Name])
		}
	}
	return low, high
}

func (c *testCluster) requireBalanced(t *testing.T) {
	for kind, listNames := range map[string]func(Shard) []string{
		"replicas": func(s Shard) []string { return s.Replicas },
		"homes":    func(s Shard) []string { return []string{s.Home} },
		"standbys": func(s Shard) []string { return []string{s.Standby} },
	} {
		low, high := c.computeLoadRange(listNames)
		require.LessOrEqual(t, high-low, 3+low/10, "%s per host range from %d to %d", kind, low, high)
	}
}

func (c *testCluster) countDomains(shard Shard) (machineCount, zoneCount int) {
	machines, zones := map[string]bool{}, map[string]bool{}
	for _, name := range shard.Replicas {
		machines[c.getHost(name).Machine], zones[c.getHost(name).Zone] = true, true
	}
	return len(machines), len(zones)
}

func TestNothingIsPlacedWithoutHosts(t *testing.T) {
	require.Empty(t, newTestCluster(0, 1, 8).applyPlan())
}

func TestInitialPlacementUsesDistinctMachinesAndZones(t *testing.T) {
	for _, zoneCount := range []int{1, 2, 3, 4} {
		c := newTestCluster(48, zoneCount, 480)
		for index := range c.hosts {
			c.hosts[index].Machine = fmt.Sprint("machine-", index%12)
		}
		for _, shard := range c.applyPlan() {
			machineCount, usedZoneCount := c.countDomains(shard)
			require.Equal(t, ReplicaCount, machineCount)
			require.Equal(t, min(zoneCount, ReplicaCount), usedZoneCount)
			require.Empty(t, shard.Joining)
		}
		c.runUntilStable(t)
		c.requireBalanced(t)
	}
}

func TestHostsOnOneMachineStillReplicate(t *testing.T) {
	c := newTestCluster(4, 1, 16)
	for index := range c.hosts {
		c.hosts[index].Machine = "machine"
	}
	c.runUntilStable(t)
	require.Len(t, c.shards[0].Replicas, ReplicaCount)
	c.requireBalanced(t)
}

func TestHostsThatStartOneAfterAnotherEndBalanced(t *testing.T) {
	c := newTestCluster(0, 1, 1024)
	for range 20 {
		c.addHost(1)
		require.LessOrEqual(t, c.runUntilStable(t), 20)
		c.requireBalanced(t)
	}
}

func TestNewHostReceivesAboutItsShare(t *testing.T) {
	c := newTestCluster(99, 3, 1000)
	c.runUntilStable(t)
	c.addedReplicaCount, c.movedHomeCount = 0, 0
	c.addHost(3)
	c.runUntilStable(t)
	c.requireBalanced(t)
	t.Logf("%d replicas copied, %d homes moved", c.addedReplicaCount, c.movedHomeCount)
	require.LessOrEqual(t, c.addedReplicaCount, 33)
	require.LessOrEqual(t, c.movedHomeCount, 20)
}

func TestNewZoneAttractsOneReplicaOfEachShard(t *testing.T) {
	c := newTestCluster(4, 2, 40)
	c.runUntilStable(t)
	c.hosts = append(c.hosts, Host{Name: "new", Machine: "new", Zone: "new"})
	c.runUntilStable(t)
	for _, shard := range c.shards {
		_, zoneCount := c.countDomains(shard)
		require.Equal(t, 3, zoneCount)
	}
}

func TestSuspectHostKeepsItsDuties(t *testing.T) {
	c := newTestCluster(6, 3, 60)
	c.runUntilStable(t)
	c.hosts[0].Condition = Suspect
	require.Empty(t, c.applyPlan())
}

func TestStandbysReplaceFencedHomeInOnePlan(t *testing.T) {
	c := newTestCluster(60, 3, 600)
	c.runUntilStable(t)
	previous := slices.Clone(c.shards)
	c.hosts[0].Condition = Fenced
	c.applyPlan()
	newHomes := map[string]bool{}
	for index, shard := range c.shards {
		require.NotContains(t, shard.Replicas, "host-0")
		if previous[index].Home == "host-0" {
			require.Equal(t, previous[index].Standby, shard.Home)
			require.Contains(t, shard.Holders, "host-0")
			require.NotContains(t, shard.Joining, shard.Standby)
			newHomes[shard.Home] = true
		}
	}
	require.GreaterOrEqual(t, len(newHomes), 6, "the homes moved to only %v", slices.Collect(maps.Keys(newHomes)))

	c.hosts[0].Condition = Dead
	c.applyPlan()
	for _, shard := range c.shards {
		require.NotContains(t, shard.Holders, "host-0")
	}
}

func TestHomesDoNotFailBackToRecoveringHost(t *testing.T) {
	c := newTestCluster(3, 1, 30)
	c.runUntilStable(t)
	c.hosts[0].Condition = Fenced
	c.runUntilStable(t)
	c.hosts[0].Condition = Recovering
	require.Empty(t, c.applyPlan())
	c.hosts[0].Condition = Available
	c.runUntilStable(t)
	c.requireBalanced(t)
}

func TestDrainingHostStaysReplicaUntilSuccessorHasCaughtUp(t *testing.T) {
	c := newTestCluster(5, 1, 50)
	c.runUntilStable(t)
	previous := slices.Clone(c.shards)
	c.hosts[0].Condition = Draining
	c.applyPlan()
	c.applyPlan()
	for index, shard := range c.shards {
		require.NotContains(t, []string{shard.Home, shard.Standby}, "host-0")
		require.NotContains(t, shard.Joining, shard.Home)
		require.Equal(t, slices.Contains(previous[index].Replicas, "host-0"), slices.Contains(shard.Replicas, "host-0"))
	}
	c.runUntilStable(t)
	for _, shard := range c.shards {
		require.NotContains(t, shard.Replicas, "host-0")
	}
}

func TestRestartingHostHandsOverDutiesWithoutCopies(t *testing.T) {
	c := newTestCluster(6, 3, 60)
	c.runUntilStable(t)
	c.hosts[0].Condition, c.hosts[0].MayReturn = Dead, true
	c.runUntilStable(t)
	require.Zero(t, c.addedReplicaCount)
	for _, shard := range c.shards {
		require.NotContains(t, []string{shard.Home, shard.Standby}, "host-0")
	}
}

func TestRestartMovesOnlyTheHomesOfThatHost(t *testing.T) {
	for _, size := range []struct{ hostCount, shardCount int }{{2, 64}, {3, 64}, {3, 1024}, {30, 300}} {
		c := newTestCluster(size.hostCount, 3, size.shardCount)
		c.runUntilStable(t)
		for index := range c.hosts {
			previous := slices.Clone(c.shards)
			c.movedHomeCount = 0
			for _, condition := range []Condition{Draining, Dead, Available} {
				c.hosts[index].Condition, c.hosts[index].MayReturn = condition, condition != Available
				c.runUntilStable(t)
			}
			ownHomeCount := 0
			for _, shard := range previous {
				require.Equal(t, shard.Home, c.shards[shard.Index].Home, "%+v", size)
				require.Empty(t, c.shards[shard.Index].ReturningHome)
				if shard.Home == c.hosts[index].Name {
					ownHomeCount++
				}
			}
			require.Equal(t, 2*ownHomeCount, c.movedHomeCount, "%+v", size)
		}
	}
}

func TestHomeOfAHostThatDoesNotReturnIsBalancedAgain(t *testing.T) {
	c := newTestCluster(6, 3, 60)
	c.runUntilStable(t)
	for _, mayReturn := range []bool{true, false} {
		c.hosts[0].Condition, c.hosts[0].MayReturn = Dead, mayReturn
		c.runUntilStable(t)
		require.Equal(t, mayReturn, slices.ContainsFunc(c.shards, func(shard Shard) bool { return shard.ReturningHome != "" }))
	}
}

func TestShardsSpanTwoZonesWhileFailedHostsMayReturn(t *testing.T) {
	c := newTestCluster(60, 3, 3000)
	c.runUntilStable(t)
	c.addedReplicaCount = 0
	for _, index := range []int{0, 1, 3, 4, 6} { // in two of the zones
		c.hosts[index].Condition, c.hosts[index].MayReturn = Fenced, true
	}
	c.runUntilStable(t)
	require.Positive(t, c.addedReplicaCount)
	require.Less(t, c.addedReplicaCount, 100, "a shard with one failed replica must wait for its return")
	for _, shard := range c.shards {
		shard.Replicas = slices.DeleteFunc(shard.Replicas, func(name string) bool { return c.getHost(name).MayReturn })
		_, zoneCount := c.countDomains(shard)
		require.GreaterOrEqual(t, zoneCount, 2, "%+v", shard)
	}
}

func TestClusterRestartKeepsReplicasWhereTheSnapshotsAre(t *testing.T) {
	c := newTestCluster(20, 1, 200)
	c.runUntilStable(t)
	previous := slices.Clone(c.shards)
	for index := range c.hosts {
		c.hosts[index].Condition, c.hosts[index].MayReturn = Dead, true
	}
	for index := range c.hosts {
		c.hosts[index].Condition, c.hosts[index].MayReturn = Available, false
		c.runUntilStable(t)
		for _, shard := range c.shards {
			require.Equal(t, Available, c.getHost(shard.Home).Condition)
		}
	}
	for index, shard := range c.shards {
		require.Equal(t, previous[index].Replicas, shard.Replicas)
	}
	c.requireBalanced(t)
}

func TestOnlyHostStaysHomeWhateverItsCondition(t *testing.T) {
	c := newTestCluster(1, 1, 4)
	c.runUntilStable(t)
	for _, condition := range []Condition{Suspect, Draining, Fenced, Dead} {
		c.hosts[0].Condition = condition
		require.Empty(t, c.applyPlan())
	}
}

// requireSafeStep checks one change of a shard.
func (c *testCluster) requireSafeStep(t *testing.T, previous, next Shard) {
	require.Len(t, slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.Replicas, next.Holders)))), len(next.Replicas)+len(next.Holders))
	require.Subset(t, append([]string{""}, next.Replicas...), append([]string{next.Home, next.Standby, next.Leaving}, next.Joining...))
	require.Equal(t, len(next.Replicas) == 0, next.Home == "")
	require.True(t, next.Standby == "" || next.Standby != next.Home)
	for _, name := range slices.Concat(previous.Replicas, previous.Holders) {
		if c.getHost(name).Condition < Dead {
			require.Contains(t, slices.Concat(next.Replicas, next.Holders), name, "a host that may have open requests was forgotten")
		}
	}
	if slices.ContainsFunc(c.hosts, func(host Host) bool { return host.Condition <= Recovering }) {
		require.LessOrEqual(t, c.getHost(next.Home).Condition, Suspect)
	}
	hasCaughtUpReplica := slices.ContainsFunc(next.Replicas, func(name string) bool {
		return c.getHost(name).Condition <= Recovering && !slices.Contains(next.Joining, name)
	})
	if next.Home != previous.Home && hasCaughtUpReplica {
		require.NotContains(t, next.Joining, next.Home)
	}
}

func TestRandomChangesKeepInvariantsAndConverge(t *testing.T) {
	for seed := range uint64(150) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			zoneCount := 1 + random.IntN(4)
			c := newTestCluster(1+random.IntN(4), zoneCount, 24)
			for range 60 {
				if random.IntN(10) == 0 {
					c.addHost(zoneCount)
				} else {
					host := &c.hosts[random.IntN(len(c.hosts))]
					host.Condition = Condition(max(0, random.IntN(12)-5))
					host.MayReturn = host.Condition >= Draining && host.Condition <= Dead && random.IntN(2) == 0
				}
				// Some writes fail, and only some replicas catch up.
				for _, shard := range Plan(c.hosts, c.shards) {
					c.requireSafeStep(t, c.shards[shard.Index], shard)
					if random.IntN(5) > 0 {
						c.shards[shard.Index] = shard
					}
				}
				for index := range c.shards {
					c.shards[index].Joining = slices.DeleteFunc(c.shards[index].Joining, func(string) bool { return random.IntN(2) == 0 })
				}
			}
			c.runUntilStable(t)
			for index := range c.hosts {
				c.hosts[index].Condition, c.hosts[index].MayReturn = Available, false
			}
			c.runUntilStable(t)
			for _, shard := range c.shards {
				_, usedZoneCount := c.countDomains(shard)
				require.Len(t, shard.Replicas, min(ReplicaCount, len(c.hosts)))
				require.Equal(t, min(ReplicaCount, zoneCount, len(c.hosts)), usedZoneCount)
			}
			if zoneCount == 1 {
				c.requireBalanced(t)
			}
		})
	}
}

func BenchmarkPlan(b *testing.B) {
	c := newTestCluster(10_000, 3, 100_000)
	measure := func(b *testing.B) {
		for b.Loop() {
			b.ReportMetric(float64(len(Plan(c.hosts, c.shards))), "changes")
		}
	}
	b.Run("initial", measure)
	c.runUntilStable(b)
	b.Run("stable", measure)
	for index := range 500 {
		c.hosts[index].Condition = Fenced
	}
	b.Run("500-fenced", measure)
}

func TestKeptLeavingReplicaDelaysNoRepair(t *testing.T) {
	restarting := Host{Condition: Fenced, MayReturn: true}
	for name, scenario := range map[string]struct {
		// hosts has the states of host-0, which is leaving, and of the replicas after it.
		hosts             []Host
		expectedKept      bool
		expectedLiveCount int
	}{
		"healthy":                 {expectedKept: true, expectedLiveCount: 4},
		"restart":                 {hosts: []Host{restarting}, expectedKept: true, expectedLiveCount: 3},
		"drain":                   {hosts: []Host{{Condition: Draining}}, expectedLiveCount: 3},
		"two other replicas dead": {hosts: []Host{{}, {Condition: Dead}, {Condition: Dead}}, expectedKept: true, expectedLiveCount: 3},
		"three failures":          {hosts: []Host{restarting, restarting, restarting}, expectedLiveCount: 2},
	} {
		c := newTestCluster(40, 1, 1)
		c.shards[0] = Shard{Replicas: []string{"host-0", "host-1", "host-2", "host-3"}, Home: "host-1", Standby: "host-2", Leaving: "host-0"}
		for index, host := range scenario.hosts {
			c.hosts[index].Condition, c.hosts[index].MayReturn = host.Condition, host.MayReturn
		}
		for range 2 {
			c.shards[0].KeepsLeaving = true
			c.applyPlan()
		}
		replicas := c.shards[0].Replicas
		require.Equal(t, scenario.expectedKept, slices.Contains(replicas, "host-0"), name)
		require.Len(t, slices.DeleteFunc(replicas, func(name string) bool { return c.getHost(name).Condition != Available }), scenario.expectedLiveCount, name)
	}
}
