package suspension

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// serveBehindPartition suspends an instance on the home, and then runs one on the other host without a notice.
func (p *hostPair) serveBehindPartition() {
	require.True(p, endIdleInstance(p.startInstance()))
	p.dropsMessages.Store(true)
	p.serveOnOtherHost(func() {})
}

func (p *hostPair) setOtherHostFenced(isFenced bool) {
	p.isOtherFenced.Store(isFenced)
	p.applyToCatalog(&clusterclient.Update{Nodes: []*clusterv1.NodeRecord{{Name: "other"}}})
}

func TestWakeDoesNotOvertakeADelayedStartNotice(t *testing.T) {
	for name, prepare := range map[string]func(*hostPair){
		"in a short partition": (*hostPair).serveBehindPartition,
		"between a partition and the next retry": func(p *hostPair) {
			p.serveBehindPartition()
			p.dropsMessages.Store(false)
		},
		"from a host that has been fenced and has left the shard": func(p *hostPair) {
			p.serveBehindPartition()
			p.setOtherHostFenced(true)
			p.applyRecords("host", 1)
			time.Sleep(time.Minute)
		},
		"from a host that has dropped the shard before the partition ends": func(p *hostPair) {
			p.other.config.IsHostReachable = func(context.Context, string) bool { return !p.dropsMessages.Load() }
			p.serveBehindPartition()
			p.other.applyToCatalog(&clusterclient.Update{DroppedShards: []uint32{0}})
			time.Sleep(time.Minute)
			p.dropsMessages.Store(false)
		},
		"from a host that was active only during the sleep": func(p *hostPair) {
			p.isOtherDead.Store(true)
			p.serveBehindPartition()
			p.isOtherDead.Store(false)
			p.setOtherHostFenced(false)
			p.isOtherDead.Store(true)
		},
		"from a host that was fenced before the instance started": func(p *hostPair) {
			p.dropsMessages.Store(true)
			p.serveOnOtherHost(func() {
				p.setOtherHostFenced(true)
				require.True(p, endIdleInstance(p.startInstance()))
			})
		},
	} {
		runPairTest(t, name, func(p *hostPair) {
			prepare(p)
			require.False(p, p.startInstance().IsResumed())
			p.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s", "start")
		})
	}
}

func TestStartQueryAllowsAResume(t *testing.T) {
	runPairTest(t, "without a delay", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		require.Zero(p, p.measureStartDelay())
		require.Zero(p, p.app.reportedStartDelay)
		p.requireCalls("start", "suspend", "resume")
	})
	runPairTest(t, "after a lost query", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		p.dropsMessages.Store(true)
		time.AfterFunc(startQueryInterval*5/2, func() { p.dropsMessages.Store(false) })
		require.True(p, p.startInstance().IsResumed())
		require.Equal(p, maxStartQueryCount*startQueryInterval, p.app.reportedStartDelay)
	})
	runPairTest(t, "of the first instance that starts after a host was declared dead", func(p *hostPair) {
		p.serveBehindPartition()
		p.isOtherDead.Store(true)
		require.True(p, endIdleInstance(p.startInstance()))
		require.True(p, p.startInstance().IsResumed())
	})
	runPairTest(t, "of the first instance that starts after a host has crashed and restarted", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		p.restartOtherHost()
		require.True(p, endIdleInstance(p.startInstance()))
		require.True(p, p.startInstance().IsResumed())
	})
	runPairTest(t, "beside a host that has reported its exit but has not deregistered", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		p.reportOtherHostExit()
		p.dropsMessages.Store(true)
		require.Zero(p, p.measureStartDelay())
		p.requireCalls("start", "suspend", "resume")
	})
	runPairTest(t, "beside a host of another release", func(p *hostPair) {
		p.config.AnswersStartQueries = func(string) bool { return false }
		p.registeredProcessID.Store(0)
		require.True(p, endIdleInstance(p.startInstance()))
		p.dropsMessages.Store(true)
		require.Zero(p, p.measureStartDelay())
		p.requireCalls("start", "suspend", "resume")
	})
}

