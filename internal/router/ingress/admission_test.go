package ingress

import (
	"cmp"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/transport/session"
)

func useShortSilence(f *fixture) { f.dispatch.SessionTimeouts.Silence = 250 * time.Millisecond }

func TestWakeAddsPlatformFields(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		f := startFixture(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Seen-Id", r.Header.Get("Cirrus-Request-Id"))
		})
		waiters := f.hosts[0].queueService("app")
		results := f.newClient(protocol).startRequests("app", 1)
		decision := f.hosts[0].grantLease(7)
		decision.Leased.WakeDuration = 1500 * time.Microsecond
		(<-waiters).Deliver(decision)
		response := <-results
		require.NoError(t, response.err)
		require.Subset(t, response.Header, http.Header{
			"Cirrus-Revision": {"r7"}, "Cirrus-Instance": {"host-0"}, "Cirrus-Wake": {"true"}, "Server-Timing": {"wake;dur=1.500"},
			"Cirrus-Request-Id": response.Header["Seen-Id"],
		})
	})
}

func TestRequestTravelsDuringTheRestoreAndCanStillBeRejected(t *testing.T) {
	f := startFixture(t, echoBody)
	waiters := f.hosts[0].queueService("app")
	client := f.sendRaw(strings.Replace(getRequest, "\r\n\r\n", "\r\nContent-Length: 4\r\n\r\nbody", 1))
	waiter := <-waiters
	waiter.Deliver(forwarder.Decision{Leased: session.Leased{Revision: 7}})
	waiter.Deliver(forwarder.Decision{Rejection: session.Rejection{Code: failure.RestoreFailed, Retry: session.RetryElsewhere}})
	response := client.readResponse()
	require.Equal(t, "body", response.body)
	require.Equal(t, "host-1", response.Header.Get("Cirrus-Instance"))
	require.EqualValues(t, 1, f.appCalls.Load())
}

func TestFloodFillsOnlyItsOwnPartOfTheBuffer(t *testing.T) {
	f := startFixture(t, writeOK, func(f *fixture) { f.limits.PerService.Requests = 20 })
	waiters := f.hosts[0].queueService("flooded")
	client := f.newClient("http1")
	results := client.startRequests("flooded", 100)
	for range 80 {
		(<-results).requireRefusal(t, failure.QueueFull)
	}
	require.Equal(t, "ok", client.fetch(http.MethodGet, "other", nil).body)
	for range 20 {
		(<-waiters).Deliver(f.hosts[0].grantLease(1))
		require.Equal(t, "ok", (<-results).body)
	}
	require.EqualValues(t, 21, f.readMetric("buffer_peak_requests"))
}

func TestRejectedRequestFollowsHintsWithItsBody(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		for _, size := range []int{10, 1 << 20} {
			f := startFixture(t, echoBody)
			client := f.newClient(protocol)
			client.fetch(http.MethodGet, "app", nil) // so that the body accompanies the next ACQUIRE
			f.hosts[0].rejectAll(failure.NoCapacity, session.RetryElsewhere, "unknown-host", "host-2")
			body := strings.Repeat("b", size)
			response := client.fetch(http.MethodPost, "app", strings.NewReader(body))
			require.Equal(t, "host-2", response.Header.Get("Cirrus-Instance"))
			require.Equal(t, body, response.body)
			require.EqualValues(t, 2, f.appCalls.Load())
		}
	})
}

func TestMostSpecificRejectionIsTheAnswer(t *testing.T) {
	f := startFixture(t, writeOK, func(f *fixture) { f.dispatch.WaitTimeout = 200 * time.Millisecond })
	for _, host := range f.hosts {
		host.rejectAll(failure.Unavailable, session.RetryElsewhere, "host-0", "host-1")
	}
	f.sendRaw(getRequest).readResponse().requireRefusal(t, failure.Unavailable)
	f.hosts[0].rejectAll(failure.NoCapacity, session.RetryElsewhere)
	f.sendRaw(getRequest).readResponse().requireRefusal(t, failure.NoCapacity)
	f.hosts[0].rejectAll(failure.RestoreFailed, session.RetryHere)
	f.sendRaw(getRequest).readResponse().requireRefusal(t, failure.RestoreFailed)
}

