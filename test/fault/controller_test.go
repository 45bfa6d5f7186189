package fault

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/test/fault/testbed"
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

// Each controller fails in turn, so the leader is among them.
func TestOneControllerFails(t *testing.T) {
	t.Parallel()
	for name, inject := range map[string]injector{"pause": (*testbed.Cluster).Pause, "isolate": (*testbed.Cluster).Isolate} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := startCluster(t, testbed.Options{})
			for _, controller := range cluster.Controllers {
				fault := inject(cluster, controller)
				time.Sleep(selectSize(fencingPeriod, survivalPeriod))
				fault.Repair()
				cluster.WaitForRecovery()
			}
			var maxDuration time.Duration
			for _, deploy := range selectRecords(cluster.RequirePromises(), isAcknowledgedDeploy) {
				maxDuration = max(maxDuration, time.Duration(deploy.EndTime-deploy.StartTime))
			}
			t.Logf("figure: the slowest deploy took %s", maxDuration)
		})
	}
}
