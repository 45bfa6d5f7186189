package fault

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/test/fault/testbed"
)

func TestImagesSurvivePowerLossAndEmptyDisks(t *testing.T) {
	t.Parallel()
	sandboxtest.SkipWithoutArtifactFilesystem(t)
	group := newGroup("image", 3, "8", "1s")
	// An image has no path to the observer's socket, so only the clients' history covers these services.
	group.UsesOCIImage, group.Settings["env"], group.Settings["start-mode"] = true, "UNOBSERVED=1", "auto"
	description := loadWorkload(t, group)
	description.Traffic = append(description.Traffic,
		newPoissonTraffic(workload.KindRequest, group.Name, 3), newPoissonTraffic(workload.KindDeploy, group.Name, 0.2))
	cluster := startCluster(t, testbed.Options{Workload: description, LosesUnsyncedWrites: true, IsLong: true})
	deployImages := func() {
		deploys := cluster.RunBurst(testbed.NewBurst("deploy-images", workload.KindDeploy, group, 1))
		require.Len(t, selectRecords(deploys, isAcknowledgedDeploy), group.Count)
	}
	for _, machine := range cluster.Machines {
		machine.SyncDisk()
	}
	deployImages()
	repairFaults(cluster, cluster.PowerOff(cluster.Machines...))
	for _, machine := range []*testbed.Machine{cluster.Controllers[0], cluster.FindHome("image-0")} {
		deployImages()
		crash := cluster.Kill(machine)
		machine.EraseDisk()
		repairFaults(cluster, crash)
	}
	wakes := selectRecords(cluster.RequirePromises(), func(r *history.Record) bool { return r.Service == "image-0" && r.IsWake })
	require.NotEmpty(t, wakes)
}
