package fault

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

// loadUpgradeWorkload has no stream above 8 s, because a node exits only after its last.
func loadUpgradeWorkload(t *testing.T) *workload.Workload {
	description := loadSpreadWorkload(t)
	for index := range description.Traffic {
		traffic := &description.Traffic[index]
		if strings.HasPrefix(traffic.Name, "held-") {
			traffic.Name, traffic.Arrival = "long-"+traffic.Name, workload.Arrival{Type: "poisson", Rate: 4}
		}
		if interval := traffic.MessageIntervalMillis.Median; interval > 0 {
			traffic.MessageCount.Max = min(traffic.MessageCount.Max, 8000/interval)
			traffic.MessageCount.Median = min(traffic.MessageCount.Median, traffic.MessageCount.Max)
		}
	}
	description.Groups = append(description.Groups, newGroup("unchanged", 6, "100", "50ms"))
	description.Traffic = append(description.Traffic, newPoissonTraffic(workload.KindRequest, "unchanged", 6))
	return description
}

// listSnapshotClasses returns the directories of hosts that each hold the snapshots of one compatibility class.
func listSnapshotClasses(t *testing.T, hosts []*testbed.Machine) (directories []string) {
	for _, host := range hosts {
		paths, err := filepath.Glob(filepath.Join(host.DataDir, "snapshots", "[^.]*", strings.Repeat("?", 64)))
		require.NoError(t, err)
		for _, path := range paths {
			directories = append(directories, filepath.Dir(path))
		}
	}
	return slices.Compact(directories)
}

func TestRollingUpgrade(t *testing.T) {
	runUpgrade(t, func(cluster *testbed.Cluster) {
		upgradeNodes(t, cluster, slices.Concat(cluster.Controllers, cluster.Hosts, cluster.Routers))
	})
}

func selectPartOfEachRole(cluster *testbed.Cluster) []*testbed.Machine {
	return slices.Concat(cluster.Controllers[:1], cluster.Hosts[:2], cluster.Routers[:1])
}

func TestRollingUpgradeWithBothVersionsInEveryRole(t *testing.T) {
	runUpgrade(t, func(cluster *testbed.Cluster) {
		upgraded := selectPartOfEachRole(cluster)
		upgradeNodes(t, cluster, upgraded)
		time.Sleep(fencingPeriod)
		upgradeNodes(t, cluster, testbed.Exclude(slices.Concat(cluster.Routers, cluster.Hosts, cluster.Controllers), upgraded...))
	})
}

func upgradeNodes(t *testing.T, cluster *testbed.Cluster, machines []*testbed.Machine) {
	for _, machine := range machines {
		cluster.UpgradeNode(machine, harness.BuildProgram(t, "cmd/cirrus"))
		time.Sleep(loadPeriod)
	}
}

func startPreviousRelease(t *testing.T) *testbed.Cluster {
	testbed.SkipWithoutRoot(t)
	testbed.SkipWithoutClusterCPUs(t)
	released := harness.BuildRelease(t, harness.ThirdRelease)
	t.Parallel() // The build precedes this call, because the compiler would starve running clusters.
	return startCluster(t, testbed.Options{HostCount: 5, Workload: loadUpgradeWorkload(t), ClonesByDefault: true, BuildExecutable: func() string { return released }})
}

func runUpgrade(t *testing.T, upgradeCluster func(*testbed.Cluster)) {
	cluster := startPreviousRelease(t)
	releasedClasses := listSnapshotClasses(t, cluster.Hosts)
	require.NotEmpty(t, releasedClasses)
	upgradeCluster(cluster)
	for _, host := range cluster.Hosts {
		classes := listSnapshotClasses(t, []*testbed.Machine{host})
		require.Len(t, classes, 1, "%s must hold snapshots of exactly one class", host.Name)
		require.NotContains(t, releasedClasses, classes[0], "the snapshots of the release have another format, and must be rebuilt")
	}

	records := cluster.RequirePromises()
	// The checker treats a restarting router as failed, since the clients have no load balancer.
	for _, r := range selectRecords(records, hasUnscheduledFailure) {
		require.False(t, r.Kind == workload.KindDeploy || r.Instance != "" || r.Status >= 500, "%+v", *r)
		if r.Outcome == history.Broken && r.Endpoint != workload.EndpointProxy { // A record does not show the age of the proxy's connection.
			require.NotEqual(t, r.ID, r.Connection, "a router may close only idle keep-alive connections: %+v", *r)
		}
	}
	spreadHosts := map[string]bool{}
	for _, r := range selectRecords(records, func(r *history.Record) bool { return r.Service == "spread-0" && r.Instance != "" }) {
		spreadHosts[hostNamePattern.FindString(r.Instance)] = true
	}
	require.Greater(t, len(spreadHosts), 3, "hosts of spread-0")
	t.Logf("figure: %d operations, %d deploys", len(records), len(selectRecords(records, isAcknowledgedDeploy)))
}

func TestRollingUpgradeInterruptedByHostFailures(t *testing.T) {
	cluster := startPreviousRelease(t)
	upgradeNodes(t, cluster, selectPartOfEachRole(cluster))
	for _, host := range []*testbed.Machine{cluster.Hosts[4], cluster.Hosts[0]} {
		pause := cluster.Pause(host)
		time.Sleep(survivalPeriod)
		waitForNodeState(t, cluster, host, "dead")
		repairFaults(cluster, pause)
	}
	cluster.RequirePromises()
}

func TestUpgradeAcrossProtocolVersions(t *testing.T) {
	testbed.SkipWithoutRoot(t)
	released := harness.BuildRelease(t, harness.FirstRelease)
	t.Parallel() // The build precedes this call, because the compiler would starve running clusters.
	// The first release has no boot mode or suspension, and keeps the promises only to plain HTTP/1.1 clients.
	description := loadUpgradeWorkload(t)
	description.Groups = slices.DeleteFunc(description.Groups, func(group workload.Group) bool { return group.Broker != "" })
	description.Traffic = slices.DeleteFunc(description.Traffic, func(traffic workload.Traffic) bool {
		hasGroup := slices.ContainsFunc(description.Groups, func(group workload.Group) bool { return group.Name == traffic.Group })
		return !hasGroup || traffic.Protocol != workload.ProtocolHTTP1 || traffic.Endpoint != workload.EndpointPlain
	})
	for _, group := range description.Groups {
		delete(group.Settings, "start-mode")
	}
	cluster := startCluster(t, testbed.Options{
		HostCount: 5, Workload: description, BuildExecutable: func() string { return released }, ClonesByDefault: true, IgnoresStartModes: true,
	})
	cluster.UpgradeAllNodes(harness.BuildProgram(t, "cmd/cirrus"), func() {
		harness.WaitUntil(t, "the upgraded controller names the mismatch", func() bool {
			log, _ := os.ReadFile(cluster.Controllers[0].LogFile)
			return strings.Contains(string(log), "incompatible releases")
		})
	})
	upgradeTime := time.Now()
	time.Sleep(fencingPeriod)
	require.NotEmpty(t, selectRecords(selectPeriod(cluster.RequirePromises(), upgradeTime, time.Now()), isAcknowledgedDeploy))
}
