package dispatch_test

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
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/transport/session"
)

func useShortSilence(f *routertest.Fixture) {
	f.Dispatch.SessionTimeouts.Silence = 250 * time.Millisecond
}

func TestWakeAddsPlatformFields(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Seen-Id", r.Header.Get("Cirrus-Request-Id"))
		})
		waiters := f.Hosts[0].QueueService("app")
		results := f.NewClient(protocol).StartRequests("app", 1)
		decision := f.Hosts[0].GrantLease(7)
		decision.Leased.WakeDuration = 1500 * time.Microsecond
		(<-waiters).Deliver(decision)
		response := <-results
		require.NoError(t, response.Err)
		require.Subset(t, response.Header, http.Header{
			"Cirrus-Revision": {"r7"}, "Cirrus-Instance": {"host-0"}, "Cirrus-Wake": {"true"}, "Server-Timing": {"wake;dur=1.500"},
			"Cirrus-Request-Id": response.Header["Seen-Id"],
		})
	})
}

func TestRequestTravelsDuringTheRestoreAndCanStillBeRejected(t *testing.T) {
	f := routertest.Start(t, routertest.EchoBody)
	waiters := f.Hosts[0].QueueService("app")
	client := f.SendRaw(strings.Replace(routertest.GetRequest, "\r\n\r\n", "\r\nContent-Length: 4\r\n\r\nbody", 1))
	waiter := <-waiters
	waiter.Deliver(forwarder.Decision{Leased: session.Leased{Revision: 7}})
	waiter.Deliver(forwarder.Decision{Rejection: session.Rejection{Code: failure.RestoreFailed, Retry: session.RetryElsewhere}})
	response := client.ReadResponse()
	require.Equal(t, "body", response.Text)
	require.Equal(t, "host-1", response.Header.Get("Cirrus-Instance"))
	require.EqualValues(t, 1, f.AppCalls.Load())
}

func TestFloodFillsOnlyItsOwnPartOfTheBuffer(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) { f.Limits.PerService.Requests = 20 })
	waiters := f.Hosts[0].QueueService("flooded")
	client := f.NewClient("http1")
	results := client.StartRequests("flooded", 100)
	for range 80 {
		(<-results).RequireRefusal(t, failure.QueueFull)
	}
	require.Equal(t, "ok", client.Fetch(http.MethodGet, "other", nil).Text)
	for range 20 {
		(<-waiters).Deliver(f.Hosts[0].GrantLease(1))
		require.Equal(t, "ok", (<-results).Text)
	}
	require.EqualValues(t, 21, f.ReadMetric("buffer_peak_requests"))
}

func TestRejectedRequestFollowsHintsWithItsBody(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		for _, size := range []int{10, 1 << 20} {
			f := routertest.Start(t, routertest.EchoBody)
			client := f.NewClient(protocol)
			client.Fetch(http.MethodGet, "app", nil) // so that the body accompanies the next ACQUIRE
			f.Hosts[0].RejectAll(failure.NoCapacity, session.RetryElsewhere, "unknown-host", "host-2")
			body := strings.Repeat("b", size)
			response := client.Fetch(http.MethodPost, "app", strings.NewReader(body))
			require.Equal(t, "host-2", response.Header.Get("Cirrus-Instance"))
			require.Equal(t, body, response.Text)
			require.EqualValues(t, 2, f.AppCalls.Load())
		}
	})
}

func TestMostSpecificRejectionIsTheAnswer(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) { f.Dispatch.WaitTimeout = 2 * time.Second })
	for _, host := range f.Hosts {
		host.RejectAll(failure.Unavailable, session.RetryElsewhere, "host-0", "host-1")
	}
	f.SendRaw(routertest.GetRequest).ReadResponse().RequireRefusal(t, failure.Unavailable)
	f.Hosts[0].RejectAll(failure.NoCapacity, session.RetryElsewhere)
	f.SendRaw(routertest.GetRequest).ReadResponse().RequireRefusal(t, failure.NoCapacity)
	f.Hosts[0].RejectAll(failure.RestoreFailed, session.RetryHere)
	f.SendRaw(routertest.GetRequest).ReadResponse().RequireRefusal(t, failure.RestoreFailed)
}

