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
		"from a host that has dropped the shard": func(p *hostPair) {
			p.serveBehindPartition()
			p.other.applyToCatalog(&clusterclient.Update{DroppedShards: []uint32{0}})
			time.Sleep(time.Minute)
		},
		"between a partition and the next retry": (*hostPair).serveBehindPartition,
		"from a host that has been fenced and has left the shard": func(p *hostPair) {
			p.serveBehindPartition()
			p.setOtherHostFenced(true)
			p.applyRecords("host", 1)
			time.Sleep(time.Minute)
		},
		"from a host that was active only during the sleep": func(p *hostPair) {
			p.setOtherHostFenced(true)
			p.serveBehindPartition()
			p.setOtherHostFenced(false)
			p.setOtherHostFenced(true)
		},
	} {
		runPairTest(t, name, func(p *hostPair) {
			p.other.config.IsHostReachable = func(context.Context, string) bool { return !p.dropsMessages.Load() }
			prepare(p)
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
	runPairTest(t, "of the first instance that starts after a host was fenced", func(p *hostPair) {
		p.serveBehindPartition()
		p.setOtherHostFenced(true)
		require.True(p, endIdleInstance(p.startInstance()))
		require.True(p, p.startInstance().IsResumed())
	})
	runPairTest(t, "beside a host that does not answer", func(p *hostPair) {
		require.True(p, endIdleInstance(p.startInstance()))
		p.dropsMessages.Store(true)
		require.Equal(p, maxStartQueryCount*startQueryInterval, p.measureStartDelay())
		p.requireCalls("start", "suspend", "resume")
	})
	runPairTest(t, "beside a host of another release", func(p *hostPair) {
		p.config.AnswersStartQueries = func(string) bool { return false }
		require.True(p, endIdleInstance(p.startInstance()))
		p.dropsMessages.Store(true)
		require.Zero(p, p.measureStartDelay())
		p.requireCalls("start", "suspend", "resume")
	})
}

func TestWakeDoesNotMissAStartOnAHostThatHasCrashed(t *testing.T) {
	runPairTest(t, "and restarted", func(p *hostPair) {
		p.serveBehindPartition()
		p.other.Close()
		synctest.Wait()
		p.other.updateService(serviceKey, func(row *service) { *row = service{} })
		p.dropsMessages.Store(false)
		var violation error
		if p.startInstance().IsResumed() {
			violation = errors.New("the home resumed its instance after another host had run one")
		}
		knownbug.Expect(p.T, "a host's exit loses its unacknowledged start notices", violation)
	})
}
