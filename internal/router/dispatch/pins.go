package dispatch

import (
	"context"

	"cirrus.example/cirrus/internal/naming"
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

// Add pins the service of an exchange that has got a lease.
func (p *Pins) Add(exchange *Exchange) {
	switch {
	case exchange.isPreview:
	case p.firstService == "" || p.firstService == exchange.service:
		p.firstService, p.firstRevision = exchange.service, exchange.revision
	case p.others == nil:
		p.others = map[string]naming.Revision{exchange.service: exchange.revision}
	default:
		p.others[exchange.service] = exchange.revision
	}
}

// IsFull reports that the connection must close after its open requests, since a pin is never evicted.
func (p *Pins) IsFull() bool { return len(p.others) >= maxPinCount }

// WaitInBuffer blocks until done is closed or ctx ends, with request counted in
// the activator buffer. It returns false at once if the buffer is full. It must
// not be called on a loop.
func (d *Dispatcher) WaitInBuffer(ctx context.Context, request *Request, done <-chan struct{}) bool {
	size := int64(len(request.Head.Target))
	for _, field := range request.Head.Fields {
		size += int64(len(field.Name) + len(field.Value))
	}
	if !d.config.Buffer.Reserve(request.Route.Service, size) {
		return false
	}
	defer d.config.Buffer.Release(request.Route.Service, size)
	select {
	case <-done:
	case <-ctx.Done():
	}
	return true
}
