package dispatch

import (
	"maps"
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

func (d *Dispatcher) updateSpread(service string, holders []string) {
	if len(holders) == 0 {
		delete(d.spreads, service)
		return
	}
	hint := d.spreads[service]
	if hint == nil {
		hint = &spread{nextIndex: d.loop.Index()}
		d.spreads[service] = hint
	}
	hint.holders, hint.updateTime = holders, d.loop.Now()
}

// selectHolder returns the service's usable holders in round-robin order, or nil.
func (d *Dispatcher) selectHolder(service string) *routing.Host {
	hint := d.spreads[service]
	if hint == nil {
		return nil
	}
	for range hint.holders {
		hint.nextIndex = (hint.nextIndex + 1) % len(hint.holders)
		host := d.config.Table.GetHost(hint.holders[hint.nextIndex])
		if host == nil || !d.checkUsable(host) {
			continue
		}
		// Other holders serve while the session to a new one connects.
		if open := d.ensureSession(host); open.client.IsConnected() && !open.isDraining {
			return host
		}
	}
	return nil
}

func (d *Dispatcher) expireSpreads() {
	maps.DeleteFunc(d.spreads, func(_ string, hint *spread) bool { return d.loop.Now()-hint.updateTime > spreadIdleTimeout })
}
