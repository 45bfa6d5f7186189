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
	paused, resumed, quiesced := make(chan struct{}), make(chan struct{}), make(chan struct{})
	// The router's loop is held until both pings are on their way, so it answers them together.
	f.routerLoop.Call(func() {
		var target *routerSession
		for _, worker := range f.server.workers {
			worker.loop.Call(func() {
				for target = range worker.sessions {
					target.session.Ping(func() {
						f.routerLoop.Post(func() {
							close(paused)
							<-resumed
						})
						<-paused
					})
				}
			})
		}
		go func() {
			f.server.Quiesce(t.Context())
			close(quiesced)
		}()
		assert.Eventually(t, func() (hasPinged bool) {
			target.loop.Call(func() { hasPinged = target.onQuiesced != nil })
			return hasPinged
		}, testTimeout, time.Millisecond)
		target.loop.Call(func() {}) // The iteration that has written the ping has ended.
	})
	<-paused
	assert.Never(t, func() bool { return isSignaled(quiesced) }, 3*quiescePeriod, 10*time.Millisecond)
	close(resumed)
	<-quiesced
}
