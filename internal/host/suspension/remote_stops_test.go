package suspension

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/catalog"
)

// hostPair connects the managers of "host" and "other", which are the replicas of the service.
type hostPair struct {
	*fixture
	other         *fixture
	dropsMessages atomic.Bool
	isOtherFenced atomic.Bool
	isOtherDead   atomic.Bool
}

func runPairTest(t *testing.T, name string, test func(*hostPair)) {
	runTest(t, name, func(f *fixture) {
		f.config.GetHostState = func(string) clusterv1.NodeState { return clusterv1.NodeState_NODE_STATE_ACTIVE }
		config, otherApp := f.config, &fakeApp{}
		config.HostName, config.Driver, config.Catalog = "other", otherApp, catalog.New("other")
		p := &hostPair{fixture: f, other: &fixture{f.T, New(config), otherApp}}
		f.config.GetHostState = func(string) clusterv1.NodeState {
			if p.isOtherDead.Load() {
				return clusterv1.NodeState_NODE_STATE_DEAD
			}
			if p.isOtherFenced.Load() {
				return clusterv1.NodeState_NODE_STATE_FENCED
			}
			return clusterv1.NodeState_NODE_STATE_ACTIVE
		}
		p.connectManagers(f, p.other)
		p.connectManagers(p.other, f)
		p.other.SetAdmissionDeadline(maxSleep, true)
		p.other.applyRecords("host", 1)
		f.applyHome("host")
		p.other.applyHome("host")
		defer func() {
			f.RecordRemoteStart(serviceKey) // Close waits for a queued stop.
			f.Close()
			p.other.Close()
		}()
		test(p)
	})
}

func (p *hostPair) connectManagers(sender, receiver *fixture) {
	messages, done := make(chan func(), 100), p.Context().Done()
	go func() {
		for {
			select {
			case deliver := <-messages:
				deliver()
			case <-done:
				return
			}
		}
	}()
	sendMessage := func(hostName string, deliver func()) {
		if hostName == receiver.config.HostName && !p.dropsMessages.Load() {
			messages <- deliver
		}
	}
	sender.config.SendStartNotice = func(hostName, key string, sequence uint64) {
		sendMessage(hostName, func() {
			receiver.RecordRemoteStart(key)
			sender.RecordAcknowledgement(key, sequence)
		})
	}
	sender.config.SendShutdownReport = func(hostName, key string, isRunning bool) {
		sendMessage(hostName, func() { receiver.RecordRemoteShutdown(sender.config.HostName, key, isRunning) })
	}
	sender.config.SendStartQuery = func(hostName, key string, queryID uint64) {
		sendMessage(hostName, func() { sender.RecordStartAnswer(hostName, key, queryID, receiver.MayHaveRun(key)) })
	}
	sender.config.SendStopReport = func(hostName, key string, startDelay time.Duration) {
		sendMessage(hostName, func() { receiver.RecordRemoteStop(sender.config.HostName, key, startDelay) })
	}
}

func (f *fixture) applyHome(homeName string) {
	f.applyToCatalog(&clusterclient.Update{Shards: []*clusterv1.ShardRecord{{Home: homeName, Replicas: []string{"host", "other"}}}})
}

func (f *fixture) measureStartDelay() time.Duration {
	synctest.Wait()
	startTime := time.Now()
	f.startInstance()
	return time.Since(startTime)
}

func TestStartOnAnotherHostMakesAQueuedStopUrgent(t *testing.T) {
	for _, homeName := range []string{"host", "other"} {
		runPairTest(t, "with the home "+homeName, func(p *hostPair) {
			p.app.shutdownDuration = queuedDuration / 2
			p.queueStop()
			go p.Drain(p.Context())
			p.applyHome(homeName)
			p.other.applyHome(homeName)
			require.Equal(p, p.app.shutdownDuration, p.other.measureStartDelay())
			p.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
		})
	}
	runPairTest(t, "on a host that has left the shard", func(p *hostPair) {
		p.app.shutdownDuration, p.app.requiresUrgentStop = queuedDuration/2, true
		require.True(p, endIdleInstance(p.startInstance()))
		p.applyToCatalog(&clusterclient.Update{DroppedShards: []uint32{0}})
		p.other.applyHome("other")
		time.Sleep(queuedDuration)
		require.Equal(p, p.app.shutdownDuration, p.other.measureStartDelay())
	})
	runPairTest(t, "whose report arrives after the start", func(p *hostPair) {
		p.dropsMessages.Store(true)
		p.queueStop()
		p.other.applyHome("other")
		p.other.startInstance()
		p.dropsMessages.Store(false)
		time.Sleep(stopReportInterval)
		p.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s")
	})
}

