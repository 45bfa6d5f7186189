package ingress

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func (f *fixture) rejectOnAllHosts() {
	for _, host := range f.hosts {
		host.rejectAll(failure.Unavailable, session.RetryElsewhere)
	}
}

func (f *fixture) setSpread(readyHosts ...string) {
	f.table.Apply(&clusterclient.Update{Shards: []*clusterv1.ShardRecord{{
		Home: "host-0", Spreads: []*clusterv1.Spread{{ServiceKey: "app", ReadyHosts: readyHosts}},
	}}})
}

func TestServiceUsesTheSpreadOfItsShardRecord(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writeOK)
	client := f.newClient("http1")
	fetchHostName := func(service string) string {
		return client.fetch(http.MethodGet, service, nil).Header.Get("Cirrus-Instance")
	}
	f.setSpread("host-1", "host-2")
	for f.hosts[1].acquireCount.Load() == 0 || f.hosts[2].acquireCount.Load() == 0 {
		require.NotEqual(t, "host-0", fetchHostName("app"))
	}
	require.Equal(t, "host-0", fetchHostName("other"))
	f.setSpread()
	require.Equal(t, "host-0", fetchHostName("app"))
}

func TestRequestsQueuedForASaturatedHomeGoToANewHost(t *testing.T) {
	t.Parallel()
	const requestCount = 50
	f := startFixture(t, writeOK)
	var arrivalCount, queuedTime atomic.Int64
	for _, host := range f.hosts {
		host.setDecision(func(host *scriptedHost, request forwarder.Request, waiter forwarder.Waiter) forwarder.Decision {
			arrivalCount.Add(int64(request.ArrivalCount))
			queuedTime.Add(int64(request.QueuedTime))
			if host != f.hosts[0] {
				return host.grantLease(1)
			}
			time.AfterFunc(10*time.Millisecond, func() {
				waiter.Deliver(forwarder.Decision{Rejection: session.Rejection{Code: failure.NoCapacity, Retry: session.RetryLater}})
			})
			return forwarder.Decision{}
		})
	}
	canceled := f.sendRaw(getRequest)
	results := f.newClient("http1").startRequests("app", requestCount)
	f.waitForMetric("open_requests", requestCount+1)
	require.NoError(t, canceled.SetLinger(0))
	canceled.Close()
	f.waitForMetric("open_requests", requestCount)

	f.setSpread("host-0", "host-2")
	for range requestCount {
		require.Equal(t, "host-2", (<-results).Header.Get("Cirrus-Instance"))
	}
	require.EqualValues(t, requestCount, f.appCalls.Load())
	require.EqualValues(t, requestCount+1, arrivalCount.Load(), "hosts must count each request once")
	require.Positive(t, queuedTime.Load())
}

func TestOverloadFlagRefusesQueuedRequests(t *testing.T) {
	t.Parallel()
	const requestCount = 100
	f := startFixture(t, writeOK, func(f *fixture) { f.dispatch.WaitTimeout = time.Hour })
	f.hosts[0].setDecision(func(*scriptedHost, forwarder.Request, forwarder.Waiter) forwarder.Decision {
		return forwarder.Decision{Rejection: session.Rejection{
			LoadFlags: session.LoadFlags{IsOverloaded: true}, Code: failure.NoCapacity, Retry: session.RetryLater,
		}}
	})
	results := f.newClient("http1").startRequests("app", requestCount)
	for range requestCount {
		(<-results).requireRefusal(t, failure.NoCapacity)
	}
}

func TestSentRequestOnAPausedHostEndsAtItsDeadlineAndStaysCounted(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writeOK, func(f *fixture) {
		f.dispatch.WaitTimeout = 2 * time.Second
		f.dispatch.SessionTimeouts = session.Timeouts{Silence: time.Second, Unresponsive: time.Hour}
	})
	waiters := f.hosts[0].queueService("app")
	client := f.sendRaw(getRequest)
	(<-waiters).Deliver(forwarder.Decision{Leased: session.Leased{Revision: 1}})
	f.newClient("http1").fetch(http.MethodGet, "follows-the-lease", nil)
	defer f.hosts[0].pauseLoop(t)()
	f.newClient("http1").startRequests("other", 1)
	client.readResponse().requireRefusal(t, failure.HostLost)
	counts, err := f.ingress.config.Dispatchers.CountRequests(t.Context(), []string{"host-0"})
	require.NoError(t, err)
	require.EqualValues(t, 1, counts["host-0"]["app"])
}

func TestManyRequestsShareTheirRetriesAndAreServedAfterAnOutage(t *testing.T) {
	t.Parallel()
	const requestCount = 200
	f := startFixture(t, writeOK)
	f.rejectOnAllHosts()
	results := f.newClient("http1").startRequests("app", requestCount)
	f.waitForMetric("open_requests", requestCount)
	time.Sleep(2 * time.Second)
	require.Less(t, f.hosts[0].acquireCount.Load(), int64(4*requestCount))
	f.hosts[1].decide.Store(nil)
	for range requestCount {
		require.Equal(t, "ok", (<-results).body)
	}
}

func TestLaggingHostIsNotFloodedAndLongPollsAreNotLimitedAfterwards(t *testing.T) {
	t.Parallel()
	const earlyCount, lateCount = 20, 200
	release := make(chan struct{})
	f := startFixture(t, func(w http.ResponseWriter, r *http.Request) {
		<-release
		writeOK(w, r)
	}, func(f *fixture) { f.dispatch.SessionTimeouts.Silence = time.Minute })
	defer close(release)
	resume, client := f.hosts[0].pauseLoop(t), f.newClient("http1")
	client.startRequests("app", earlyCount)
	f.waitForMetric("open_requests", earlyCount)
	time.Sleep(100 * time.Millisecond)
	client.startRequests("app", lateCount)
	f.waitForMetric("open_requests", earlyCount+lateCount)
	require.Greater(t, f.readMetric("throttled_requests_total"), lateCount/4.0)
	resume()
	f.waitForCount(&f.appCalls, earlyCount+lateCount)
}

func TestOverloadRefusalKeepsAPinnedConnectionOpen(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writeOK, func(f *fixture) { f.dispatch.WaitTimeout = 200 * time.Millisecond })
	client := f.sendRaw(getRequest)
	require.Equal(t, http.StatusOK, client.readResponse().StatusCode)
	f.hosts[0].rejectAll(failure.NoCapacity, session.RetryLater)
	client.sendText(getRequest).readResponse().requireRefusal(t, failure.NoCapacity)
	f.hosts[0].decide.Store(nil)
	require.Equal(t, http.StatusOK, client.sendText(getRequest).readResponse().StatusCode)
}

func TestConnectionLimitReservesDescriptorsForSessions(t *testing.T) {
	counter, err := NewConnectionCounter(160, prometheus.NewRegistry())
	require.NoError(t, err)
	counter.descriptorLimit = 200
	for sessionCount, expectedCount := range map[int]int64{3: 160, 120: 70, 500: 50} {
		counter.ReserveDescriptors(sessionCount)
		counter.count.Store(0)
		for range counter.descriptorLimit {
			counter.tryAdd()
		}
		require.Equal(t, expectedCount, counter.GetCount(), "sessionCount %d", sessionCount)
	}
}
