package ingress

import (
	"net/http"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func (f *fixture) rejectOnAllHosts() {
	for _, host := range f.hosts {
		host.rejectAll(failure.Unavailable, session.RetryElsewhere)
	}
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

func TestBusyServiceWithoutAHostIsRefusedBeforeTheFailoverTimeout(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writeOK)
	f.rejectOnAllHosts()
	client, startTime := f.newClient("http1"), time.Now()
	first := client.startRequests("app", 1)
	for len(first) == 0 {
		client.startRequests("app", 5)
		time.Sleep(25 * time.Millisecond)
		require.Less(t, time.Since(startTime), f.dispatch.FailoverTimeout/2)
	}
	(<-first).requireRefusal(t, failure.Unavailable)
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

func TestLastingOverloadOfOneServiceShortensTheWaitOfAnother(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writeOK, func(f *fixture) { f.dispatch.FailoverTimeout = time.Hour })
	f.hosts[0].rejectAll(failure.NoCapacity, session.RetryLater)
	client := f.newClient("http1")
	single := client.startRequests("other", 1)
	for len(single) == 0 {
		client.startRequests("app", 5)
		time.Sleep(25 * time.Millisecond)
	}
	(<-single).requireRefusal(t, failure.NoCapacity)
}

func TestThrottleRefusalKeepsAPinnedConnectionOpen(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writeOK, func(f *fixture) { f.dispatch.FailoverTimeout = 200 * time.Millisecond })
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