func TestSilentHomeFailsOverToTheStandbyAndRecovers(t *testing.T) {
	f := startFixture(t, writeOK, useShortSilence)
	resume := f.hosts[0].pauseLoop(t)
	f.hosts[2].rejectAll(failure.Unavailable, session.RetryElsewhere)
	client := f.sendRaw(getRequest)
	require.Equal(t, "host-1", client.readResponse().Header.Get("Cirrus-Instance"))
	resume()
	requestCount := 2
	for client.sendText(getRequest).readResponse().Header.Get("Cirrus-Instance") != "host-0" {
		requestCount++
	}
	require.EqualValues(t, requestCount, f.appCalls.Load())
}

func TestSilentStandbyFailsOverToTheThirdReplica(t *testing.T) {
	f := startFixture(t, writeOK, func(f *fixture) { f.dispatch.SessionTimeouts.Silence, f.dispatch.SessionBudget = time.Second, 6 })
	defer f.hosts[0].pauseLoop(t)()
	defer f.hosts[1].pauseLoop(t)()
	require.Equal(t, "host-2", f.sendRaw(getRequest).readResponse().Header.Get("Cirrus-Instance"))
	require.EqualValues(t, 2, f.readMetric("session_silences_total"))
}

func TestRequestWaitsForASlowHomeWhenNoOtherHostAdmits(t *testing.T) {
	f := startFixture(t, writeOK, useShortSilence)
	resume := f.hosts[0].pauseLoop(t)
	f.hosts[1].rejectAll(failure.Unavailable, session.RetryElsewhere)
	f.hosts[2].closeServer()
	client := f.sendRaw(getRequest)
	require.Eventually(t, func() bool { return f.hosts[1].acquireCount.Load() >= 3 }, waitTimeout, time.Millisecond)
	resume()
	require.Equal(t, "ok", client.readResponse().body)
	require.EqualValues(t, 1, f.appCalls.Load())
}

func TestCapRefusalAfterLeavingASlowHomeIsRetriedOnce(t *testing.T) {
	f := startFixture(t, writeOK, useShortSilence)
	resume := f.hosts[0].pauseLoop(t)
	f.hosts[1].rejectAll(failure.ConcurrencyLimit, session.RetryNever)
	f.hosts[2].closeServer()
	f.sendRaw(getRequest).readResponse().requireRefusal(t, failure.ConcurrencyLimit)
	require.GreaterOrEqual(t, f.hosts[1].acquireCount.Load(), int64(2))
	resume()
}

func TestHostLossRetriesOnlyUnsentRequests(t *testing.T) {
	f := startFixture(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.Host == "sent.localhost" {
			<-r.Context().Done()
		}
	})
	waiters := f.hosts[0].queueService("unsent")
	unsent := f.newClient("http1").startRequests("unsent", 1)
	<-waiters
	sent := f.newClient("http1").startRequests("sent", 1)
	f.waitForCount(&f.appCalls, 1)
	f.hosts[0].closeServer()
	(<-sent).requireRefusal(t, failure.HostLost)
	require.Equal(t, "host-1", (<-unsent).Header.Get("Cirrus-Instance"))
	require.EqualValues(t, 2, f.appCalls.Load())
}

func TestFencedHostKeepsItsStreamsAndGetsNoNewRequest(t *testing.T) {
	f := startFixture(t, echoFullDuplex)
	response, upload, exchangeMessage := f.newClient("http1").openEcho()
	fenced := proto.CloneOf(f.hosts[0].record)
	fenced.State = clusterv1.NodeState_NODE_STATE_FENCED
	f.table.Apply(&clusterclient.Update{Nodes: []*clusterv1.NodeRecord{fenced}})
	require.Equal(t, "host-1", f.sendRaw(getRequest).readResponse().Header.Get("Cirrus-Instance"))
	exchangeMessage("still open")
	counts, err := f.ingress.config.Dispatchers.CountRequests(t.Context(), []string{"host-0", "unknown"})
	require.NoError(t, err)
	require.Equal(t, map[string]map[string]uint32{"host-0": {"app": 1}, "unknown": {}}, counts)
	upload.Close()
	require.NoError(t, readResult(response, nil).err)
}

func TestAbortedRequestCountsUntilItsHostConfirms(t *testing.T) {
	f := startFixture(t, echoFullDuplex)
	countRequests := func() uint32 {
		counts, _ := f.ingress.config.Dispatchers.CountRequests(t.Context(), []string{"host-0"})
		return counts["host-0"]["app"]
	}
	open := f.sendRaw(postPrefix + "Content-Length: 1\r\n\r\n")
	f.waitForMetric("responses_total", 1)
	resume := f.hosts[0].pauseLoop(t)
	f.newClient("http1").startRequests("other", 1)
	f.waitForCount(&f.hosts[0].acquireCount, 2)
	open.Close()
	f.waitForMetric("open_requests", 1)
	require.EqualValues(t, 1, countRequests())
	resume()
	require.Eventually(t, func() bool { return countRequests() == 0 }, waitTimeout, time.Millisecond)
	require.Zero(t, f.lostCount.Load())
}

