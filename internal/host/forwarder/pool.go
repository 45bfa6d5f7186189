package forwarder

import (
	"errors"
	"slices"
	"sync/atomic"
	"syscall"

	"cirrus.example/cirrus/internal/host/forwarder/keepalive"
	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	// maxIdleConnections bounds the descriptors that the idle pools of a Server hold.
	maxIdleConnections = 4096
	// maxPoolSize bounds the memory that an app spends on the connections of clients that may have left.
	maxPoolSize = 128
)

// idlePool holds one loop's idle connections to one endpoint, oldest first. A complete response does not
// prove that the app has finished with a connection, so only the client connection that opened it reuses it.
type idlePool struct {
	worker      *worker
	endpoint    *Endpoint
	connections []*appConn
	lingering   map[*lingeringConn]struct{}
	timer       reactor.Timer
	isClosed    bool
	// spareCount is len(connections) for other loops, which subtract the closes that they request.
	spareCount atomic.Int32
}

func (w *worker) getPool(endpoint *Endpoint) *idlePool {
	pool := w.pools[endpoint]
	if pool == nil {
		pool = &idlePool{worker: w, endpoint: endpoint, lingering: map[*lingeringConn]struct{}{}}
		if pool.isClosed = !endpoint.addPool(pool); !pool.isClosed {
			w.pools[endpoint] = pool
		}
	}
	return pool
}

// takeConnection returns the latest connection of clientConnectionID if it is safe to reuse, or else a new one.
// A new one replaces an idle one, whose client may have left, because an app may close connections above a limit.
// So the pool has at most one connection more than it has had concurrent requests.
func (p *idlePool) takeConnection(clientConnectionID uint64) (*appConn, error) {
	now := p.worker.loop.Now()
	if len(p.connections) > 0 {
		p.endpoint.reuse.RecordSurvival(now - p.connections[0].idleSince)
	}
	replacedIndex := 0
	if len(p.connections) > 0 && (p.connections[0].clientConnectionID == clientConnectionID || p.tryBecomeProbingPool()) {
		replacedIndex = 1 // The oldest connection stays even if it is unusable, because its age widens the reuse window.
	}
	for index, idle := range slices.Backward(p.connections) {
		if idle.clientConnectionID != clientConnectionID {
			continue
		}
		if now-idle.idleSince < p.endpoint.reuse.ComputeWindow(now) && !p.hasInput(idle) {
			p.removeAt(index)
			return idle, nil
		}
		if index > 0 {
			replacedIndex = index
		}
		break
	}
	if replacedIndex < len(p.connections) {
		p.closeAt(replacedIndex)
	} else if p.endpoint.hasRefusedConnection.Load() {
		p.endpoint.evictFromAnotherPool(p)
	}
	if p.endpoint.mayLimitConnections.Load() {
		p.closeOldest()
	}
	return dialApp(p, p.endpoint.protocol)
}

func (p *idlePool) tryBecomeProbingPool() bool {
	return p.endpoint.probingPool.Load() == p || p.endpoint.probingPool.CompareAndSwap(nil, p)
}

// hasInput asks the kernel in the case of HTTP/2, where a GOAWAY can arrive at any idle time.
func (p *idlePool) hasInput(idle *appConn) bool {
	if idle.conn.HasPendingInput() || p.endpoint.protocol != ProtocolH2C {
		return idle.conn.HasPendingInput()
	}
	var buffer [1]byte
	_, _, err := syscall.Recvfrom(idle.conn.FD(), buffer[:], syscall.MSG_PEEK)
	return !errors.Is(err, syscall.EAGAIN)
}

// putConnection keeps a connection whose exchange is complete, or closes it.
func (p *idlePool) putConnection(idle *appConn) {
	reuse := &p.endpoint.reuse
	isUseful := reuse.ComputeWindow(p.worker.loop.Now()) > 0
	if !isUseful {
		reuse.RecordUnreused(p.endpoint.instance)
	}
	if len(p.connections) >= maxPoolSize {
		p.closeOldest()
	}
	if !isUseful || p.isClosed || p.worker.idleCount.Load() >= maxIdleConnections {
		idle.close()
		return
	}
	idle.idleSince = p.worker.loop.Now()
	p.connections = append(p.connections, idle)
	p.spareCount.Store(int32(len(p.connections)))
	p.worker.idleCount.Add(1)
	if !p.timer.IsActive() {
		p.worker.loop.StartTimer(&p.timer, keepalive.MaxIdleTime, p)
	}
}

// discardConnection removes a connection on which the app sent a close or stray bytes.
func (p *idlePool) discardConnection(idle *appConn) {
	now := p.worker.loop.Now()
	p.endpoint.reuse.RecordClose(now-idle.idleSince, now)
	p.removeAt(slices.Index(p.connections, idle))
	idle.close()
}

func (p *idlePool) removeAt(index int) {
	p.connections = slices.Delete(p.connections, index, index+1)
	p.spareCount.Store(int32(len(p.connections)))
	p.worker.idleCount.Add(-1)
	if len(p.connections) == 0 && p.endpoint.probingPool.Load() == p {
		p.endpoint.probingPool.Store(nil)
	}
}

func (p *idlePool) closeAt(index int) {
	p.connections[index].close()
	p.removeAt(index)
}

func (p *idlePool) closeOldest() {
	if len(p.connections) > 0 {
		p.closeAt(0)
	}
}

func (p *idlePool) OnTimer() {
	for len(p.connections) > 0 {
		if remaining := p.connections[0].idleSince + keepalive.MaxIdleTime - p.worker.loop.Now(); remaining > 0 {
			p.worker.loop.StartTimer(&p.timer, remaining, p)
			return
		}
		p.endpoint.reuse.RecordSurvival(keepalive.MaxIdleTime)
		p.closeOldest()
	}
}

func (p *idlePool) close() {
	for len(p.connections) > 0 {
		p.closeOldest()
	}
	p.isClosed = true
	p.shortenLingering()
	p.worker.loop.StopTimer(&p.timer)
	delete(p.worker.pools, p.endpoint)
}
