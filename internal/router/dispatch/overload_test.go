package dispatch_test

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/transport/session"
)

func rejectOnAllHosts(f *routertest.Fixture) {
	for _, host := range f.Hosts {
		host.RejectAll(failure.Unavailable, session.RetryElsewhere)
	}
}

func rejectAsOverloaded(*routertest.ScriptedHost, forwarder.Request, forwarder.Waiter) forwarder.Decision {
	return forwarder.Decision{Rejection: session.Rejection{
		LoadFlags: session.LoadFlags{IsOverloaded: true}, Code: failure.NoCapacity, Retry: session.RetryLater,
	}}
}

func setSpread(f *routertest.Fixture, readyHosts ...string) {
	f.Table.Apply(&clusterclient.Update{Shards: []*clusterv1.ShardRecord{{
		Home: "host-0", Spreads: []*clusterv1.Spread{{ServiceKey: "app", ReadyHosts: readyHosts}},
	}}})
}

func TestServiceUsesTheSpreadOfItsShardRecord(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, routertest.WriteOK)
	client := f.NewClient("http1")
	fetchHostName := func(service string) string {
		return client.Fetch(http.MethodGet, service, nil).Header.Get("Cirrus-Instance")
	}
	setSpread(f, "host-1", "host-2")
	for f.Hosts[1].AcquireCount.Load() == 0 || f.Hosts[2].AcquireCount.Load() == 0 {
		require.NotEqual(t, "host-0", fetchHostName("app"))
	}
	require.Equal(t, "host-0", fetchHostName("other"))
	setSpread(f)
	require.Equal(t, "host-0", fetchHostName("app"))
}

func TestRequestsQueuedForAnOverloadedHomeGoToANewHost(t *testing.T) {
	t.Parallel()
	const requestCount = 50
	f := routertest.Start(t, routertest.WriteOK)
	var arrivalCount, queuedTime atomic.Int64
	for _, host := range f.Hosts {
		host.SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, waiter forwarder.Waiter) forwarder.Decision {
			arrivalCount.Add(int64(request.ArrivalCount))
			queuedTime.Add(int64(request.QueuedTime))
			if host != f.Hosts[0] {
				return host.GrantLease(1)
			}
			time.AfterFunc(10*time.Millisecond, func() {
				waiter.Deliver(forwarder.Decision{Rejection: session.Rejection{Code: failure.NoCapacity, Retry: session.RetryLater}})
			})
			return forwarder.Decision{}
		})
	}
	canceled := f.SendRaw(routertest.GetRequest)
	results := f.NewClient("http1").StartRequests("app", requestCount)
	f.WaitForMetric("open_requests", requestCount+1)
	require.NoError(t, canceled.SetLinger(0))
	canceled.Close()
	f.WaitForMetric("open_requests", requestCount)

	setSpread(f, "host-0", "host-2")
	for range requestCount {
		require.Equal(t, "host-2", (<-results).Header.Get("Cirrus-Instance"))
	}
	require.EqualValues(t, requestCount, f.AppCalls.Load())
	require.EqualValues(t, requestCount+1, arrivalCount.Load(), "hosts must count each request once")
	require.Positive(t, queuedTime.Load())
}

func TestOverloadFlagRefusesQueuedRequests(t *testing.T) {
	t.Parallel()
	const requestCount = 100
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) { f.Dispatch.WaitTimeout = time.Hour })
	f.Hosts[0].SetDecision(rejectAsOverloaded)
	results := f.NewClient("http1").StartRequests("app", requestCount)
	for range requestCount {
		(<-results).RequireRefusal(t, failure.NoCapacity)
	}
}

func TestSentRequestOnAPausedHostEndsAtItsDeadlineAndStaysCounted(t *testing.T) {
	t.Parallel()
	for attempt := 1; !checkRequestOnPausedHost(t); attempt++ {
		require.Less(t, attempt, 20, "the host never paused within session.HoldAge")
	}
}

