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
		hint = &spread{nextIndex: d.loop.Index()}
		d.spreads[service] = hint
	}
	hint.holders, hint.updateTime = holders, d.loop.Now()
}

// selectHolder returns the service's usable holders in round-robin order, or nil.
// A holder with far more unanswered requests than the next one gives up its turn.
func (a *admission) selectHolder() *routing.Host {
	hint := a.exchange.dispatcher.spreads[a.exchange.service]
	if hint == nil {
		return nil
	}
	selected := a.advanceHolder(hint)
	if selected == nil {
		return nil
	}
	if selected.unansweredCount > 1 {
		index := hint.nextIndex
		if next := a.advanceHolder(hint); next != nil && selected.unansweredCount > 2*next.unansweredCount+1 {
			return next.host
		}
		hint.nextIndex = index
	}
	return selected.host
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
