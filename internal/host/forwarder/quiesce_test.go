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

// After its first pong, a router may still send a request's bytes without a lease.
func TestQuiesceWaitsForARouterThatPausesAfterItsFirstPong(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith(okResponse, false))
	f.performCall(getHead).requireComplete(t, "ok")
	// An attempt is repeated if the second ping may have preceded the pause.
	for isPausedInTime := false; !isPausedInTime; {
		startTime, quiesced := time.Now(), make(chan struct{})
		go func() {
			f.server.Quiesce(t.Context())
			close(quiesced)
		}()
		time.Sleep(quiescePeriod / 4)
		f.routerLoop.Call(func() {
			if isPausedInTime = time.Since(startTime) < quiescePeriod/2; isPausedInTime {
				assert.Never(t, func() bool { return isSignaled(quiesced) }, 3*quiescePeriod, 10*time.Millisecond)
			}
		})
		<-quiesced
	}
}
