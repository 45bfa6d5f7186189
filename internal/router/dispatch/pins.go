package dispatch

import (
	"slices"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/activator"
	"cirrus.example/cirrus/internal/router/routing"
)

// maxPinCount bounds the memory of a connection that addresses many services.
const maxPinCount = 1024

// ExpiringRevisions has, by service key, the revisions that later deploys will soon prune.
type ExpiringRevisions map[string]*clusterv1.ExpiringRevisions

func (e ExpiringRevisions) contains(service string, revision naming.Revision) bool {
	notice := e[service]
	return revision != 0 && uint64(revision) < notice.GetMinRecentRevision() &&
		!slices.Contains(notice.GetRevisionsWithTraffic(), uint64(revision))
}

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

// RemoveRevision unpins service only if it is pinned to revision.
func (p *Pins) RemoveRevision(service string, revision naming.Revision) {
	if p.Get(routing.Route{Service: service}) == revision {
		p.Remove(service)
	}
}

// ListExpiring returns the services whose pinned revision expiring contains.
func (p *Pins) ListExpiring(expiring ExpiringRevisions) (services []string) {
	if expiring.contains(p.firstService, p.firstRevision) {
		services = append(services, p.firstService)
	}
	for service, revision := range p.others {
		if expiring.contains(service, revision) {
			services = append(services, service)
		}
	}
	return services
}

// IsFull reports that the connection must close after its open requests, since a pin is never evicted.
func (p *Pins) IsFull() bool { return len(p.others) >= maxPinCount }

// GetBuffer returns the activator buffer, which also counts the requests that wait
// for a pin. It is safe for concurrent use.
func (d *Dispatcher) GetBuffer() *activator.Buffer { return d.config.Buffer }
