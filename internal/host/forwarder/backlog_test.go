package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/forwarder/backlog"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

// slowInstance uses the whole backlog.StartBudget for each connection.
type slowInstance struct{ *fakeInstance }

func (i slowInstance) Connect() (int, error) {
	time.Sleep(backlog.StartBudget)
	return i.fakeInstance.Connect()
}

// startBurst sends callCount requests in one write, each of which needs a slow connection.
func startBurst(t *testing.T, service string, callCount int) (*fixture, []*call) {
	f := newFixture(t, ProtocolHTTP1)
	f.grant.Endpoint.instance = slowInstance{f.instance}
	f.publishGrant()
	f.serveRaw(respondWith("HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: 2\r\n\r\nok", false))
	calls := make([]*call, callCount)
	f.routerLoop.Call(func() {
		for index := range calls {
			calls[index] = &call{fixture: f, changed: make(chan struct{}, 1)}
			calls[index].stream = f.client.Open(&session.Acquire{Service: service}, calls[index])
			calls[index].stream.WriteHead(&getHead)
		}
	})
	return f, calls
}

func (f *fixture) waitForPong() {
	pong := make(chan struct{})
	f.routerLoop.Call(func() { f.client.Ping(func() { close(pong) }) })
	<-pong
}

func TestBurstDelaysNeitherPingsNorOtherServices(t *testing.T) {
	f, calls := startBurst(t, "hot", 600)
	calls[0].waitForEnd() // After a stall of the loop, even the first request is returned.
	f.waitForPong()
	f.performCall(getHead).requireComplete(t, "ok")
	require.Less(t, int(f.instance.connectCount.Load()), len(calls))
	require.GreaterOrEqual(t, countCompleted(t, calls), backlog.MaxStartsPerRound)
}

func TestBacklogReturnsExpiredRequestsToTheRouter(t *testing.T) {
	f, calls := startBurst(t, "hot", 3000)
	completedCount := countCompleted(t, calls)
	require.GreaterOrEqual(t, completedCount, backlog.MaxStartsPerRound)
	require.Less(t, completedCount, len(calls)/2)
	require.EqualValues(t, completedCount, f.instance.connectCount.Load(), "a rejected request reached the app")
	require.Zero(t, f.leaseCount.Load())
}

// countCompleted requires that every other call was shed.
func countCompleted(t *testing.T, calls []*call) (completedCount int) {
	for _, started := range calls {
		if ended := started.waitForEnd(); ended.rejection.Code == failure.None {
			ended.requireComplete(t, "ok")
			completedCount++
		} else {
			require.Equal(t, failure.NoCapacity, ended.rejection.Code)
			require.Equal(t, session.RetryLater, ended.rejection.Retry)
		}
	}
	return completedCount
}
