package ingress_test

import (
	"io"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/transport/session"
)

func newRejection(retry session.Retry) forwarder.Decision {
	return forwarder.Decision{Rejection: session.Rejection{Code: failure.Unavailable, Retry: retry}}
}

func assignDomain(f *routertest.Fixture, service string) {
	record := &clusterv1.DomainRecord{Name: "shop.test", ServiceKey: service, Deleted: service == ""}
	f.Table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{record}})
}

// startSplit makes host give each unpinned request another revision, from r101 on.
// It sends the waiter of each request for which shouldWait is true to the result.
func startSplit(host *routertest.ScriptedHost, shouldWait func(forwarder.Request) bool) <-chan forwarder.Waiter {
	waiters := make(chan forwarder.Waiter, 100)
	var choiceCount atomic.Int64
	host.SetDecision(func(_ *routertest.ScriptedHost, request forwarder.Request, waiter forwarder.Waiter) forwarder.Decision {
		switch {
		case shouldWait(request):
			waiters <- waiter
			return queuedDecision
		case request.Revision != 0:
			return host.GrantLease(request.Revision)
		}
		return host.GrantLease(naming.Revision(100 + choiceCount.Add(1)))
	})
	return waiters
}

func (c frameClient) sendGet(streamID uint32, authority string) {
	c.sendFields(streamID, true, ":method", "GET", ":scheme", "http", ":authority", authority, ":path", "/")
}

// readResults returns the Cirrus-Revision or Cirrus-Error field of the next count responses, by stream ID.
func (c frameClient) readResults(count int) map[uint32]string {
	results := map[uint32]string{}
	for len(results) < count {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if head, isHead := frame.(*http2.MetaHeadersFrame); isHead {
			for _, field := range head.Fields {
				if field.Name == "cirrus-revision" || field.Name == "cirrus-error" {
					results[head.StreamID] = field.Value
				}
			}
		}
	}
	return results
}

func TestStreamsWithAMissingRevisionChooseOneRevision(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	client := newFrameClient(t, f)
	client.sendGet(1, "app.localhost")
	require.Equal(t, map[uint32]string{1: "r1"}, client.readResults(1))
	waiters := startSplit(f.Hosts[0], func(request forwarder.Request) bool { return request.Revision == 1 })
	var pinned []forwarder.Waiter
	for _, streamID := range []uint32{3, 5, 7, 9} {
		client.sendGet(streamID, "app.localhost")
		pinned = append(pinned, <-waiters)
	}
	for _, waiter := range pinned[:3] {
		waiter.Deliver(newRejection(session.RetryUnpinned))
	}
	require.Equal(t, map[uint32]string{3: "r101", 5: "r101", 7: "r101"}, client.readResults(3))
	pinned[3].Deliver(newRejection(session.RetryUnpinned))
	require.Equal(t, map[uint32]string{9: "r101"}, client.readResults(1), "a late rejection must keep the new pin")
}

func TestStreamsThatFollowTheirDomainChooseOneRevision(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	assignDomain(f, "previous")
	client := newFrameClient(t, f)
	client.sendGet(1, "shop.test")
	client.readResults(1)
	waiters := startSplit(f.Hosts[0], func(request forwarder.Request) bool { return request.Service == "previous" })
	client.sendGet(3, "shop.test")
	client.sendGet(5, "shop.test")
	first, second := <-waiters, <-waiters
	assignDomain(f, "current")
	first.Deliver(newRejection(session.RetryElsewhere))
	second.Deliver(newRejection(session.RetryElsewhere))
	require.Equal(t, map[uint32]string{3: "r101", 5: "r101"}, client.readResults(2))
}

