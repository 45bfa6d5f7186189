package suspension

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/core/escrow"
)

// hostPair connects the managers of "host" and "other", which are the replicas of the service. The first home is "host".
type hostPair struct {
	*fixture
	other         *fixture
	dropsMessages atomic.Bool
	incarnation   int64 // the latest of other
}

func runPairTest(t *testing.T, name string, test func(*hostPair)) {
	runTest(t, name, func(f *fixture) {
		p := &hostPair{fixture: f}
		p.startOtherHost()
		f.applyHome("host", 0)
		synctest.Wait()
		test(p)
	})
}

// startOtherHost registers a new process.
func (p *hostPair) startOtherHost() {
	p.other = newFixture(p.T, "other")
	p.connectHosts(p.fixture, p.other)
	p.connectHosts(p.other, p.fixture)
	p.other.applyNode("host", p.config.ProcessID, 1, clusterv1.NodeState_NODE_STATE_ACTIVE)
	p.other.applyHome("host", 0)
	p.incarnation++
	p.setOtherState(clusterv1.NodeState_NODE_STATE_ACTIVE)
}

func (p *hostPair) setOtherState(state clusterv1.NodeState) {
	p.applyNode("other", p.other.config.ProcessID, p.incarnation, state)
}

func (f *fixture) applyNode(name string, processID uint64, incarnation int64, state clusterv1.NodeState) {
	f.applyToCatalog(&clusterclient.Update{Nodes: []*clusterv1.NodeRecord{{
		Name: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: state, ProcessId: processID, Incarnation: incarnation,
	}}})
}

func (f *fixture) applyHome(homeName string, epoch int64) {
	f.applyToCatalog(&clusterclient.Update{Shards: []*clusterv1.ShardRecord{{Home: homeName, Epoch: epoch, Replicas: []string{"host", "other"}}}})
}

func (p *hostPair) moveHomeToOther() {
	p.other.applyHome("other", 1)
	p.applyHome("other", 1)
	synctest.Wait()
}

// connectHosts passes the messages through their wire format.
func (p *hostPair) connectHosts(sender, receiver *fixture) {
	messages, done := make(chan escrow.Message, 100), p.Context().Done()
	go func() {
		for {
			select {
			case message := <-messages:
				data, _ := escrow.MarshalMessages([]escrow.Message{message})
				decoded, _ := escrow.UnmarshalMessages(data)
				receiver.Receive(sender.config.HostName, decoded[0])
			case <-done:
				return
			}
		}
	}()
	sender.setForwarder(func(envelope escrow.Envelope) {
		if envelope.To == receiver.config.HostName && !p.dropsMessages.Load() {
			select {
			case messages <- envelope.Message:
			case <-done:
			}
		}
	})
}

// serveOnOtherHost runs an instance for less than noticeInterval, and calls whileRunning before its end.
func (p *hostPair) serveOnOtherHost(whileRunning func()) {
	instance := p.other.startInstance()
	synctest.Wait()
	whileRunning()
	require.False(p, endIdleInstance(instance))
	synctest.Wait()
}

// serveBehindPartition suspends an instance on the home, and then runs one on the other host without a notice.
func (p *hostPair) serveBehindPartition() {
	require.True(p, endIdleInstance(p.startInstance()))
	p.dropsMessages.Store(true)
	p.serveOnOtherHost(func() {})
}

// requireBoot checks that a wake stops the suspended instance before it starts a new one.
func (p *hostPair) requireBoot() {
	p.Helper()
	require.False(p, p.startInstance().IsResumed())
	p.requireCalls("start", "suspend", "resume", "deliver", "stop within 1s", "start")
}
