package suspension

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/core/escrow"
)

// stopOtherHost is a graceful shutdown.
func (p *hostPair) stopOtherHost() {
	ctx, cancel := context.WithTimeout(p.Context(), time.Second)
	defer cancel()
	p.other.ReportFinalMarks(ctx)
	p.other.crash()
	p.setOtherState(clusterv1.NodeState_NODE_STATE_DEAD)
}

// dropNotices loses the other host's start notices, and no other message.
func (p *hostPair) dropNotices() {
	forward := p.other.forward
	p.other.setForwarder(func(envelope escrow.Envelope) {
		if envelope.Message.Kind != escrow.KindStart {
			forward(envelope)
		}
	})
}

// downgradeOtherHost makes the other host's messages those of a release without run marks.
func (p *hostPair) downgradeOtherHost() {
	forward := p.other.forward
	p.other.setForwarder(func(envelope escrow.Envelope) {
		if envelope.Message.ProcessID, envelope.Message.RunClock = 0, 0; envelope.Message.Kind <= escrow.KindStartAnswer {
			forward(envelope)
		}
	})
}

func TestWakeDoesNotOvertakeADelayedStartNotice(t *testing.T) {
	for name, prepare := range map[string]func(*hostPair){
		"between a partition and the next retry": (*hostPair).serveBehindPartition,
		"from a host that has been fenced and has left the shard": func(p *hostPair) {
			p.serveBehindPartition()
			p.setOtherState(clusterv1.NodeState_NODE_STATE_FENCED)
			p.applyRecords("host", 1)
			time.Sleep(time.Minute)
		},
		"from a host that has dropped the shard before the partition ends": func(p *hostPair) {
			p.serveBehindPartition()
			p.other.applyToCatalog(&clusterclient.Update{DroppedShards: []uint32{0}})
		},
		"from a host that was active only during the sleep": func(p *hostPair) {
			p.setOtherState(clusterv1.NodeState_NODE_STATE_DEAD)
			require.True(p, endIdleInstance(p.startInstance()))
			p.setOtherState(clusterv1.NodeState_NODE_STATE_ACTIVE)
			p.serveOnOtherHost(func() {})
			p.applyRecords("host", 1)
		},
		"from a host that was fenced before the instance started": func(p *hostPair) {
			p.serveOnOtherHost(func() {
				p.setOtherState(clusterv1.NodeState_NODE_STATE_FENCED)
				require.True(p, endIdleInstance(p.startInstance()))
				p.dropsMessages.Store(true)
			})
		},
	} {
		runPairTest(t, name, func(p *hostPair) {
			p.dropNotices()
			prepare(p)
			synctest.Wait()
			p.dropsMessages.Store(false)
			p.requireBoot()
		})
	}
}

func TestWakeDoesNotMissAStartOnAnUnreachableHost(t *testing.T) {
	runPairTest(t, "during the sleep", func(p *hostPair) {
		p.serveBehindPartition()
		p.requireBoot()
	})
	runPairTest(t, "that was fenced before the instance started", func(p *hostPair) {
		p.dropsMessages.Store(true)
		p.serveOnOtherHost(func() {
			p.setOtherState(clusterv1.NodeState_NODE_STATE_FENCED)
			require.True(p, endIdleInstance(p.startInstance()))
		})
		p.requireBoot()
	})
}

func TestWakeDoesNotMissAStartOnAHostThatHasExited(t *testing.T) {
	for name, exit := range map[string]func(*hostPair){
		"and restarted": func(p *hostPair) {
			p.other.crash()
			p.startOtherHost()
		},
		"and restarted before the home has its record": func(p *hostPair) {
			previous := p.other
			previous.crash()
			p.other = newFixture(p.T, "other")
			p.connectHosts(p.fixture, p.other)
			p.connectHosts(p.other, p.fixture)
		},
		"behind a partition": (*hostPair).stopOtherHost,
		"after its final marks": func(p *hostPair) {
			p.dropNotices()
			p.dropsMessages.Store(false)
			p.stopOtherHost()
		},
	} {
		runPairTest(t, name, func(p *hostPair) {
			p.serveBehindPartition()
			exit(p)
			p.dropsMessages.Store(false)
			p.requireBoot()
		})
	}
}

