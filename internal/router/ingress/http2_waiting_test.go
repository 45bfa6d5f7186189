package ingress_test

import (
	"net/http"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/transport/session"
)

var queuedDecision = forwarder.Decision{Leased: session.Leased{IsQueued: true, WaitTimeout: time.Hour}}

func TestHTTP2SiblingsInheritTheWaitTimeoutOfTheFirstStream(t *testing.T) {
	t.Parallel()
	const waitTimeout = 3 * time.Second
	f := routertest.Start(t, func(http.ResponseWriter, *http.Request) {}, func(f *routertest.Fixture) { f.Dispatch.WaitTimeout = waitTimeout })
	waiters, client := f.Hosts[0].QueueService("app"), newFrameClient(t, f)
	client.sendHead(1, true)
	client.sendHead(3, true)
	first := <-waiters
	first.Deliver(queuedDecision)
	f.WaitForMetric("buffer_requests", 2)
	time.Sleep(waitTimeout)
	f.Hosts[0].Decide.Store(nil)
	first.Deliver(f.Hosts[0].GrantLease(1))
	require.Equal(t, "HEADERS 200", client.readEvent())
	require.Equal(t, "HEADERS 200", client.readEvent())
}

func TestEachHTTP2SiblingGetsItsOwnQueueTimeout(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, routertest.WriteOK)
	waiters, client := f.Hosts[0].QueueService("app"), newFrameClient(t, f)
	for index := range uint32(3) {
		client.sendHead(1+2*index, true)
	}
	f.WaitForMetric("buffer_requests", 3)
	for index := range int64(2) {
		waiter := <-waiters
		waiter.Deliver(queuedDecision)
		waiter.Deliver(forwarder.Decision{Rejection: session.Rejection{Code: failure.ConcurrencyLimit}})
		require.Equal(t, "HEADERS 429", client.readEvent())
		require.Contains(t, client.readEvent(), "DATA concurrency_limit")
		require.Equal(t, "DATA ", client.readEvent())
		f.WaitForCount(&f.Hosts[0].AcquireCount, index+2)
	}
	(<-waiters).Deliver(f.Hosts[0].GrantLease(1))
	require.Equal(t, "HEADERS 200", client.readEvent())
}

func TestStreamsOfAPoolingProxyDoNotWaitForEachOther(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) {
		f.Options.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	})
	f.Hosts[0].QueueService("app")
	client := newFrameClient(t, f)
	client.sendHead(1, true)
	client.sendHead(3, true)
	f.WaitForCount(&f.Hosts[0].AcquireCount, 2)
}

func TestBufferCountsTheBodiesOfWaitingHTTP2Streams(t *testing.T) {
	t.Parallel()
	const streamCount, bodySize = 20, 60_000
	f := routertest.Start(t, routertest.WriteOK)
	f.Hosts[0].QueueService("app")
	client := newFrameClient(t, f)
	for index := range uint32(streamCount) {
		client.sendHead(1+2*index, false)
		client.sendData(1+2*index, false, bodySize)
	}
	f.WaitForMetric("buffer_requests", streamCount)
	require.Greater(t, f.ReadMetric("buffer_bytes"), float64(streamCount*bodySize))
}

func TestCompleteRequestsOfUnknownLengthReserveOnlyTheirSize(t *testing.T) {
	t.Parallel()
	const streamCount = 20
	f := routertest.Start(t, routertest.WriteOK)
	f.Hosts[0].QueueService("app")
	client := newFrameClient(t, f)
	for index := range uint32(streamCount) {
		client.sendHead(1+2*index, false)
		client.sendData(1+2*index, true, 5)
	}
	f.WaitForMetric("buffer_requests", streamCount)
	require.Eventually(t, func() bool { return f.ReadMetric("buffer_bytes") < streamCount<<10 }, routertest.WaitTimeout, time.Millisecond)
	require.EqualValues(t, streamCount, f.ReadMetric("buffer_requests"))
}
