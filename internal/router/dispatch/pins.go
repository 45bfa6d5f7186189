package dispatch

import (
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/activator"
	"cirrus.example/cirrus/internal/router/routing"
)

// maxPinCount bounds the memory of a connection that addresses many services.
const maxPinCount = 1024

// Pins records the revision of each service that one client connection has
// reached. The zero value is empty. It is not safe for concurrent use.
type Pins struct {
	// Most connections address one service, and allocate no map.
	firstService  string
	firstRevision naming.Revision
	others        map[string]naming.Revision
}

// Get returns the revision that requests for route are pinned to, or zero.
func (p *Pins) Get(route routing.Route) naming.Revision {
	switch {
	case route.Preview != 0:
		return route.Preview
	case route.Service == p.firstService:
		return p.firstRevision
	}
	return p.others[route.Service]
}

// Add pins the service of an exchange that has got a lease. It ignores one that has kept the
// pin of its start, because another HTTP/2 stream may since have removed or replaced that pin.
func (p *Pins) Add(exchange *Exchange) {
	switch {
	case !exchange.isPinned() || !exchange.hasNewRevision:
	case p.firstService == "" || p.firstService == exchange.service:
		p.firstService, p.firstRevision = exchange.service, exchange.revision
	case p.others == nil:
		p.others = map[string]naming.Revision{exchange.service: exchange.revision}
	default:
		p.others[exchange.service] = exchange.revision
	}
}

// Remove unpins service.
func (p *Pins) Remove(service string) {
	if service == p.firstService {
		p.firstRevision = 0
	}
	delete(p.others, service)
}

// IsFull reports that the connection must close after its open requests, since a pin is never evicted.
func (p *Pins) IsFull() bool { return len(p.others) >= maxPinCount }

// GetBuffer returns the activator buffer, which also counts the requests that wait
// for a pin. It is safe for concurrent use.
func (d *Dispatcher) GetBuffer() *activator.Buffer { return d.config.Buffer }
