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
	// maxProbationaryConnections bounds, for one instance on one loop, the idle connections that no
	// request is expected on. The host does not learn when a client leaves, and many send only one request.
	maxProbationaryConnections = 32
	// maxBodyRetention is how long after its response a stopping instance can read a body that its server has buffered.
	maxBodyRetention = driver.DefaultGracePeriod / 2
)

// idlePool holds one loop's idle connections to one endpoint, oldest first. A complete response does not prove
// that the app has finished with a connection. So only the client connection that opened it reuses it, and one
// that nobody may reuse stays open too: a close cancels a handler that still runs.
type idlePool struct {
	worker            *worker
	endpoint          *Endpoint
	connections       []*appConn
	probationaryCount int
	isClosed          bool
}

// recentClients is a direct-mapped cache of the random IDs of client connections.
type recentClients [16 << 10]uint64

// add reports whether clientConnectionID was already present.
func (r *recentClients) add(clientConnectionID uint64) (wasPresent bool) {
	entry := &r[clientConnectionID%uint64(len(r))]
	wasPresent, *entry = *entry == clientConnectionID, clientConnectionID
	return wasPresent
}

func (w *worker) getPool(endpoint *Endpoint) *idlePool {
	pool := w.pools[endpoint]
	if pool == nil {
		pool = &idlePool{worker: w, endpoint: endpoint}
		if pool.isClosed = !endpoint.addPool(pool); !pool.isClosed {
			w.pools[endpoint] = pool
		}
	}
	return pool
}

func (p *idlePool) reusesConnections() bool {
	config := &p.endpoint.config
	return p.worker.hasReadProof && !config.IsPerRequest && !config.History.IsReuseDisabled() && !p.isClosed
}

// takeConnection returns the latest idle connection of clientConnectionID that has a read watch, or nil.
func (p *idlePool) takeConnection(clientConnectionID uint64) *appConn {
	if clientConnectionID == 0 || !p.reusesConnections() {
		return nil
	}
	for index, idle := range slices.Backward(p.connections) {
		if idle.clientConnectionID == clientConnectionID && !p.hasInput(idle) && idle.startReadWatch() {
			p.removeAt(index)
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
		defer p.endpoint.closeIdleAboveBounds(p)
	}
	return dialApp(p, protocol)
}

// putConnection keeps a connection whose exchange with service is complete, or closes it.
func (p *idlePool) putConnection(idle *appConn, service string) {
	isUseful := p.reusesConnections() || idle.mayHoldBody()
	if !isUseful || !p.closeAboveLimit(0) {
		idle.close()
		return
	}
	isReturningClient := idle.clientConnectionID != 0 && (idle.isKept || p.worker.recentClients.add(idle.clientConnectionID))
	if !idle.isKept && !p.tryKeep(idle, service) {
		idle.close()
		return
	}
	if idle.isProbationary = !isReturningClient && !idle.mayHoldBody(); idle.isProbationary {
		if p.probationaryCount >= maxProbationaryConnections {
			p.evictConnection()
		}
		p.probationaryCount++
	}
	p.connections = append(p.connections, idle)
	idle.conn.ResumeRead()
	p.startIdleTimer(idle)
}

// tryKeep counts a connection against the bounds of kept ones, until its close.
func (p *idlePool) tryKeep(idle *appConn, service string) bool {
	for !p.worker.keptQuota.TryAcquire(service, 1) {
		if !p.evictConnection() {
			return false
		}
	}
	idle.isKept, idle.service = true, service
	count := p.endpoint.keptCount.Add(1)
	if count > p.endpoint.maxKeptCount.Load() {
		p.endpoint.maxKeptCount.Store(count)
	}
	if count > maxKeptPerInstance && !p.evictConnection() {
		p.endpoint.closeIdleAboveBounds(p)
	}
	return true
}

func (p *idlePool) startIdleTimer(idle *appConn) {
	timeout := maxIdleTime
	if p.isClosed { // A server's shutdown may wait for the connection, so half of its time remains.
		timeout = idle.bodyTime + min(maxBodyRetention, p.endpoint.config.ShutdownTimeout/2) - p.worker.loop.Now()
	}
	p.worker.loop.StartTimer(&idle.timer, timeout, idle)
}

// closeAboveLimit closes idle connections until additionalCount more fit the app's limit, and reports whether they do.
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

// evictConnection closes the oldest probationary connection, or else the oldest one.
func (p *idlePool) evictConnection() (isEvicted bool) {
	if len(p.connections) == 0 {
		return false
	}
	index := 0
	if p.probationaryCount > 0 {
		index = slices.IndexFunc(p.connections, func(idle *appConn) bool { return idle.isProbationary })
	}
	p.removeAt(index).close()
	return true
}

func (p *idlePool) discardConnection(idle *appConn) {
	p.removeAt(slices.Index(p.connections, idle)).close()
}

func (p *idlePool) removeAt(index int) *appConn {
	idle := p.connections[index]
	p.connections = slices.Delete(p.connections, index, index+1)
	p.worker.loop.StopTimer(&idle.timer)
	if idle.isProbationary {
		p.probationaryCount--
	}
	return idle
}

func (p *idlePool) close() {
	p.isClosed = true
	for index, idle := range slices.Backward(p.connections) {
		if idle.mayHoldBody() {
			p.startIdleTimer(idle)
		} else {
			p.removeAt(index).close()
		}
	}
	delete(p.worker.pools, p.endpoint)
}
