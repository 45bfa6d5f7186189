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

// suspendBesideFencedHost suspends an instance on the home while the other host runs one without a notice.
func (p *hostPair) suspendBesideFencedHost() {
	p.dropsMessages.Store(true)
	p.serveOnOtherHost(func() {
		p.setOtherHostFenced(true)
		require.True(p, endIdleInstance(p.startInstance()))
	})
}

func TestWakeDoesNotOvertakeADelayedStartNotice(t *testing.T) {
	for name, prepare := range map[string]func(*hostPair){
		"between a partition and the next retry": (*hostPair).serveBehindPartition,
		"from a host that has been fenced and has left the shard": func(p *hostPair) {
			p.other.config.IsHostReachable = func(context.Context, string) bool { return !p.dropsMessages.Load() }
			p.serveBehindPartition()
			p.setOtherHostFenced(true)
			p.applyRecords("host", 1)
			time.Sleep(time.Minute)
		},
		"from a host that was unresponsive earlier": func(p *hostPair) {
			require.True(p, endIdleInstance(p.startInstance()))
			p.dropsMessages.Store(true)
			p.stopEntryIfOutdated(serviceKey, nil)
			time.Sleep(time.Minute)
			p.dropsMessages.Store(false)
			time.Sleep(2 * unresponsiveHostQueryInterval)
			synctest.Wait()
			p.dropsMessages.Store(true)
			p.serveOnOtherHost(func() {})
		},
		"from a host that has dropped the shard before the partition ends": func(p *hostPair) {
			p.other.config.IsHostReachable = func(context.Context, string) bool { return !p.dropsMessages.Load() }
			p.serveBehindPartition()
			p.other.applyToCatalog(&clusterclient.Update{DroppedShards: []uint32{0}})
			time.Sleep(time.Minute)
		},
		"from a host that was active only during the sleep": func(p *hostPair) {
			p.isOtherDead.Store(true)
			p.serveBehindPartition()
			p.isOtherDead.Store(false)
			p.setOtherHostFenced(false)
			p.applyRecords("host", 1)
		},
		"from a host that was fenced before the instance started": (*hostPair).suspendBesideFencedHost,
	} {
		runPairTest(t, name, func(p *hostPair) {
			prepare(p)
			synctest.Wait()
			p.dropsMessages.Store(false)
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
}

const startQueryTimeout = 200 * time.Millisecond

// restartOtherHost discards the state of the other host.
func (p *hostPair) restartOtherHost() {
	p.other.Close()
	synctest.Wait()
	p.other.updateService(serviceKey, func(row *service) { *row = service{} })
	p.dropsMessages.Store(false)
}

func TestFailedReplicaDelaysAtMostOneResume(t *testing.T) {
	for name, test := range map[string]struct {
		applyFault    func(*hostPair)
		expectedDelay time.Duration
	}{
		"active":          {func(*hostPair) {}, startQueryTimeout},
		"fenced":          {func(p *hostPair) { p.setOtherHostFenced(true) }, startQueryTimeout},
		"dead":            {func(p *hostPair) { p.isOtherDead.Store(true) }, 0},
		"restarted":       {(*hostPair).restartOtherHost, 0},
		"another version": {func(p *hostPair) { p.config.AnswersStartQueries = func(string) bool { return false } }, 0},
	} {
		runPairTest(t, name, func(p *hostPair) {
			require.True(p, endIdleInstance(p.startInstance()))
			p.dropsMessages.Store(true)
			test.applyFault(p)
			for _, expectedDelay := range []time.Duration{test.expectedDelay, 0, 0} {
				startTime := time.Now()
				instance := p.startInstance()
				require.True(p, instance.IsResumed())
				require.Equal(p, expectedDelay, time.Since(startTime))
				require.True(p, endIdleInstance(instance))
				time.Sleep(3 * unresponsiveHostQueryInterval)
			}
		})
	}
}

func (p *hostPair) expectOutdatedResume(description string) {
	var violation error
	if p.startInstance().IsResumed() {
		violation = errors.New("the home resumed its instance after another host had run one")
	}
	knownbug.Expect(p.T, description, violation)
}

func TestWakeDoesNotMissAStartOnAnUnreachableHost(t *testing.T) {
	const description = "an unanswered start query allows a resume"
	runPairTest(t, "during the sleep", func(p *hostPair) {
		p.serveBehindPartition()
		p.expectOutdatedResume(description)
	})
	runPairTest(t, "that was fenced before the instance started", func(p *hostPair) {
		p.suspendBesideFencedHost()
		p.expectOutdatedResume(description)
	})
}

func TestWakeDoesNotMissAStartOnAHostThatHasExited(t *testing.T) {
	const description = "a host's exit loses its unacknowledged start notices"
	runPairTest(t, "and restarted", func(p *hostPair) {
		p.serveBehindPartition()
		p.restartOtherHost()
		p.expectOutdatedResume(description)
	})
	runPairTest(t, "and deregistered", func(p *hostPair) {
		p.serveBehindPartition()
		p.other.Close()
		p.config.AnswersStartQueries = func(string) bool { return false }
		p.dropsMessages.Store(false)
		p.expectOutdatedResume(description)
	})
}

func TestWakeDoesNotMissAStartOnAHostOfAnotherRelease(t *testing.T) {
	runPairTest(t, "behind a partition", func(p *hostPair) {
		p.config.AnswersStartQueries = func(string) bool { return false }
		p.serveBehindPartition()
		p.dropsMessages.Store(false)
		p.expectOutdatedResume("a host of another release gets no start query")
	})
}
