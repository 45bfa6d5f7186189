package ingress_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/routertest"
)

func TestLateHTTP2HeadCutsNoOpenStream(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, routertest.EchoBody, func(f *routertest.Fixture) { f.Options.HeaderTimeout = shortHeaderTimeout })
	client, block := newFrameClient(t, f), encodeFieldBlock(t, "POST")
	client.sendHead(1, false)
	require.NoError(t, client.WriteHeaders(http2.HeadersFrameParam{StreamID: 3, BlockFragment: block[:2]}))
	time.Sleep(shortHeaderTimeout * 5 / 4)
	require.NoError(t, client.WriteContinuation(3, true, block[2:]))
	client.sendData(1, true, 1)
	require.Equal(t, "HEADERS 200", client.readEvent())
}

func TestSlowGRPCReaderOutlastsTheIdleTimeoutAndTheGoAway(t *testing.T) {
	t.Parallel()
	const idleTimeout = 2 * time.Second
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) { f.Options.IdleTimeout = idleTimeout })
	client := newFrameClient(t, f)
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	client.sendHead(1, true, "content-type", "application/grpc")
	require.Equal(t, "HEADERS 200", client.readEvent())
	time.Sleep(idleTimeout * 5 / 4)
	require.NoError(t, client.WriteWindowUpdate(1, 2))
	for _, expected := range []string{"DATA ok", "DATA ", "GOAWAY NO_ERROR", "PING", "GOAWAY NO_ERROR"} {
		require.Equal(t, expected, client.readEvent())
	}
	client.requireNoEvent()
	f.Ingress.Drain()
	requireClosedByRouter(t, client.Framer)
}

func TestJavaClientGetsNoGoAwayWhileAStreamIsOpen(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, routertest.EchoBody)
	pinnedRevisions := make(chan naming.Revision, 3)
	f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
		pinnedRevisions <- request.Revision
		decision := host.GrantLease(1)
		decision.Leased.IsSuperseded = request.Revision != 0
		return decision
	})
	client := newFrameClient(t, f)
	client.sendHead(1, false, "user-agent", "Java-http-client/17.0.15")
	require.Zero(t, <-pinnedRevisions)
	for index, expected := range []naming.Revision{1, 0} {
		client.sendHead(3+2*uint32(index), true)
		require.Equal(t, "HEADERS 200", client.readEvent())
		require.Equal(t, expected, <-pinnedRevisions)
	}
	f.Ingress.Drain()
	client.requireNoEvent()
	client.sendData(1, true, 0)
	require.Equal(t, "HEADERS 200", client.readEvent())
	require.Equal(t, "GOAWAY NO_ERROR", client.readEvent())
}