func TestSilentHomeFailsOverToTheStandbyAndRecovers(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK, useShortSilence)
	resume := f.Hosts[0].PauseLoop(t)
	f.Hosts[2].RejectAll(failure.Unavailable, session.RetryElsewhere)
	client := f.SendRaw(routertest.GetRequest)
	require.Equal(t, "host-1", client.ReadResponse().Header.Get("Cirrus-Instance"))
	resume()
	requestCount := 2
	for client.SendText(routertest.GetRequest).ReadResponse().Header.Get("Cirrus-Instance") != "host-0" {
		requestCount++
	}
	require.EqualValues(t, requestCount, f.AppCalls.Load())
}

func TestSilentStandbyFailsOverToTheThirdReplica(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) {
		f.Dispatch.SessionTimeouts.Silence, f.Dispatch.SessionBudget = time.Second, 6
	})
	defer f.Hosts[0].PauseLoop(t)()
	defer f.Hosts[1].PauseLoop(t)()
	require.Equal(t, "host-2", f.SendRaw(routertest.GetRequest).ReadResponse().Header.Get("Cirrus-Instance"))
	require.EqualValues(t, 2, f.ReadMetric("session_silences_total"))
}

func TestRequestWaitsForASlowHomeWhenNoOtherHostAdmits(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK, useShortSilence)
	resume := f.Hosts[0].PauseLoop(t)
	f.Hosts[1].RejectAll(failure.Unavailable, session.RetryElsewhere)
	f.Hosts[2].CloseServer()
	client := f.SendRaw(routertest.GetRequest)
	require.Eventually(t, func() bool { return f.Hosts[1].AcquireCount.Load() >= 3 }, routertest.WaitTimeout, time.Millisecond)
	resume()
	require.Equal(t, "ok", client.ReadResponse().Text)
	require.EqualValues(t, 1, f.AppCalls.Load())
}

func TestCapRefusalAfterLeavingASlowHomeIsRetriedOnce(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK, useShortSilence)
	resume := f.Hosts[0].PauseLoop(t)
	f.Hosts[1].RejectAll(failure.ConcurrencyLimit, session.RetryNever)
	f.Hosts[2].CloseServer()
	f.SendRaw(routertest.GetRequest).ReadResponse().RequireRefusal(t, failure.ConcurrencyLimit)
	require.GreaterOrEqual(t, f.Hosts[1].AcquireCount.Load(), int64(2))
	resume()
}

func TestHostLossRetriesOnlyUnsentRequests(t *testing.T) {
	f := routertest.Start(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.Host == "sent.localhost" {
			<-r.Context().Done()
		}
	})
	waiters := f.Hosts[0].QueueService("unsent")
	unsent := f.NewClient("http1").StartRequests("unsent", 1)
	<-waiters
	sent := f.NewClient("http1").StartRequests("sent", 1)
	f.WaitForCount(&f.AppCalls, 1)
	f.Hosts[0].CloseServer()
	(<-sent).RequireRefusal(t, failure.HostLost)
	require.Equal(t, "host-1", (<-unsent).Header.Get("Cirrus-Instance"))
	require.EqualValues(t, 2, f.AppCalls.Load())
}

func TestFencedHostKeepsItsStreamsAndGetsNoNewRequest(t *testing.T) {
	f := routertest.Start(t, routertest.EchoFullDuplex)
	response, upload, exchangeMessage := f.NewClient("http1").OpenEcho()
	fenced := proto.CloneOf(f.Hosts[0].Record)
	fenced.State = clusterv1.NodeState_NODE_STATE_FENCED
	f.Table.Apply(&clusterclient.Update{Nodes: []*clusterv1.NodeRecord{fenced}})
	require.Equal(t, "host-1", f.SendRaw(routertest.GetRequest).ReadResponse().Header.Get("Cirrus-Instance"))
	exchangeMessage("still open")
	counts, err := f.Dispatchers.CountRequests(t.Context(), []string{"host-0", "unknown"})
	require.NoError(t, err)
	require.Equal(t, map[string]map[string]uint32{"host-0": {"app": 1}, "unknown": {}}, counts)
	upload.Close()
	require.NoError(t, routertest.ReadResult(response, nil).Err)
}

func TestAbortedRequestCountsUntilItsHostConfirms(t *testing.T) {
	f := routertest.Start(t, routertest.EchoFullDuplex)
	countRequests := func() uint32 {
		counts, _ := f.Dispatchers.CountRequests(t.Context(), []string{"host-0"})
		return counts["host-0"]["app"]
	}
	open := f.SendRaw(routertest.PostPrefix + "Content-Length: 1\r\n\r\n")
	f.WaitForMetric("responses_total", 1)
	resume := f.Hosts[0].PauseLoop(t)
	f.NewClient("http1").StartRequests("other", 1)
	f.WaitForCount(&f.Hosts[0].AcquireCount, 2)
	open.Close()
	f.WaitForMetric("open_requests", 1)
	require.EqualValues(t, 1, countRequests())
	resume()
	require.Eventually(t, func() bool { return countRequests() == 0 }, routertest.WaitTimeout, time.Millisecond)
	require.Zero(t, f.LostCount.Load())
}

