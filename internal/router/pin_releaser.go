package router

import (
	"sync"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/ingress"
)

// pinReleaseInterval bounds the rate of passes over all connections during a burst of deploys.
const pinReleaseInterval = 100 * time.Millisecond

// pinReleaser closes the connections of a revision before it is pruned. It is safe for concurrent use.
type pinReleaser struct {
	mutex    sync.Mutex
	ingress  *ingress.Ingress
	expiring dispatch.ExpiringRevisions
}

// setIngress replaces an ingress that drains, and so closes its connections anyway.
func (p *pinReleaser) setIngress(active *ingress.Ingress) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.ingress = active
}

func (p *pinReleaser) addNotices(notices []*clusterv1.ExpiringRevisions) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, notice := range notices {
		if p.expiring == nil {
			p.expiring = dispatch.ExpiringRevisions{}
			time.AfterFunc(pinReleaseInterval, p.releasePins)
		}
		p.expiring[notice.ServiceKey] = notice
	}
}

func (p *pinReleaser) releasePins() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.ingress != nil {
		p.ingress.ReleasePins(p.expiring)
	}
	p.expiring = nil
}