// checkRequestOnPausedHost returns false if the host paused so late that it may have held the request.
func checkRequestOnPausedHost(t *testing.T) (isChecked bool) {
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) {
		f.Dispatch.WaitTimeout = 2 * time.Second
		f.Dispatch.SessionTimeouts = session.Timeouts{Silence: time.Second, Unresponsive: time.Hour}
	})
	waiters := f.Hosts[0].QueueService("app")
	startTime := time.Now()
	client := f.SendRaw(routertest.GetRequest)
	(<-waiters).Deliver(forwarder.Decision{Leased: session.Leased{Revision: 1}})
	f.NewClient("http1").Fetch(http.MethodGet, "follows-the-lease", nil)
	defer f.Hosts[0].PauseLoop(t)()
	f.NewClient("http1").StartRequests("other", 1)
	f.WaitForCount(&f.Hosts[0].AcquireCount, 3)
	if time.Since(startTime) >= session.HoldAge {
		return false
	}
	client.ReadResponse().RequireRefusal(t, failure.HostLost)
	counts, err := f.Dispatchers.CountRequests(t.Context(), []string{"host-0"})
	require.NoError(t, err)
	require.EqualValues(t, 1, counts["host-0"]["app"])
	return true
}

func TestManyRequestsShareTheirRetriesAndAreServedAfterAnOutage(t *testing.T) {
	t.Parallel()
	const requestCount = 200
	f := routertest.Start(t, routertest.WriteOK)
	rejectOnAllHosts(f)
	results := f.NewClient("http1").StartRequests("app", requestCount)
	f.WaitForMetric("open_requests", requestCount)
	time.Sleep(2 * time.Second)
	require.Less(t, f.Hosts[0].AcquireCount.Load(), int64(4*requestCount))
	f.Hosts[1].Decide.Store(nil)
	for range requestCount {
		require.Equal(t, "ok", (<-results).Text)
	}
}

func TestLaggingHostIsNotFloodedAndLongPollsAreNotLimitedAfterwards(t *testing.T) {
	t.Parallel()
	const earlyCount, lateCount = 20, 200
	release := make(chan struct{})
	f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
		<-release
		routertest.WriteOK(w, r)
	}, func(f *routertest.Fixture) { f.Dispatch.SessionTimeouts.Silence = time.Minute })
	defer close(release)
	resume, client := f.Hosts[0].PauseLoop(t), f.NewClient("http1")
	client.StartRequests("app", earlyCount)
	f.WaitForMetric("open_requests", earlyCount)
	time.Sleep(100 * time.Millisecond)
	client.StartRequests("app", lateCount)
	f.WaitForMetric("open_requests", earlyCount+lateCount)
	require.Greater(t, f.ReadMetric("throttled_requests_total"), lateCount/4.0)
	resume()
	f.WaitForCount(&f.AppCalls, earlyCount+lateCount)
}

func TestOverloadRefusalKeepsAPinnedConnectionOpen(t *testing.T) {
	t.Parallel()
	const overloadFlagLifetime = 200 * time.Millisecond // as in package policy
	f := routertest.Start(t, routertest.WriteOK)
	client := f.SendRaw(routertest.GetRequest)
	require.Equal(t, http.StatusOK, client.ReadResponse().StatusCode)
	f.Hosts[0].SetDecision(rejectAsOverloaded)
	client.SendText(routertest.GetRequest).ReadResponse().RequireRefusal(t, failure.NoCapacity)
	f.Hosts[0].Decide.Store(nil)
	time.Sleep(overloadFlagLifetime)
	require.Equal(t, http.StatusOK, client.SendText(routertest.GetRequest).ReadResponse().StatusCode)
}

func TestRequestThatWaitsWhenItsHostPausesIsRefusedAndNeverDelivered(t *testing.T) {
	t.Parallel()
	handler := func(_ http.ResponseWriter, r *http.Request) { assert.NotEqual(t, "app.localhost", r.Host) }
	f := routertest.Start(t, handler, func(f *routertest.Fixture) {
		f.Dispatch.SessionTimeouts = session.Timeouts{Silence: time.Second, Unresponsive: time.Hour}
	})
	waiters := f.Hosts[0].QueueService("app")
	client := f.SendRaw(routertest.GetRequest)
	waiter := <-waiters
	waiter.Deliver(forwarder.Decision{Leased: session.Leased{Revision: 1, WaitTimeout: 4 * time.Second}})
	time.Sleep(2 * session.HoldAge)
	f.NewClient("http1").Fetch(http.MethodGet, "follows-the-hold", nil)
	resume := f.Hosts[0].PauseLoop(t)
	other := f.NewClient("http1").StartRequests("other", 1)
	client.ReadResponse().RequireRefusal(t, failure.WakeTimeout)
	waiter.Deliver(f.Hosts[0].GrantLease(1))
	resume()
	<-other
	f.WaitForCount(&f.Hosts[0].LeaseCount, 0)
}
