package forwarder

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// maxIdleTime is the age at which an idle connection is closed.
	maxIdleTime = time.Minute
	// maxKeptConnections is the capacity that the services of a Server share, by the rule of package quota.
	maxKeptConnections = 4096
	// maxKeptPerInstance leaves half of an instance's default task limit to a server with a thread for each connection.
	maxKeptPerInstance = 256
	// closeDelay is how long after its response a connection that no client can reuse stays open.
	// A handler can run past its last byte, and would see the close as a disconnect.
	closeDelay = 250 * time.Millisecond
	// maxUnownedConnections bounds the connections in their closeDelay, for one instance on one loop.
	maxUnownedConnections = 32
	// maxBodyRetention is how long after its response a stopping instance can read a body that its server has buffered.
	maxBodyRetention = driver.DefaultGracePeriod / 2
)

// idlePool holds one loop's idle connections to one endpoint. A complete response does not prove that the
// app has finished with a connection, so only the client connection that opened it reuses it.
//
// An idle connection can occupy a thread, a process or a connection slot of the app. So it stays only while its
// client is connected and no other request seems to wait for it. A connection that mayHoldBody is not closed
// to make room: the host sends GOAWAY, and the app closes it.
type idlePool struct {
	worker       *worker
	endpoint     *Endpoint
	connections  []*appConn // oldest first
	draining     []*appConn // have been sent GOAWAY; oldest first
	unownedCount int
	isClosed     bool // no further request is expected
	isStopping   bool // the instance gets SIGTERM, or has exited
}

func (w *worker) getPool(endpoint *Endpoint) *idlePool {
	pool := w.pools[endpoint]
	if pool == nil {
		pool = &idlePool{worker: w, endpoint: endpoint}
		if endpoint.addPool(pool); !pool.isClosed {
			w.pools[endpoint] = pool
		}
	}
	return pool
}

func (p *idlePool) reusesConnections() bool {
	config := &p.endpoint.config
	return p.worker.hasReadProof && !config.IsPerRequest && !config.History.IsReuseDisabled() && !p.isClosed &&
		!p.endpoint.instance.IsForkingServer()
}

// takeConnection returns the latest idle connection of clientConnectionID that has a read watch, or nil.
func (p *idlePool) takeConnection(clientConnectionID uint64) *appConn {
	if clientConnectionID == 0 || !p.reusesConnections() {
		return nil
	}
	for _, idle := range slices.Backward(p.worker.idleByClient[clientConnectionID]) {
		if idle.pool == p && !p.hasInput(idle) && idle.startReadWatch() {
			p.removeConnection(idle)
			return idle
		}
	}
	return nil
}

// hasInput asks the kernel, since the loop has not seen a close or a GOAWAY that arrived during its iteration.
// A server that reads before it closes would leave no proof for a request that follows one.
func (p *idlePool) hasInput(idle *appConn) bool {
	if idle.conn.HasPendingInput() {
		return true
	}
	var buffer [1]byte
	_, _, err := syscall.Recvfrom(idle.conn.FD(), buffer[:], syscall.MSG_PEEK)
	return !errors.Is(err, syscall.EAGAIN)
}

// dial first closes idle connections, if the new one would exceed the app's limit.
func (p *idlePool) dial(protocol Protocol) (*appConn, error) {
	if !p.closeAboveLimit(1) && p.endpoint.keptCount.Load() > 0 {
		defer p.endpoint.postToPools(p, (*idlePool).closeAboveBounds)
	}
	return dialApp(p, protocol)
}

// putConnection keeps a connection whose exchange has ended, or closes it.
func (p *idlePool) putConnection(idle *appConn, service string) {
	canStay := p.reusesConnections() && p.closeAboveLimit(0)
	if !canStay && !idle.mayHoldBody() || !idle.isKept && !p.tryKeep(idle, service) {
		idle.close()
		return
	}
	idle.idleTime = p.worker.loop.Now()
	idle.conn.ResumeRead()
	if !p.reusesConnections() || idle.isRetired() {
		idle.clientConnectionID = 0
	}
	p.addConnection(idle)
	if idle.mayHoldBody() && (idle.isRetired() || !p.closeAboveLimit(0)) {
		p.releaseConnection(idle)
	}
}

// tryKeep counts a connection against the bounds of kept ones.
func (p *idlePool) tryKeep(idle *appConn, service string) bool {
	for !p.worker.keptQuota.TryAcquire(service, 1) {
		// Only here, where the host's descriptors are at stake, a buffered body yields: the oldest one.
		if len(p.draining) > 0 {
			p.discardConnection(p.draining[0])
		} else if !p.evictConnection() {
			return false
		}
	}
	idle.isKept, idle.service = true, service
	count := p.endpoint.keptCount.Add(1)
	if count > p.endpoint.maxKeptCount.Load() {
		p.endpoint.maxKeptCount.Store(count)
	}
	if count > maxKeptPerInstance && !p.evictConnection() {
		p.endpoint.postToPools(p, (*idlePool).closeAboveBounds)
	}
	return true
}