func TestStartAfterAnUnansweredQueryWaitsForTheWholeShutdown(t *testing.T) {
	runPairTest(t, "that exceeds maxStartDelay", func(p *hostPair) {
		p.app.shutdownDuration = 2 * maxStartDelay
		instance := p.startInstance()
		instance.identity.ShutdownTimeout = p.app.shutdownDuration
		require.True(p, endIdleInstance(instance))
		p.dropsMessages.Store(true)
		p.startInstance()
		p.requireCalls("start", "suspend", "resume", "deliver", "stop within "+p.app.shutdownDuration.String(), "start")
	})
}

// replaceOtherProcess discards the state of the other host, as a restart does. The home's node record stays the same.
func (p *hostPair) replaceOtherProcess() {
	p.other.Close()
	synctest.Wait()
	p.other.updateService(serviceKey, func(row *service) {
		*row = service{}
		clear(p.other.exitAcknowledgements)
	})
	p.otherProcessID.Add(1)
}

func (p *hostPair) restartOtherHost() {
	p.replaceOtherProcess()
	p.registeredProcessID.Store(p.otherProcessID.Load())
	p.setOtherHostFenced(false)
}

func (p *hostPair) deregisterOtherHost() {
	p.other.Close()
	p.config.AnswersStartQueries = func(string) bool { return false }
	p.setOtherHostFenced(true)
}

func (p *hostPair) reportOtherHostExit() { p.other.ReportHostExit([]string{"host"}) }

func TestWakeDoesNotMissAStartOnAHostThatHasCrashed(t *testing.T) {
	for name, endProcess := range map[string]func(*hostPair){
		"and restarted": (*hostPair).restartOtherHost,
		"and restarted before its record changes": (*hostPair).replaceOtherProcess,
		"and has been removed":                    (*hostPair).deregisterOtherHost,
		"and whose next process reports its exit": func(p *hostPair) {
			p.restartOtherHost()
			p.dropsMessages.Store(false)
			p.reportOtherHostExit()
			p.restartOtherHost()
		},
	} {
		runPairTest(t, name, func(p *hostPair) {
			p.serveBehindPartition()
			endProcess(p)
			p.dropsMessages.Store(false)
			p.startInstance()
			p.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s", "start")
		})
	}
}

func TestExitReportDecidesAResume(t *testing.T) {
	for name, endProcess := range map[string]func(*hostPair){"restart": (*hostPair).restartOtherHost, "shutdown": (*hostPair).deregisterOtherHost} {
		runPairTest(t, name+" without a start", func(p *hostPair) {
			require.True(p, endIdleInstance(p.startInstance()))
			p.reportOtherHostExit()
			p.setOtherHostFenced(false) // The record still has the process that has exited.
			endProcess(p)
			require.True(p, p.startInstance().IsResumed())
		})
		for condition, dropsReport := range map[string]bool{" with an unacknowledged notice": false, " with a lost report": true} {
			runPairTest(t, name+condition, func(p *hostPair) {
				p.serveBehindPartition()
				p.other.Close()
				p.dropsMessages.Store(dropsReport)
				p.reportOtherHostExit()
				endProcess(p)
				p.dropsMessages.Store(false)
				require.False(p, p.startInstance().IsResumed())
			})
		}
	}
}

func TestWakeDoesNotMissAStartOnAHostOfAnotherRelease(t *testing.T) {
	runPairTest(t, "behind a partition", func(p *hostPair) {
		p.config.AnswersStartQueries = func(string) bool { return false }
		p.registeredProcessID.Store(0)
		p.serveBehindPartition()
		var violation error
		if p.startInstance().IsResumed() {
			violation = errors.New("the home resumed its instance after another host had run one")
		}
		knownbug.Expect(p.T, "a host of another release gets no start query", violation)
	})
}

func TestFailoverAfterAReplicaCrashWaitsForTheSuspendedInstance(t *testing.T) {
	runPairTest(t, "when the home sheds the wake", func(p *hostPair) {
		p.app.shutdownDuration = time.Second
		require.True(p, endIdleInstance(p.startInstance()))
		p.restartOtherHost()
		config := p.other.config
		config.SendStartNotice = func(_, key string, _ uint64) { go p.RecordRemoteStart(key) }
		successor := &fixture{p.T, New(config), p.other.app}
		defer successor.Close()
		var violation error
		if successor.measureStartDelay() < p.app.shutdownDuration {
			violation = errors.New("an instance started on another host before the suspended one had exited")
		}
		knownbug.Expect(p.T, "a start on another host does not wait for the home's suspended instance", violation)
	})
}
