package forwarder

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

// startWaitingCall sends the head of a request that has spent age in its router.
func (f *fixture) startWaitingCall(head session.RequestHead, age time.Duration) (*call, Waiter) {
	started := &call{fixture: f, changed: make(chan struct{}, 1)}
	f.routerLoop.Call(func() {
		started.stream = f.client.Open(&session.Acquire{Service: "queued", Age: age}, started)
		started.stream.WriteHead(&head)
	})
	return started, <-f.waiters
}

func TestHeldRequestIsDeliveredOnlyAfterItsRouterConfirms(t *testing.T) {
	t.Parallel()
	f := newFixture(t, ProtocolHTTP1)
	f.serveRaw(respondWith(okResponse, false))
	confirmed, waiter := f.startWaitingCall(getHead, 0)
	confirmed.waitUntil(func(r result) bool { return r.wasHeld })
	waiter.Deliver(f.grant)
	confirmed.waitForEnd().requireComplete(t, "ok")

	refused, waiter := f.startWaitingCall(getHead, session.HoldAge)
	refused.waitUntil(func(r result) bool { return r.wasHeld })
	f.routerLoop.Call(func() { // The lease and the reset cross.
		waiter.Deliver(f.grant)
		f.publishGrant()
		refused.stream.Reset()
	})
	f.waitForLeaseCount(0)
	require.EqualValues(t, 1, f.instance.connectCount.Load())
}

func TestUploadGetsItsFinalLeaseOnlyAfterAnOverlappedRestore(t *testing.T) {
	for _, age := range []time.Duration{0, session.HoldAge} {
		for _, isRestored := range []bool{false, true} {
			t.Run(fmt.Sprintf("age %v, restored %v", age, isRestored), func(t *testing.T) {
				f := newFixture(t, ProtocolHTTP1)
				f.instance.restored = make(chan struct{})
				f.grant.Endpoint.BeginOverlap()
				f.serveRaw(func(conn net.Conn, _ int) bool {
					select {
					case <-f.instance.restored:
						return respondWith(okResponse, true)(conn, 0)
					case <-f.instance.exited:
						return false
					}
				})
				upload, waiter := f.startWaitingCall(chunkedHead, age)
				waiter.Deliver(f.grant)
				upload.waitUntil(func(r result) bool { return len(r.leases) > 0 })
				if isRestored {
					close(f.instance.restored)
					upload.waitForBody("ok")
					f.routerLoop.Call(upload.stream.Reset)
					return
				}
				close(f.instance.exited)
				received := upload.waitForEnd()
				require.Equal(t, session.Rejection{Code: failure.RestoreFailed, Retry: session.RetryHere}, received.rejection)
				for _, leased := range received.leases {
					require.True(t, leased.IsPending())
				}
			})
		}
	}
}