func TestHTTP1RequestThatFollowsItsDomainKeepsThePinOfTheNewService(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	assignDomain(f, "previous")
	waiters := startSplit(f.Hosts[0], func(request forwarder.Request) bool { return request.Service == "previous" })
	client := f.SendRaw(routertest.GetRequest)
	require.Equal(t, "r101", client.ReadResponse().Header.Get("Cirrus-Revision"))
	client.SendText("GET / HTTP/1.1\r\nHost: shop.test\r\n\r\n")
	waiter := <-waiters
	assignDomain(f, "app")
	waiter.Deliver(newRejection(session.RetryElsewhere))
	require.Equal(t, "r101", client.ReadResponse().Header.Get("Cirrus-Revision"))
}

func TestRemovedDomainRefusesNoStreamForAnotherName(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	assignDomain(f, "app")
	waiters := startSplit(f.Hosts[0], func(request forwarder.Request) bool { return request.Domain != "" })
	client := newFrameClient(t, f)
	client.sendGet(1, "shop.test")
	client.sendGet(3, "app.localhost")
	waiter := <-waiters
	f.WaitForMetric("buffer_requests", 2)
	assignDomain(f, "")
	waiter.Deliver(newRejection(session.RetryElsewhere))
	require.Equal(t, map[uint32]string{1: failure.ServiceNotFound.Describe().Name, 3: "r101"}, client.readResults(2))
}

func TestOnlyConnectionsOfExpiringRevisionsClose(t *testing.T) {
	finishResponse := make(chan struct{})
	f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/stream" {
			_ = http.NewResponseController(w).Flush()
			<-finishResponse
		}
		routertest.WriteOK(w, r)
	})
	startSplit(f.Hosts[0], func(forwarder.Request) bool { return false })
	openConnection := func() *routertest.RawClient {
		client := f.SendRaw(routertest.GetRequest)
		client.ReadResponse()
		return client
	}
	idle, withTraffic, streaming := openConnection(), openConnection(), openConnection()
	stream, err := http.ReadResponse(streaming.SendText("GET /stream HTTP/1.1\r\nHost: app.localhost\r\n\r\n").Reader, nil)
	require.NoError(t, err)
	defer stream.Body.Close()
	multiplexed := newFrameClient(t, f)
	multiplexed.sendGet(1, "app.localhost")
	require.Equal(t, map[uint32]string{1: "r104"}, multiplexed.readResults(1))
	recent := openConnection()

	f.Ingress.ReleasePins(dispatch.ExpiringRevisions{"app": {MinRecentRevision: 105, RevisionsWithTraffic: []uint64{102}}})
	idle.RequireEOF()
	for multiplexed.readEvent() != "GOAWAY NO_ERROR" {
		continue
	}
	close(finishResponse)
	body, err := io.ReadAll(stream.Body)
	require.NoError(t, err)
	require.Equal(t, "ok", string(body))
	streaming.RequireEOF()
	require.Equal(t, "r102", withTraffic.SendText(routertest.GetRequest).ReadResponse().Header.Get("Cirrus-Revision"))
	require.Equal(t, "r105", recent.SendText(routertest.GetRequest).ReadResponse().Header.Get("Cirrus-Revision"))
}

func TestIdleConnectionOfAnExpiringRevisionClosesDespiteAGoAwayDefect(t *testing.T) {
	for _, userAgent := range []string{"undici", "python-httpx/0.23.3"} {
		f := routertest.Start(t, routertest.WriteOK)
		startSplit(f.Hosts[0], func(forwarder.Request) bool { return false })
		client := newFrameClient(t, f)
		client.sendHead(1, true, "user-agent", userAgent)
		require.Equal(t, "HEADERS 200", client.readEvent())
		for isEnded := false; !isEnded; {
			isEnded = readFrameOfType[*http2.DataFrame](client).StreamEnded()
		}
		f.Ingress.ReleasePins(dispatch.ExpiringRevisions{"app": {MinRecentRevision: 200}})
		var err error
		for err == nil {
			_, err = client.ReadFrame()
		}
		require.ErrorIs(t, err, io.EOF)
	}
}
