package forwarder

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestGracefulCloseWaitsForAPausedRouterAndRejectsItsLastRequest(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith(okResponse, false))
	f.performCall(getHead).requireComplete(t, "ok")
	f.publishGrant() // also orders the first call's read before the change
	f.grant.Rejection = session.Rejection{Code: failure.Unavailable, Retry: session.RetryElsewhere}
	f.publishGrant()
	closed, last := make(chan struct{}), &call{fixture: f, changed: make(chan struct{}, 1)}
	f.routerLoop.Call(func() {
		go func() {
			f.server.Quiesce(t.Context())
			close(closed)
			f.server.Close()
		}()
		assert.Never(t, func() bool { return isSignaled(closed) }, 3*quiescePeriod, 10*time.Millisecond)
		last.stream = f.client.Open(&session.Acquire{Service: "app"}, last)
		last.stream.WriteHead(&getHead)
	})
	require.Equal(t, f.grant.Rejection, last.waitForEnd().rejection)
	<-closed
}

func TestQuiesceEndsWithTheSession(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith(okResponse, false))
	f.performCall(getHead).requireComplete(t, "ok")
	f.routerLoop.Post(func() {
		time.Sleep(quiescePeriod)
		f.client.Close()
	})
	f.server.Quiesce(t.Context())
}