func TestConnectionStaysOnItsRevisionAndThenCloses(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		f := routertest.Start(t, routertest.WriteOK)
		client := f.NewClient(protocol)
		client.Fetch(http.MethodGet, "first", nil)
		client.Fetch(http.MethodGet, "second", nil)
		f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
			decision := host.GrantLease(cmp.Or(request.Revision, 3))
			decision.Leased.IsSuperseded = decision.Leased.Revision != 3
			return decision
		})
		for _, step := range [][2]string{{"r2--second", "r2"}, {"third", "r3"}, {"second", "r1"}} {
			require.Equal(t, step[1], client.Fetch(http.MethodGet, step[0], nil).Header.Get("Cirrus-Revision"))
		}
		f.WaitForMetric("connections", 0)
		require.Equal(t, "r3", client.Fetch(http.MethodGet, "second", nil).Header.Get("Cirrus-Revision"))
	})
}

func TestSiblingStreamsShareTheFirstLease(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	client := f.NewClient("h2")
	client.Fetch(http.MethodGet, "opens-the-connection", nil)
	var unpinnedCount atomic.Uint64
	f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, waiter forwarder.Waiter) forwarder.Decision {
		if request.Revision != 0 {
			return host.GrantLease(request.Revision)
		}
		time.AfterFunc(50*time.Millisecond, func() { waiter.Deliver(host.GrantLease(naming.Revision(unpinnedCount.Add(1)))) })
		return forwarder.Decision{}
	})
	results := client.StartRequests("app", 50)
	for range 50 {
		require.Equal(t, "r1", (<-results).Header.Get("Cirrus-Revision"))
	}
	f.Hosts[0].RejectAll(failure.RestoreFailed, session.RetryNever)
	results = client.StartRequests("broken", 50)
	for range 50 {
		(<-results).RequireRefusal(t, failure.RestoreFailed)
	}
}

func TestSiblingStreamsWaitInTheBuffer(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) { f.Limits.PerService.Requests = 20 })
	waiters := f.Hosts[0].QueueService("app")
	client := f.NewClient("h2")
	client.Fetch(http.MethodGet, "opens-the-connection", nil)
	first := client.StartRequests("app", 1)
	waiter := <-waiters
	siblings := client.StartRequests("app", 49)
	for range 30 {
		(<-siblings).RequireRefusal(t, failure.QueueFull)
	}
	f.Hosts[0].Decide.Store(nil)
	waiter.Deliver(f.Hosts[0].GrantLease(1))
	require.Equal(t, "ok", (<-first).Text)
	for range 19 {
		require.Equal(t, "ok", (<-siblings).Text)
	}
}

func TestConnectionPinnedToADeletedRevisionIsPinnedAgain(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	client := f.SendRaw(routertest.GetRequest)
	client.ReadResponse()
	var unpinnedCount atomic.Int64
	f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
		switch request.Revision {
		case 0:
			unpinnedCount.Add(1)
		case 1:
			return forwarder.Decision{Rejection: session.Rejection{Code: failure.Unavailable, Retry: session.RetryUnpinned}}
		}
		return host.GrantLease(12)
	})
	for range 2 {
		require.Equal(t, "r12", client.SendText(routertest.GetRequest).ReadResponse().Header.Get("Cirrus-Revision"))
	}
	require.EqualValues(t, 1, unpinnedCount.Load())
	require.EqualValues(t, 3, f.AppCalls.Load())
}

func TestSessionTimeoutReportsSentRequestsAsLost(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, func(_ http.ResponseWriter, r *http.Request) { <-r.Context().Done() }, func(f *routertest.Fixture) {
		f.Dispatch.SessionTimeouts = session.Timeouts{Silence: time.Minute, Unreachable: 2 * time.Second, Unresponsive: 3 * time.Second}
	})
	sent := f.SendRaw(routertest.GetRequest)
	f.WaitForCount(&f.AppCalls, 1)
	f.Hosts[0].PauseLoop(t)
	f.SendRaw(routertest.GetRequest)
	sent.ReadResponse().RequireRefusal(t, failure.HostLost)
	require.Positive(t, f.LostCount.Load())
}
