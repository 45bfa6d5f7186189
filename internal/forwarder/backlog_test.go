package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/failure"
	"cirrus.example/cirrus/internal/session"
)

// slowInstance uses the whole startBudget for each connection.
type slowInstance struct{ *fakeInstance }

func (i slowInstance) Connect() (int, error) {
	time.Sleep(startBudget)
	return i.fakeInstance.Connect()
}

// startBurst sends callCount requests in one write, each of which needs a slow connection.
func startBurst(t *testing.T, service string, callCount int) (*fixture, []*call) {
	f := newFixture(t, ProtocolHTTP1)
	f.grant.Endpoint.instance = slowInstance{f.instance}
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
	calls[0].waitForEnd().requireComplete(t, "ok")
	f.waitForPong()
	f.performCall(getHead).requireComplete(t, "ok")
	require.Less(t, int(f.instance.connectCount.Load()), len(calls))
	require.Less(t, int(f.leaseCount.Load()), len(calls)/2, "queued requests hold leases")
	for _, started := range calls {
		started.waitForEnd().requireComplete(t, "ok")
	}
}

func TestPostponedRequestsAreCountedOnceAndShedOnArrival(t *testing.T) {
	f, calls := startBurst(t, "surge", 4*maxStartsPerRound)
	require.Equal(t, session.RetryLater, calls[len(calls)-1].waitForEnd().rejection.Retry)
	for _, started := range calls {
		started.waitForEnd()
	}
	require.EqualValues(t, len(calls), f.arrivalCount.Load())
}

func TestOverloadRejectsTheNewestRequestsOfTheBackloggedService(t *testing.T) {
	f, calls := startBurst(t, "hot", 3000)
	newest := calls[len(calls)-1]
	f.waitForPong()
	isOtherServiceShed := false
	for _, worker := range f.server.workers {
		worker.loop.Call(func() {
			worker.backlog.detector.backlogTime = burstDuration
			isOtherServiceShed = isOtherServiceShed || worker.backlog.shedArrival("app")
			for range calls {
				worker.backlog.shedArrival("hot")
			}
		})
	}
	require.False(t, isOtherServiceShed)
	rejection := newest.waitForEnd().rejection
	require.Equal(t, failure.NoCapacity, rejection.Code)
	require.Equal(t, session.RetryLater, rejection.Retry)
	completedCount := 0
	for _, started := range calls {
		if ended := started.waitForEnd(); ended.rejection.Code == failure.None {
			ended.requireComplete(t, "ok")
			completedCount++
		}
	}
	require.GreaterOrEqual(t, completedCount, maxStartsPerRound)
	require.EqualValues(t, completedCount, f.instance.connectCount.Load(), "a rejected request reached the app")
}

func TestOverloadDetectorIgnoresBurstsAndPauses(t *testing.T) {
	var detector overloadDetector
	now := time.Minute
	runAtThousandPerSecond := func(duration time.Duration) {
		for end := now + duration; now < end; {
			now += 10 * time.Millisecond
			detector.recordRound(10, now)
		}
	}
	detector.recordRound(1, now) // after a pause of one minute
	runAtThousandPerSecond(burstDuration / 2)
	require.False(t, detector.isOverloaded(100_000))

	runAtThousandPerSecond(time.Minute)
	require.False(t, detector.isOverloaded(225))
	require.True(t, detector.isOverloaded(275))

	detector.recordIdle(now + time.Second)
	require.False(t, detector.isOverloaded(100_000))
}
