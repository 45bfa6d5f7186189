package forwarder

import (
	"context"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/transport/reactor"
)

// quiescePeriod exceeds the time after a lease during which a router sends a request's bytes with its ACQUIRE.
const quiescePeriod = 100 * time.Millisecond

// Quiesce must follow the last lease. It returns once Close can fail no request: each router has received
// every response, and every request that it has sent without a lease is rejected, or its session has failed.
func (s *Server) Quiesce(ctx context.Context) {
	var signals []<-chan struct{}
	for _, target := range s.workers {
		target.loop.Call(func() {
			for router := range target.sessions {
				if router.hasCarriedStreams {
					signals = append(signals, router.startQuiescing())
				}
			}
		})
	}
	for _, signal := range signals {
		select {
		case <-signal:
		case <-ctx.Done():
		}
	}
}

// startQuiescing pings twice. The first pong follows the router's receipt of
// the last lease, and the second follows all that it has sent in quiescePeriod.
func (r *routerSession) startQuiescing() (quiesced <-chan struct{}) {
	done := make(chan struct{})
	r.onQuiesced = sync.OnceFunc(func() { close(done) })
	r.session.Ping(func() {
		r.loop.StartTimer(new(reactor.Timer), quiescePeriod, reactor.TimerFunc(func() { r.session.Ping(r.onQuiesced) }))
	})
	return done
}
