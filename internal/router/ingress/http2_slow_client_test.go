package ingress_test

import (
	"errors"
	"io"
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

func TestHTTPXAndUndiciChangeTheirRevisionWithoutAGoAway(t *testing.T) {
	t.Parallel()
	for _, userAgent := range []string{"python-httpx/0.23.3", "undici", "node"} {
		_, client := requireRepinWithoutGoAway(t, userAgent)
		client.requireNoEvent()
	}
}

func TestDrainClosesTheConnectionOfHTTPXWithoutAGoAway(t *testing.T) {
	t.Parallel()
	f, client := requireRepinWithoutGoAway(t, "python-httpx/0.23.3")
	f.Ingress.Drain()
	client.sendData(1, true, 0)
	require.Equal(t, "HEADERS 200", client.readEvent())
	for {
		frame, err := client.ReadFrame()
		if err != nil {
			require.ErrorIs(t, err, io.EOF)
			return
		}
		require.NotEqual(t, http2.FrameGoAway, frame.Header().Type)
	}
}

func TestUnknownClientGetsNoGoAwayWhileAStreamIsOpen(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, routertest.EchoBody)
	client := newFrameClient(t, f)
	client.sendHead(1, false, "user-agent", "an SDK on top of httpx")
	f.WaitForCount(&f.AppCalls, 1)
	f.Ingress.Drain()
	var err error
	if frame := client.readEvent(); frame == "GOAWAY NO_ERROR" {
		err = errors.New("the router sent GOAWAY while stream 1 was open")
	}
	knownbug.Expect(t, "a GOAWAY fails the open requests of an unrecognized Java, httpx or undici client", err)
}

func TestOverlappingRequestsOfAJavaClientDoNotProlongADrain(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, routertest.EchoBody)
	client := newFrameClient(t, f)
	client.sendHead(1, false, "user-agent", "Java-http-client/17.0.15")
	f.WaitForCount(&f.AppCalls, 1)
	other := newFrameClient(t, f)
	other.requireNoEvent()
	f.Ingress.Drain()
	require.Equal(t, "GOAWAY NO_ERROR", other.readEvent())
	// Each stream overlaps the next. The drain reaches this connection's loop at some point among them.
	streamID := uint32(1)
	for ; ; streamID += 2 {
		require.Less(t, streamID, uint32(10_000), "the router still serves new requests")
		client.sendHead(streamID+2, false)
		_ = client.WritePing(false, [8]byte{})
		if event := client.readEvent(); event != "PING" {
			require.Equal(t, "HEADERS 503", event)
			break
		}
		client.sendData(streamID, true, 0)
		if event := client.readEvent(); event != "HEADERS 200" {
			require.Equal(t, "HEADERS 503", event) // from another loop, and so after the ping
			break
		}
	}
	require.Greater(t, streamID, uint32(1), "a request beside a stream from before the drain must be served")
	client.sendData(streamID+2, true, 0)
	client.sendData(streamID, true, 0)
	for event := ""; event != "GOAWAY NO_ERROR"; {
		event = client.readEvent()
	}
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

func TestJavaRequestThatCrossesAGoAwayIsReportedAsUnprocessed(t *testing.T) {
	t.Parallel()
	f := routertest.Start(t, routertest.EchoBody)
	client := newFrameClient(t, f)
	client.sendHead(1, true, "user-agent", "Java-http-client/21.0.8")
	require.Equal(t, "HEADERS 200", client.readEvent())
	f.Ingress.Drain()
	for {
		frame, err := client.ReadFrame()
		require.NoError(t, err)
		if goAway, isGoAway := frame.(*http2.GoAwayFrame); isGoAway {
			require.EqualValues(t, 1, goAway.LastStreamID, "the router must serve every stream up to this ID")
			break
		}
	}
	client.sendHead(3, true)
	for {
		frame, err := client.ReadFrame()
		if err != nil {
			break
		}
		require.NotEqual(t, http2.FrameHeaders, frame.Header().Type)
	}
	require.EqualValues(t, 1, f.AppCalls.Load())
}