func TestWakeDoesNotMissAStartOnAHostOfAnotherRelease(t *testing.T) {
	runPairTest(t, "behind a partition", func(p *hostPair) {
		p.downgradeOtherHost()
		p.serveBehindPartition()
		p.dropNotices()
		p.dropsMessages.Store(false)
		p.requireBoot()
	})
}

func TestWakeDoesNotMissALaterHome(t *testing.T) {
	for name, getHost := range map[string]func(*hostPair) *fixture{
		"that a replica has promised": func(p *hostPair) *fixture { return p.other },
		"that this host has promised": func(p *hostPair) *fixture { return p.fixture },
	} {
		runPairTest(t, name, func(p *hostPair) {
			require.True(p, endIdleInstance(p.startInstance()))
			getHost(p).promisedEpoch = 1
			p.requireBoot()
		})
	}
	runPairTest(t, "that has returned the shard", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		p.applyHome("host", 2)
		p.requireBoot()
	})
}

func TestRunMarksAllowAResume(t *testing.T) {
	runPairTest(t, "without a delay", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		require.Zero(p, p.measureStartDelay())
		require.Zero(p, p.app.reportedStartDelay)
		p.requireCalls("start", "suspend", "resume")
	})
	runPairTest(t, "after a stall of the other host", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		p.dropsMessages.Store(true)
		time.AfterFunc(queryTimeout*9/10, func() { p.dropsMessages.Store(false) })
		require.True(p, p.startInstance().IsResumed())
		require.Positive(p, p.app.reportedStartDelay)
	})
	for name, runEarlier := range map[string]func(*hostPair){
		"after an earlier run on the other host": func(p *hostPair) { p.serveOnOtherHost(func() {}) },
		"after a run of which only the previous home was notified": func(p *hostPair) {
			p.moveHomeToOther()
			stopRunningInstance(p.other.startInstance())
			synctest.Wait()
			p.other.applyHome("host", 2)
			p.applyHome("host", 2)
		},
		"beside a dead host": func(p *hostPair) {
			p.other.crash()
			p.setOtherState(clusterv1.NodeState_NODE_STATE_DEAD)
		},
	} {
		runPairTest(t, name, func(p *hostPair) {
			runEarlier(p)
			synctest.Wait()
			require.True(p, endIdleInstance(p.startInstance()))
			time.Sleep(time.Minute)
			require.True(p, p.startInstance().IsResumed())
		})
	}
	runPairTest(t, "although the notices of an earlier run are repeated", func(p *hostPair) {
		p.other.takeMessages()
		p.serveOnOtherHost(func() {})
		require.True(p, endIdleInstance(p.startInstance()))
		for _, message := range p.other.takeMessages() {
			p.Receive("other", message)
		}
		require.True(p, p.startInstance().IsResumed())
	})
}

func TestGracefulRestartOfAReplicaCostsNoInstance(t *testing.T) {
	runPairTest(t, "while it is stopped and afterwards", func(p *hostPair) {
		p.serveOnOtherHost(func() {})
		require.True(p, endIdleInstance(p.startInstance()))
		startTime := time.Now()
		p.stopOtherHost()
		require.Zero(p, time.Since(startTime))
		_, err := p.other.BeginBoot(serviceKey)
		require.ErrorContains(p, err, "shutting down")
		require.True(p, endIdleInstance(p.startInstance()))
		p.startOtherHost()
		require.True(p, endIdleInstance(p.startInstance()))
		p.requireCalls("start", "suspend", "resume", "suspend", "resume", "suspend")
	})
	runPairTest(t, "unless it still builds the service", func(p *hostPair) {
		p.dropNotices()
		p.other.beginBoot()
		p.other.ReportFinalMarks(p.Context())
		require.True(p, endIdleInstance(p.startInstance()))
		p.setOtherState(clusterv1.NodeState_NODE_STATE_DEAD)
		p.requireBoot()
	})
}