func TestConnectionStaysOnItsRevisionAndThenCloses(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		f := startFixture(t, writeOK)
		client := f.newClient(protocol)
		client.fetch(http.MethodGet, "first", nil)
		client.fetch(http.MethodGet, "second", nil)
		f.hosts[0].setDecision(func(host *scriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
			decision := host.grantLease(cmp.Or(request.Revision, 3))
			decision.Leased.IsSuperseded = decision.Leased.Revision != 3
			return decision
		})
		for _, step := range [][2]string{{"r2--second", "r2"}, {"third", "r3"}, {"second", "r1"}} {
			require.Equal(t, step[1], client.fetch(http.MethodGet, step[0], nil).Header.Get("Cirrus-Revision"))
		}
		f.waitForMetric("connections", 0)
		require.Equal(t, "r3", client.fetch(http.MethodGet, "second", nil).Header.Get("Cirrus-Revision"))
	})
}

func TestSiblingStreamsShareTheFirstLease(t *testing.T) {
	f := startFixture(t, writeOK)
	client := f.newClient("h2")
	client.fetch(http.MethodGet, "opens-the-connection", nil)
	var unpinnedCount atomic.Uint64
	f.hosts[0].setDecision(func(host *scriptedHost, request forwarder.Request, waiter forwarder.Waiter) forwarder.Decision {
		if request.Revision != 0 {
			return host.grantLease(request.Revision)
		}
		time.AfterFunc(50*time.Millisecond, func() { waiter.Deliver(host.grantLease(naming.Revision(unpinnedCount.Add(1)))) })
		return forwarder.Decision{}
	})
	results := client.startRequests("app", 50)
	for range 50 {
		require.Equal(t, "r1", (<-results).Header.Get("Cirrus-Revision"))
	}
	f.hosts[0].rejectAll(failure.RestoreFailed, session.RetryNever)
	results = client.startRequests("broken", 50)
	for range 50 {
		(<-results).requireRefusal(t, failure.RestoreFailed)
	}
}

func TestSiblingStreamsWaitInTheBuffer(t *testing.T) {
	f := startFixture(t, writeOK, func(f *fixture) { f.limits.PerService.Requests = 20 })
	waiters := f.hosts[0].queueService("app")
	client := f.newClient("h2")
	client.fetch(http.MethodGet, "opens-the-connection", nil)
	first := client.startRequests("app", 1)
	waiter := <-waiters
	siblings := client.startRequests("app", 49)
	for range 30 {
		(<-siblings).requireRefusal(t, failure.QueueFull)
	}
	f.hosts[0].decide.Store(nil)
	waiter.Deliver(f.hosts[0].grantLease(1))
	require.Equal(t, "ok", (<-first).body)
	for range 19 {
		require.Equal(t, "ok", (<-siblings).body)
	}
}

func TestConnectionPinnedToADeletedRevisionIsPinnedAgain(t *testing.T) {
	f := startFixture(t, writeOK)
	client := f.sendRaw(getRequest)
	client.readResponse()
	var unpinnedCount atomic.Int64
	f.hosts[0].setDecision(func(host *scriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
		switch request.Revision {
		case 0:
			unpinnedCount.Add(1)
		case 1:
			return forwarder.Decision{Rejection: session.Rejection{Code: failure.Unavailable, Retry: session.RetryUnpinned}}
		}
		return host.grantLease(12)
	})
	for range 2 {
		require.Equal(t, "r12", client.sendText(getRequest).readResponse().Header.Get("Cirrus-Revision"))
	}
	require.EqualValues(t, 1, unpinnedCount.Load())
	require.EqualValues(t, 3, f.appCalls.Load())
}

func TestSessionTimeoutReportsSentRequestsAsLost(t *testing.T) {
	t.Parallel()
	f := startFixture(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, func(f *fixture) {
		f.dispatch.SessionTimeouts = session.Timeouts{Silence: time.Minute, Unreachable: 2 * time.Second, Unresponsive: 3 * time.Second}
	})
	sent := f.sendRaw(getRequest)
	f.waitForCount(&f.appCalls, 1)
	f.hosts[0].pauseLoop(t)
	f.sendRaw(getRequest)
	sent.readResponse().requireRefusal(t, failure.HostLost)
	require.Positive(t, f.lostCount.Load())
}
