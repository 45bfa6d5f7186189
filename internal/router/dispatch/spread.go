package dispatch

import (
	"maps"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/router/routing"
)

// spreadIdleTimeout removes a hint that no lease has confirmed, so that a
// router keeps nothing for a dormant service.
const spreadIdleTimeout = 3 * time.Second

// spread is the latest hint that a service runs on other hosts than its home.
type spread struct {
	holders    []string
	nextIndex  int
	updateTime time.Duration
	// unansweredCounts has the requests of the service that have no response head.
	unansweredCounts map[*routing.Host]int
}

// updateSpread applies the holders that source has named. Only the home can end a
// spread. Another host that names none has left it, or has not heard of it.
func (d *Dispatcher) updateSpread(service string, source *routing.Host, holders []string) {
	hint := d.spreads[service]
	if len(holders) == 0 {
		if hint == nil {
			return
		}
		hint.holders = slices.DeleteFunc(slices.Clone(hint.holders), func(name string) bool { return name == source.Name })
		if len(hint.holders) == 0 || slices.Index(d.config.Table.ListReplicas(service), source) == 0 {
			delete(d.spreads, service)
		}
		return
	}
	if hint == nil {
		hint = &spread{nextIndex: d.loop.Index(), unansweredCounts: map[*routing.Host]int{}}
		d.spreads[service] = hint
	}
	hint.holders, hint.updateTime = holders, d.loop.Now()
}

// selectHolder returns the service's usable holders in round-robin order, or nil.
// A holder with far more unanswered requests than the next one, of this service or of all, gives up its turn.
func (a *admission) selectHolder() *routing.Host {
	hint := a.exchange.dispatcher.spreads[a.exchange.service]
	if hint == nil {
		return nil
	}
	selected := a.advanceHolder(hint)
	if selected == nil {
		return nil
	}
	if selected.unansweredCount > 0 {
		index := hint.nextIndex
		if next := a.advanceHolder(hint); next != nil && hint.isSlower(selected, next) {
			return next.host
		}
		hint.nextIndex = index
	}
	return selected.host
}

// isSlower reacts to a single request of the service, because a host's queue is the sum over all routers.
// One request of another service may be a long poll.
func (s *spread) isSlower(first, second *hostSession) bool {
	return first.unansweredCount > 2*second.unansweredCount+1 || s.unansweredCounts[first.host] > 2*s.unansweredCounts[second.host]
}

func (a *admission) countInSpread(host *routing.Host) {
	if a.spread = a.exchange.dispatcher.spreads[a.exchange.service]; a.spread != nil {
		a.spread.unansweredCounts[host]++
	}
}

func (a *admission) uncountInSpread(host *routing.Host) {
	if a.spread != nil {
		a.spread.unansweredCounts[host]--
		a.spread = nil
	}
}

// advanceHolder returns the session to the next usable holder, or nil.
func (a *admission) advanceHolder(hint *spread) *hostSession {
	d := a.exchange.dispatcher
	for range hint.holders {
		hint.nextIndex = (hint.nextIndex + 1) % len(hint.holders)
		host := d.config.Table.GetHost(hint.holders[hint.nextIndex])
		if host == nil || !a.checkCandidate(host) {
			continue
		}
		// Other holders serve while the session to a new one connects.
		if open := d.ensureSession(host); open.client.IsConnected() && !open.isDraining {
			return open
		}
	}
	return nil
}

func (d *Dispatcher) expireSpreads() {
	maps.DeleteFunc(d.spreads, func(service string, hint *spread) bool {
		// Without its hint, a throttle would send the load of the whole spread to the home.
		return d.loop.Now()-hint.updateTime > spreadIdleTimeout && d.throttles[service] == nil
	})
}
