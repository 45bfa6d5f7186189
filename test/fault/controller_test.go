package fault

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

func TestAllControllersDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, testbed.Options{})
	duration, router := selectSize(survivalPeriod, 5*time.Minute), cluster.Routers[0]
	outage := cluster.PowerOff(cluster.Controllers...)
	time.Sleep(duration / 2)
	restart := cluster.Kill(router)
	restart.Repair()
	time.Sleep(duration / 2)
	repairFaults(cluster, outage)

	records := cluster.RequirePromises()
	requireLiveStreams(t, records, outage)
	requireRepeatedWakes(t, selectPeriod(records, outage.End.Add(-duration/4), outage.End))
	served := selectRecords(selectPeriod(records, restart.End, outage.End), func(r *history.Record) bool {
		return r.Router == router.Address && r.Outcome == history.Complete
	})
	require.NotEmpty(t, served)
	t.Logf("figure: the restarted router served after %s", time.Unix(0, served[0].FirstByteTime).Sub(restart.End))
}

// The two remaining witnesses must keep the two remaining hosts alive.
func TestRouterAndHostFailWhileControllersAreDown(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, testbed.Options{})
	outage := cluster.PowerOff(append([]*testbed.Machine{cluster.Routers[0], cluster.FindHome("busy-0")}, cluster.Controllers...)...)
	time.Sleep(survivalPeriod)
	repairFaults(cluster, outage)
	records := cluster.RequirePromises()
	// A client of the silent router notices its failure only at a later retransmission.
	requireLiveStreams(t, selectRecords(records, func(r *history.Record) bool { return r.Router != cluster.Routers[0].Address }), outage)
	requireRepeatedWakes(t, selectPeriod(records, outage.End.Add(-loadPeriod), outage.End))
}

// Each controller fails in turn, so the leader and the client's controller are among them.
func TestOneControllerFails(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]injector{"pause": (*testbed.Cluster).Pause, "power-off": (*testbed.Cluster).PowerOff, "isolate": (*testbed.Cluster).Isolate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, testbed.Options{})
			for _, controller := range cluster.Controllers {
				fault := inject(cluster, controller)
				ctx, cancel := context.WithTimeout(t.Context(), harness.WaitTimeout)
				_, err := cluster.API.DeployDirectory(ctx, harness.BuildTestApp(t), &cirrusv1.DeployRequest{Service: "unloaded", Command: []string{"./testapp"}}, nil)
				cancel()
				require.NoError(t, err)
				t.Logf("figure: a deploy took %s", time.Since(fault.Start))
				time.Sleep(time.Until(fault.Start.Add(selectSize(fencingPeriod, survivalPeriod))))
				fault.Repair()
				cluster.WaitForRecovery()
			}
			// The deploy has left a suspended instance, and Finish deletes only the workload's services before it checks for images.
			_, err := cluster.API.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "unloaded"})
			require.NoError(t, err)
			cluster.RequirePromises()
		})
	}
}
