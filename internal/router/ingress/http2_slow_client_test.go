package ingress_test

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/test/harness/knownbug"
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

func TestSlowGRPCReaderOutlastsTheIdleTimeout(t *testing.T) {
	t.Parallel()
	const idleTimeout = 2 * time.Second
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) { f.Options.IdleTimeout = idleTimeout })
	client := newFrameClient(t, f)
	require.NoError(t, client.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize}))
	client.sendHead(1, true, "user-agent", "grpc-node-js/1.14.0")
	require.Equal(t, "HEADERS 200", client.readEvent())
	time.Sleep(idleTimeout * 5 / 4)
	require.NoError(t, client.WriteWindowUpdate(1, 2))
	require.Equal(t, "DATA ok", client.readEvent())
	require.Equal(t, "DATA ", client.readEvent())
	time.Sleep(idleTimeout * 5 / 4)
	client.requireNoEvent()

	f.Ingress.Drain()
	var err error
	if frame, _ := client.ReadFrame(); frame != nil && frame.Header().Type == http2.FrameGoAway {
		err = errors.New("the router sent GOAWAY although the client may not have consumed its response")
	}
	knownbug.Expect(t, "a router's drain makes grpc-js drop unread messages", err)
}

// requireRepinWithoutGoAway leaves stream 1 open.
func requireRepinWithoutGoAway(t *testing.T, userAgent string) (*routertest.Fixture, frameClient) {
	f := routertest.Start(t, routertest.EchoBody)
	pinnedRevisions := make(chan naming.Revision, 3)
	f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
		pinnedRevisions <- request.Revision
		decision := host.GrantLease(1)
		decision.Leased.IsSuperseded = request.Revision != 0
		return decision
	})
	client := newFrameClient(t, f)
	client.sendHead(1, false, "user-agent", userAgent)
	require.Zero(t, <-pinnedRevisions)
	for index, expected := range []naming.Revision{1, 0} {
		client.sendHead(3+2*uint32(index), true)
		require.Equal(t, "HEADERS 200", client.readEvent())
		require.Equal(t, expected, <-pinnedRevisions)
	}
	return f, client
}

func TestGRPCJSChangesItsRevisionWithoutAGoAway(t *testing.T) {
	t.Parallel()
	_, client := requireRepinWithoutGoAway(t, "grpc-node-js/1.14.0")
	client.requireNoEvent()
}

func TestJavaClientGetsNoGoAwayWhileAStreamIsOpen(t *testing.T) {
	t.Parallel()
	f, client := requireRepinWithoutGoAway(t, "Java-http-client/17.0.15")
	f.Ingress.Drain()
	client.requireNoEvent()
	client.sendData(1, true, 0)
	require.Equal(t, "HEADERS 200", client.readEvent())
	require.Equal(t, "GOAWAY NO_ERROR", client.readEvent())
}
