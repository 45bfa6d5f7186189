package forwarder

import (
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/netutil"

	"cirrus.example/cirrus/internal/transport/reactor"
)

func waitForGoAwayCount(t *testing.T, count *atomic.Int32, expected int32) {
	t.Helper()
	require.Eventually(t, func() bool { return count.Load() == expected }, testTimeout, time.Millisecond)
}

func TestOnlyTheAppClosesAConnectionThatMayHoldABody(t *testing.T) {
	for name, test := range map[string]struct {
		applyPressure          func(*fixture)
		openCount, goAwayCount int32
	}{
		"temporary limit": {func(f *fixture) {
			f.grant.Endpoint.lowerLimitTemporarily(1)
			f.uploadFromNewClient("app")
		}, 2, 2},
		"permanent limit": {func(f *fixture) {
			f.grant.Endpoint.config.History.LowerLimitPermanently(1)
			f.uploadFromNewClient("app")
		}, 2, 2},
		"bound of the instance": {func(f *fixture) {
			for range maxKeptPerInstance {
				f.uploadFromNewClient("app")
			}
		}, maxKeptPerInstance + 1, 1},
		"waiting request": {func(f *fixture) { f.grant.Endpoint.retireConnections(1) }, 1, 1},
		"departed client": {(*fixture).closeClient, 1, 0},
		"next request is canceled": {func(f *fixture) {
			unanswered := f.startCall("app", getHead)
			f.waitForPong()
			f.routerLoop.Call(unanswered.stream.Reset)
			f.waitForPong()
		}, 1, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, ProtocolH2C)
			f.visitWorkers(func(w *worker) { w.closeDelay = 0 })
			goAwayCount := f.serveUploadsWithoutClosing()
			f.uploadFromNewClient("app")
			test.applyPressure(f)
			waitForGoAwayCount(t, goAwayCount, test.goAwayCount)
			f.waitForPong()
			require.Equal(t, test.openCount, f.grant.Endpoint.openCount.Load())
		})
	}
}

func TestDrainWaitsUntilTheAppClosesAConnectionThatMayHoldABody(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	listener := &recordingListener{Listener: f.instance.listener, accepted: make(chan net.Conn, 1)}
	f.instance.listener = listener
	goAwayCount, endpoint := f.serveUploadsWithoutClosing(), f.grant.Endpoint
	f.uploadFromNewClient("app")
	f.visitWorkers(func(w *worker) {
		for _, idle := range w.getPool(endpoint).connections {
			idle.bodyTime = reactor.ReadClock() - 2*maxBodyRetention
		}
	})
	endpoint.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	endpoint.DrainConnections(ctx)
	require.Error(t, ctx.Err(), "the drain ended before the app's close")
	waitForGoAwayCount(t, goAwayCount, 1)
	require.EqualValues(t, 1, endpoint.openCount.Load())

	require.NoError(t, (<-listener.accepted).Close())
	endpoint.DrainConnections(t.Context())
	require.Zero(t, endpoint.openCount.Load())
}

func TestConnectionsThatMayHoldABodyDoNotBlockAnAppWithAConnectionLimit(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ProtocolH2C)
	f.instance.listener = netutil.LimitListener(f.instance.listener, 1)
	f.publishGrant()
	f.serveHTTP(func(_ http.ResponseWriter, request *http.Request) { _, _ = io.Copy(io.Discard, request.Body) })
	for range 2 {
		f.uploadFromNewClient("app")
	}
	require.EqualValues(t, 2, f.outcomeCounts[OutcomeCompleted].Load())
}

type recordingListener struct {
	net.Listener
	accepted chan net.Conn
}

func (l *recordingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err == nil {
		l.accepted <- conn
	}
	return conn, err
}