func (p *idlePool) addConnection(idle *appConn) {
	if idle.isUnowned = idle.clientConnectionID == 0 && !idle.mayHoldBody(); idle.isUnowned {
		if p.unownedCount >= maxUnownedConnections {
			p.evictConnection()
		}
		p.unownedCount++
	}
	if id := idle.clientConnectionID; id != 0 {
		p.worker.idleByClient[id] = append(p.worker.idleByClient[id], idle)
	}
	p.connections = append(p.connections, idle)
	p.startIdleTimer(idle)
}

func (p *idlePool) removeConnection(idle *appConn) {
	p.worker.loop.StopTimer(&idle.timer)
	if idle.isDraining {
		p.draining = deleteConnection(p.draining, idle)
		return
	}
	p.connections = deleteConnection(p.connections, idle)
	if idle.isUnowned {
		p.unownedCount--
	}
	if id := idle.clientConnectionID; id != 0 {
		if p.worker.idleByClient[id] = deleteConnection(p.worker.idleByClient[id], idle); len(p.worker.idleByClient[id]) == 0 {
			delete(p.worker.idleByClient, id)
		}
	}
}

func deleteConnection(connections []*appConn, deleted *appConn) []*appConn {
	index := slices.Index(connections, deleted)
	return slices.Delete(connections, index, index+1)
}

func (p *idlePool) startIdleTimer(idle *appConn) {
	deadline := idle.idleTime + maxIdleTime
	switch {
	case idle.isUnowned:
		deadline = idle.idleTime + p.worker.closeDelay
	case p.isStopping: // A server's shutdown may wait for the connection, so half of its time remains.
		deadline = idle.bodyTime + min(maxBodyRetention, p.endpoint.config.ShutdownTimeout/2)
	case idle.clientConnectionID == 0:
		deadline = idle.bodyTime + answeredUploadTimeout
	}
	p.worker.loop.StartTimer(&idle.timer, deadline-p.worker.loop.Now(), idle)
}

// disownConnection ends the reuse of an idle connection. It can close other ones.
func (p *idlePool) disownConnection(idle *appConn) {
	if idle.clientConnectionID == 0 || idle.isClosed {
		return
	}
	p.removeConnection(idle)
	idle.clientConnectionID = 0
	p.addConnection(idle)
}

// releaseConnection closes an idle connection, or asks the app to close it if it mayHoldBody.
func (p *idlePool) releaseConnection(idle *appConn) {
	switch {
	case idle.isClosed || idle.isDraining:
	case idle.mayHoldBody():
		p.removeConnection(idle)
		idle.clientConnectionID, idle.isDraining = 0, true
		p.endpoint.keptCount.Add(-1)
		p.draining = append(p.draining, idle)
		p.startIdleTimer(idle)
		idle.upstream.(*h2cConn).sendGoAway()
	default:
		p.discardConnection(idle)
	}
}

func (p *idlePool) discardConnection(idle *appConn) {
	p.removeConnection(idle)
	idle.close()
}

// closeAboveLimit evicts idle connections until additionalCount more fit the app's limit, and reports whether they do.
func (p *idlePool) closeAboveLimit(additionalCount int32) (isWithinLimit bool) {
	limit := p.endpoint.config.History.GetLimit(p.worker.loop.Now())
	for p.endpoint.openCount.Load()+additionalCount > limit {
		if !p.evictConnection() {
			return false
		}
	}
	return true
}

func (p *idlePool) closeAboveBounds() {
	p.closeAboveLimit(0)
	for p.endpoint.keptCount.Load() > maxKeptPerInstance && len(p.connections) > 0 {
		p.evictConnection()
	}
}

// evictConnection releases the oldest unowned connection, or else the oldest one.
func (p *idlePool) evictConnection() (isEvicted bool) {
	if len(p.connections) == 0 {
		return false
	}
	index := 0
	if p.unownedCount > 0 {
		index = slices.IndexFunc(p.connections, func(idle *appConn) bool { return idle.isUnowned })
	}
	p.releaseConnection(p.connections[index])
	return true
}

func (p *idlePool) releaseRetiredConnections() {
	for _, idle := range slices.Clone(p.connections) {
		switch {
		case !idle.isRetired():
		case idle.mayHoldBody():
			p.releaseConnection(idle)
		default:
			p.disownConnection(idle)
		}
	}
}

func (p *idlePool) releaseAllConnections() {
	for len(p.connections) > 0 {
		p.evictConnection()
	}
}

// close leaves only the connections that mayHoldBody.
func (p *idlePool) close(isStopping bool) {
	p.isClosed, p.isStopping = true, isStopping
	for _, idle := range slices.Concat(p.connections, p.draining) {
		if idle.mayHoldBody() {
			p.startIdleTimer(idle)
		} else {
			p.discardConnection(idle)
		}
	}
	delete(p.worker.pools, p.endpoint)
}