func TestWaitForAStopOnAnotherHostIsBounded(t *testing.T) {
	runPairTest(t, "by maxStartDelay", func(p *hostPair) {
		p.app.shutdownDuration = time.Minute
		p.queueStop()
		time.Sleep(maxStartDelay)
		require.Equal(p, maxStartDelay, p.other.measureStartDelay())
	})
	runPairTest(t, "by the exit", func(p *hostPair) {
		p.queueStop()
		p.RecordRemoteStart(serviceKey)
		require.Zero(p, p.other.measureStartDelay())
	})
	runPairTest(t, "by a stopReportTimeout that expires during the wait", func(p *hostPair) {
		p.other.RecordRemoteStop("dead", serviceKey, maxStartDelay)
		require.Equal(p, stopReportTimeout, p.other.measureStartDelay())
	})
	runPairTest(t, "by stopReportTimeout", func(p *hostPair) {
		p.queueStop()
		p.dropsMessages.Store(true)
		time.Sleep(stopReportTimeout)
		require.Zero(p, p.other.measureStartDelay())
	})
}

// serveOnOtherHost runs an instance for less than startNoticeInterval, and calls whileRunning before its end.
func (p *hostPair) serveOnOtherHost(whileRunning func()) {
	instance := p.other.startInstance()
	synctest.Wait()
	whileRunning()
	require.False(p, endIdleInstance(instance))
	instance.process.Stop(0)
	synctest.Wait()
}

func TestNoticesCoverAShutdownOnAnotherHost(t *testing.T) {
	const shutdownDuration = 9*startNoticeInterval + startNoticeInterval/2
	for name, beginShutdown := range map[string]func(*hostPair){
		"of an idle instance": func(p *hostPair) {
			p.applyHome("other")
			go stopRunningInstance(p.startInstance())
		},
		"of a former home's suspended instance": func(p *hostPair) {
			require.True(p, endIdleInstance(p.startInstance()))
			time.Sleep(time.Minute)
			p.applyHome("other")
		},
	} {
		runPairTest(t, name, func(p *hostPair) {
			home := p.other
			home.app.start, p.app.shutdownDuration = p.app.start, shutdownDuration
			home.applyHome("other")
			beginShutdown(p)
			exitTime := time.Now().Add(shutdownDuration)
			synctest.Wait()
			instance := home.startInstance()
			time.Sleep(2 * startNoticeInterval)
			require.False(p, endIdleInstance(instance), "during the shutdown")
			instance.process.Stop(0)

			time.Sleep(time.Until(exitTime) - startNoticeInterval/4)
			require.True(p, endIdleInstance(home.startInstance()))
			time.Sleep(time.Until(exitTime))
			synctest.Wait()
			instance = home.startInstance()
			require.False(p, instance.IsResumed(), "suspended after the last periodic notice")

			require.True(p, endIdleInstance(instance))
			time.Sleep(time.Minute)
			require.True(p, home.startInstance().IsResumed(), "started after the exit")
		})
	}
}

func TestHomeResumesNoInstanceAfterAnotherHostHasServed(t *testing.T) {
	runPairTest(t, "and its notices were lost although the home was reachable", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		p.dropsMessages.Store(true)
		p.serveOnOtherHost(func() {})
		time.Sleep(5 * startNoticeInterval)
		p.dropsMessages.Store(false)
		time.Sleep(2 * startNoticeInterval)
		require.False(p, p.startInstance().IsResumed())
	})
	runPairTest(t, "while the home's instance was awake", func(p *hostPair) {
		instance := p.startInstance()
		p.serveOnOtherHost(func() {})
		time.Sleep(time.Minute)
		require.False(p, endIdleInstance(instance))
		require.Contains(p, p.getReason(), "another host")
		instance.process.Stop(0)
		require.True(p, endIdleInstance(p.startInstance()))
	})
	runPairTest(t, "and the suspension followed its last periodic notice", func(p *hostPair) {
		p.serveOnOtherHost(func() { require.True(p, endIdleInstance(p.startInstance())) })
		require.False(p, p.startInstance().IsResumed())
	})
}

func TestFormerHomeNotifiesTheHomeOfAFastStop(t *testing.T) {
	runPairTest(t, "that follows a suspension there", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		p.other.app.start = p.app.start
		p.other.applyHome("other")
		require.True(p, endIdleInstance(p.other.startInstance()))
		p.applyHome("other")
		synctest.Wait()
		require.False(p, p.other.startInstance().IsResumed())
	})
}
