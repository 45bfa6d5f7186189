package suspension

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
)

// partitionFrom makes hostName unreachable for duration, and returns the number of probes of any host.
func (f *fixture) partitionFrom(hostName string, duration time.Duration) *atomic.Int32 {
	probeCount, endTime := new(atomic.Int32), time.Now().Add(duration)
	f.config.GetHostState = func(string) clusterv1.NodeState { return clusterv1.NodeState_NODE_STATE_ACTIVE }
	f.config.IsHostReachable = func(_ context.Context, probedName string) bool {
		probeCount.Add(1)
		return probedName != hostName || !time.Now().Before(endTime)
	}
	return probeCount
}

func (f *fixture) partitionFromSuspect(fenceDelay time.Duration) {
	f.partitionFrom("standby", time.Hour)
	fenceTime := time.Now().Add(fenceDelay)
	f.config.GetHostState = func(string) clusterv1.NodeState {
		if time.Now().Before(fenceTime) {
			return clusterv1.NodeState_NODE_STATE_SUSPECT
		}
		return clusterv1.NodeState_NODE_STATE_FENCED
	}
}

func (f *fixture) addOtherHosts() {
	update := &clusterclient.Update{Shards: []*clusterv1.ShardRecord{{
		Home: "host", Replicas: []string{"host", "standby"}, Holders: []string{"former replica", "own holder", "other holder"},
		Spreads: []*clusterv1.Spread{{ServiceKey: serviceKey, Holders: []string{"own holder"}}, {ServiceKey: "project/other", Holders: []string{"other holder"}}},
	}}}
	f.applyToCatalog(update)
}

func TestPartition(t *testing.T) {
	for _, hostName := range []string{"standby", "former replica", "own holder"} {
		runTest(t, "from the "+hostName+" stops the instance", func(f *fixture) {
			probeCount := f.partitionFrom(hostName, time.Hour)
			require.True(f, endIdleInstance(f.startInstance()))
			f.addOtherHosts()
			time.Sleep(6 * time.Second)
			f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
			require.Contains(f, f.getReason(), "host "+hostName)
			probeCount.Store(0)
			time.Sleep(time.Minute)
			require.Zero(f, probeCount.Load())
		})
	}
	runTest(t, "stops an instance without connections, whose memory may be outdated", func(f *fixture) {
		f.partitionFrom("standby", time.Hour)
		f.app.cost.ConnectionCount = 0
		f.addOtherHosts()
		require.True(f, endIdleInstance(f.startInstance()))
		time.Sleep(6 * time.Second)
		f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
	})
	runTest(t, "from a suspect host that the witnesses renew stops the instance", func(f *fixture) {
		f.partitionFromSuspect(time.Hour)
		f.addOtherHosts()
		require.True(f, endIdleInstance(f.startInstance()))
		time.Sleep(16 * time.Second)
		f.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
	})
	for name, prepare := range map[string]func(*fixture){
		"that is short":                   func(f *fixture) { f.partitionFrom("standby", 4*time.Second) },
		"from another service's holder":   func(f *fixture) { f.partitionFrom("other holder", time.Hour) },
		"from a host that is then fenced": func(f *fixture) { f.partitionFromSuspect(10 * time.Second) },
	} {
		runTest(t, name+" stops nothing", func(f *fixture) {
			prepare(f)
			f.addOtherHosts()
			require.True(f, endIdleInstance(f.startInstance()))
			time.Sleep(time.Minute)
			f.requireCalls("start", "suspend")
		})
	}
}
