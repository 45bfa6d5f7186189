package forwarder

import (
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/forwarder/keepalive"
	"cirrus.example/cirrus/internal/host/forwarder/privatepath"
	"cirrus.example/cirrus/internal/host/forwarder/silence"
	"cirrus.example/cirrus/internal/host/telemetry"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// Protocol is what an app speaks on its port: the service setting `protocol`.
type Protocol uint8

// The protocols.
const (
	ProtocolHTTP1 Protocol = iota // "http1", the default
	ProtocolH2C                   // "h2c": HTTP/2 with prior knowledge, as gRPC servers need
)

// Instance is the part of driver.Instance that the forwarder uses.
type Instance interface {
	Connect() (fd int, err error)
	Restored() <-chan struct{}
	Exited() <-chan struct{}
	IsCrashing() bool
	DetectServerModel() driver.ServerModel
	HasEventLoop() bool
	ForksPerConnection() bool
	WaitForWorker(client netip.AddrPort)
	WatchForCrash(client netip.AddrPort) driver.CrashWatch
	CountUnreadBytes(client netip.AddrPort) (int, error)
	HasClosedConnection(client netip.AddrPort) bool
}

// Endpoint holds the connections to one instance, and what is known about how it treats them.
type Endpoint struct {
	*silence.Tracker

	instance    Instance
	protocol    Protocol
	source      telemetry.Source
	privatePath *privatepath.Matcher // nil unless HidePath has set it
	reuse       keepalive.Policy

	overlapStartTime time.Time    // zero unless the first leases preceded the end of the restore
	overlapDuration  atomic.Int64 // a time.Duration; zero until EndOverlap

	createTime   time.Duration // on the clock of the event loops
	requestCount atomic.Int64

	// Counts of connections, over all loops.
	dialCount      atomic.Int64
	openCount      atomic.Int32
	keptAliveCount atomic.Int32 // open, and have completed an exchange
	lingeringCount atomic.Int32 // not in openCount
	provenCapacity atomic.Int32 // the highest keptAliveCount so far
	// slowResponseTime is a decaying maximum of the response times on kept-alive connections.
	slowResponseTime atomic.Int64
	// mayLimitConnections means that a new connection has had to wait beside idle ones.
	mayLimitConnections atomic.Bool
	// hasRefusedConnection means that the app has closed a new connection unanswered, beside kept-alive ones.
	hasRefusedConnection atomic.Bool
	// rejectsLingering is set by stopLingeringForHandlers.
	rejectsLingering atomic.Bool
	// probingPool is the only pool that keeps another client's connection to measure the keep-alive timeout.
	probingPool atomic.Pointer[idlePool]

	mutex    sync.Mutex
	pools    []*idlePool // one for each loop that has used the endpoint
	isClosed bool
}

// NewEndpoint returns the Endpoint that every lease on instance must share. It does no I/O.
func NewEndpoint(instance Instance, protocol Protocol) *Endpoint {
	return &Endpoint{instance: instance, protocol: protocol, Tracker: silence.NewTracker(), createTime: reactor.ReadClock()}
}

// BeginOverlap must precede the first lease on an instance that is still being restored.
// The time until EndOverlap is added to each non-zero Leased.WakeDuration.
func (e *Endpoint) BeginOverlap() { e.overlapStartTime = time.Now() }

// EndOverlap records the end of the restore, unless an earlier call has, and returns the
// time since BeginOverlap. A response also calls it, because it can overtake the driver's report.
func (e *Endpoint) EndOverlap() time.Duration {
	if !e.overlapStartTime.IsZero() {
		e.overlapDuration.CompareAndSwap(0, int64(time.Since(e.overlapStartTime)))
	}
	return time.Duration(e.overlapDuration.Load())
}

// CountRequests returns the number of leases that have begun.
func (e *Endpoint) CountRequests() int64 { return e.requestCount.Load() }

// CountDials returns the number of connections that have been opened, including closed ones.
func (e *Endpoint) CountDials() int64 { return e.dialCount.Load() }

// recordResponseTime may lose a concurrent update. It writes nothing while responses are fast.
func (e *Endpoint) recordResponseTime(duration time.Duration) {
	previous := time.Duration(e.slowResponseTime.Load())
	if max(previous, duration) > maxEvictionInterval/2 {
		e.slowResponseTime.Store(int64(max(duration, previous-previous/32)))
	}
}

// Close closes the idle connections. Call it when the instance stops or exits.
// It does not block, and may be called from any goroutine, repeatedly.
func (e *Endpoint) Close() {
	e.mutex.Lock()
	pools := e.pools
	e.pools, e.isClosed = nil, true
	e.mutex.Unlock()
	for _, pool := range pools {
		pool.worker.loop.Post(pool.close)
	}
}

func (e *Endpoint) addPool(pool *idlePool) (ok bool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if !e.isClosed {
		e.pools = append(e.pools, pool)
	}
	return !e.isClosed
}

// recordRefusedConnection makes the loops share one bound on idle connections, since the app may have a limit.
// They do not from the start, because that costs dials, and each close can cancel a handler after its last byte.
func (e *Endpoint) recordRefusedConnection() {
	e.stopLingeringForHandlers()
	if e.keptAliveCount.Load() > 0 {
		e.hasRefusedConnection.Store(true)
		e.evictIdleConnections()
	}
}

// evictFromAnotherPool closes at most one idle connection, and does not wait for its loop.
func (e *Endpoint) evictFromAnotherPool(dialingPool *idlePool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, pool := range e.pools {
		if pool != dialingPool && pool.spareCount.Load() > 0 {
			pool.spareCount.Add(-1)
			pool.worker.loop.Post(pool.closeOldest)
			return
		}
	}
}

// evictIdleConnections closes one idle connection on each loop.
func (e *Endpoint) evictIdleConnections() { e.postToPools((*idlePool).closeOldest) }

func (e *Endpoint) postToPools(task func(*idlePool)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, pool := range e.pools {
		pool.worker.loop.Post(func() { task(pool) })
	}
}

func isSignaled(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

// HidePath answers clients' requests for target with 404. It must precede the first lease.
func (e *Endpoint) HidePath(target string) { e.privatePath = privatepath.NewMatcher(target) }