func TestFailedReplicaDelaysAtMostOneStart(t *testing.T) {
	setState := func(state clusterv1.NodeState) func(*hostPair) {
		return func(p *hostPair) {
			p.other.crash()
			p.setOtherState(state)
		}
	}
	for name, test := range map[string]struct {
		applyFault      func(*hostPair)
		expectedDelay   time.Duration
		suspendsItsNext bool
	}{
		"active":          {setState(clusterv1.NodeState_NODE_STATE_ACTIVE), queryTimeout, false},
		"fenced":          {setState(clusterv1.NodeState_NODE_STATE_FENCED), queryTimeout, false},
		"dead":            {setState(clusterv1.NodeState_NODE_STATE_DEAD), 0, true},
		"earlier release": {(*hostPair).downgradeOtherHost, queryTimeout, false},
	} {
		runPairTest(t, name, func(p *hostPair) {
			require.True(p, endIdleInstance(p.startInstance()))
			test.applyFault(p)
			synctest.Wait()
			for _, expectedDelay := range []time.Duration{test.expectedDelay, 0, 0} {
				startTime := time.Now()
				instance := p.startInstance()
				require.Equal(p, expectedDelay, time.Since(startTime))
				time.Sleep(3 * time.Second)
				require.Equal(p, test.suspendsItsNext, endIdleInstance(instance))
			}
			require.Equal(p, []string{"start", "suspend", "resume", "deliver", "stop within 1s", "start"}, p.listCalls()[:6])
		})
	}
}

// addSilentHosts lists hostName in the shard as an active host that never answers, and the others as dead.
func (f *fixture) addSilentHosts(hostName string, state clusterv1.NodeState) {
	for _, name := range []string{"standby", "former replica", "own holder", "other holder"} {
		f.applyNode(name, 1, 1, clusterv1.NodeState_NODE_STATE_DEAD)
	}
	f.applyNode(hostName, 1, 2, state)
	f.applyToCatalog(&clusterclient.Update{Shards: []*clusterv1.ShardRecord{{
		Home: "host", Replicas: []string{"host", "standby"}, Holders: []string{"former replica", "own holder", "other holder"},
		Spreads: []*clusterv1.Spread{{ServiceKey: serviceKey, Holders: []string{"own holder"}}, {ServiceKey: "project/other", Holders: []string{"other holder"}}},
	}}})
}

func TestPartition(t *testing.T) {
	stopCalls := []string{"start", "suspend", "resume", "deliver", "stop within 1s"}
	for _, hostName := range []string{"standby", "former replica", "own holder"} {
		runTest(t, "from the "+hostName+" stops the instance", func(f *fixture) {
			require.True(f, endIdleInstance(f.startInstance()))
			f.addSilentHosts(hostName, clusterv1.NodeState_NODE_STATE_ACTIVE)
			time.Sleep(6 * time.Second)
			f.requireCalls(stopCalls...)
			require.Contains(f, f.getReason(), "host "+hostName)
		})
	}
	runTest(t, "from a suspect host that the witnesses renew stops the instance", func(f *fixture) {
		f.addSilentHosts("standby", clusterv1.NodeState_NODE_STATE_SUSPECT)
		require.True(f, endIdleInstance(f.startInstance()))
		time.Sleep(16 * time.Second)
		f.requireCalls(stopCalls...)
	})
	runTest(t, "from another service's holder stops nothing", func(f *fixture) {
		f.addSilentHosts("other holder", clusterv1.NodeState_NODE_STATE_ACTIVE)
		require.True(f, endIdleInstance(f.startInstance()))
		time.Sleep(time.Minute)
		require.True(f, f.startInstance().IsResumed())
	})
	for duration, state := range map[time.Duration]clusterv1.NodeState{
		4 * time.Second: clusterv1.NodeState_NODE_STATE_ACTIVE, 14 * time.Second: clusterv1.NodeState_NODE_STATE_SUSPECT, time.Minute: clusterv1.NodeState_NODE_STATE_FENCED,
	} {
		runPairTest(t, "that ends in the state "+state.String()+" stops nothing", func(p *hostPair) {
			require.True(p, endIdleInstance(p.startInstance()))
			p.dropsMessages.Store(true)
			p.setOtherState(state)
			time.Sleep(duration)
			p.dropsMessages.Store(false)
			time.Sleep(time.Minute)
			require.True(p, p.startInstance().IsResumed())
		})
	}
	runPairTest(t, "is not probed for without an instance", func(p *hostPair) {
		stopRunningInstance(p.startInstance())
		time.Sleep(time.Minute)
		p.takeMessages()
		time.Sleep(time.Minute)
		require.Empty(p, p.takeMessages())
	})
}
