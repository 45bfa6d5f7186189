package forwarder

import (
	"cmp"
	"context"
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
	IsBusy() bool
	IsForkingServer() bool
	ForksPerConnection() bool
	WaitForWorker(client netip.AddrPort)
	WatchForCrash(client netip.AddrPort) driver.CrashWatch
	CountUnreadBytes(client netip.AddrPort) (int, error)
	CountUnsentBytes(client netip.AddrPort) int
	WatchReads(client netip.AddrPort) (driver.ReadWatch, error)
}

// EndpointConfig holds the settings of an instance's revision. Every field is optional.
type EndpointConfig struct {
	Protocol Protocol
	// IsPerRequest gives each request a new connection.
	IsPerRequest    bool
	ShutdownTimeout time.Duration
	History         *keepalive.History
	// OnReuseDisabled follows the first call of History.DisableReuse, on no event loop.
	OnReuseDisabled func()
	// OnLimitLowered follows each History.LowerLimitPermanently that changes the limit, on no event loop.
	OnLimitLowered func(limit int32)
}

// Endpoint holds the connections to one instance, and what is known about how it treats them.
type Endpoint struct {
	*silence.Tracker

	instance    Instance
	source      telemetry.Source
	secrets     *telemetry.Secrets
	config      EndpointConfig
	privatePath *privatepath.Matcher // nil unless HidePath has set it

	overlapStartTime time.Time    // zero unless the first leases preceded the end of the restore
	overlapDuration  atomic.Int64 // a time.Duration; zero until EndOverlap

	createTime   time.Duration // on the clock of the event loops
	requestCount atomic.Int64

	// Counts of connections, over all loops.
	dialCount    atomic.Int64
	openCount    atomic.Int32
	keptCount    atomic.Int32 // open, have been in a pool, and are not draining
	maxKeptCount atomic.Int32 // the highest keptCount so far

	isCheckingStarvation atomic.Bool
	retiredCount         atomic.Int64 // the highest retired appConn.dialNumber
	lastRetirementTime   atomic.Int64 // a time.Duration: when a retired connection was last closed

	mutex      sync.Mutex
	pools      []*idlePool // one for each loop that has used the endpoint
	isClosed   bool
	isStopping bool
}

// NewEndpoint returns the Endpoint that every lease on instance must share. It does no I/O.
func NewEndpoint(instance Instance, config EndpointConfig) *Endpoint {
	if config.History == nil {
		config.History = new(keepalive.History)
	}
	config.ShutdownTimeout = cmp.Or(config.ShutdownTimeout, driver.DefaultGracePeriod)
	return &Endpoint{instance: instance, config: config, Tracker: silence.NewTracker(), createTime: reactor.ReadClock()}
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

// CloseIdleConnections follows the last lease. It leaves the connections that may hold a request body to
// DrainConnections or Close. It does not block, and may be called from any goroutine, repeatedly.
func (e *Endpoint) CloseIdleConnections() { e.closePools(false) }

// Close is CloseIdleConnections for an instance that stops or has exited. The other connections follow within maxBodyRetention.
func (e *Endpoint) Close() { e.closePools(true) }

func (e *Endpoint) closePools(isStopping bool) {
	e.mutex.Lock()
	isStopping = isStopping || e.isStopping
	e.isClosed, e.isStopping = true, isStopping
	e.mutex.Unlock()
	e.postToPools(nil, func(pool *idlePool) { pool.close(isStopping) })
}

// DrainConnections follows CloseIdleConnections and precedes a suspension, which no connection survives.
// It asks the app to close those that may hold a request body, and returns when it has, or when ctx ends.
func (e *Endpoint) DrainConnections(ctx context.Context) {
	const maxPollInterval = 100 * time.Millisecond
	for interval := time.Millisecond; e.config.Protocol == ProtocolH2C && e.openCount.Load() > 0; interval = min(2*interval, maxPollInterval) {
		e.postToPools(nil, (*idlePool).releaseAllConnections)
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		}
	}
}

func (e *Endpoint) addPool(pool *idlePool) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pools, pool.isClosed, pool.isStopping = append(e.pools, pool), e.isClosed, e.isStopping
}

// lowerLimitTemporarily follows a sign that the app cannot serve openCount connections at once.
func (e *Endpoint) lowerLimitTemporarily(openCount int32) {
	e.config.History.LowerLimitTemporarily(openCount, reactor.ReadClock())
	e.postToPools(nil, (*idlePool).closeAboveBounds)
}

// postToPools runs task on the loop of each pool but exemptPool, which may be nil. It does not wait.
func (e *Endpoint) postToPools(exemptPool *idlePool, task func(*idlePool)) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, pool := range e.pools {
		if pool != exemptPool {
			pool.worker.loop.Post(func() { task(pool) })
		}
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
