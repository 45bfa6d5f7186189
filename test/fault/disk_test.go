package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/testbed"
)

// cutPowerAfterDeploy powers off every machine as soon as a deploy of dormant-0 is acknowledged, and boots them again.
func cutPowerAfterDeploy(t *testing.T, cluster *testbed.Cluster) *testbed.Fault {
	for _, machine := range cluster.Machines {
		machine.SyncDisk()
	}
	deploy := cluster.RunBurst(testbed.NewBurst("last-deploy", workload.KindDeploy, workload.Group{Name: "dormant", Count: 1}, 1))[0]
	outage := cluster.PowerOff(cluster.Machines...)
	require.Equal(t, history.Complete, deploy.Outcome, deploy.Error)
	repairFaults(cluster, outage)
	return outage
}

func TestPowerLossOnAllMachinesAfterAcknowledgement(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, testbed.Options{LosesUnsyncedWrites: true})
	var outages []*testbed.Fault
	for range selectSize(2, 10) {
		outages = append(outages, cutPowerAfterDeploy(t, cluster))
	}
	requests := selectRecords(cluster.RequirePromises(), func(r *history.Record) bool { return r.Service == "dormant-0" && r.Instance != "" })
	for _, outage := range outages {
		requireFailover(t, "dormant-0", selectPeriod(requests, outage.End, time.Now()), outage.End)
	}
}

func TestNodeReturnsWithOldOrEmptyDisk(t *testing.T) {
	t.Parallel()
	for role, selectMachine := range map[string]func(*testbed.Cluster) *testbed.Machine{
		"controller": func(cluster *testbed.Cluster) *testbed.Machine { return cluster.Controllers[0] },
		"router":     func(cluster *testbed.Cluster) *testbed.Machine { return cluster.Routers[0] },
		"host":       func(cluster *testbed.Cluster) *testbed.Machine { return cluster.FindHome("busy-0") },
	} {
		t.Run(role, func(t *testing.T) {
			t.Parallel()
			description := loadWorkload(t)
			cluster := startCluster(t, testbed.Options{Workload: description})
			machine := selectMachine(cluster)
			for _, changeDisk := range []func(){machine.SaveDisk, machine.RestoreDisk, machine.EraseDisk} {
				cluster.RunBurst(testbed.NewBurst("deploy-all", workload.KindDeploy, description.Groups[0], 1))
				crash := cluster.Kill(machine)
				changeDisk()
				repairFaults(cluster, crash)
			}
			cluster.RequirePromises()
		})
	}
}
