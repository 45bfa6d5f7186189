package ingress

import (
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/session"
	"cirrus.example/cirrus/internal/util/quota"
)

// ConnectionCounter counts and limits a router's client connections, so that
// descriptors remain for sessions and the witness. It is safe for concurrent use.
type ConnectionCounter struct {
	configuredLimit, descriptorLimit int64
	limit                            atomic.Int64
	count                            atomic.Int64
	emptySignal, evictionSignal      chan struct{}
	refused, evicted                 prometheus.Counter
	projects                         quota.Counter
}

// NewConnectionCounter returns a counter with the given limit. Zero selects 80%
// of the process's descriptor limit.
func NewConnectionCounter(limit int64, metrics prometheus.Registerer) (*ConnectionCounter, error) {
	var descriptors unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_NOFILE, &descriptors); err != nil {
		return nil, fmt.Errorf("read RLIMIT_NOFILE: %w", err)
	}
	if limit < 0 || uint64(limit) >= descriptors.Cur {
		return nil, fmt.Errorf("--max-connections %d must be positive and below the descriptor limit of %d", limit, descriptors.Cur)
	}
	if limit == 0 {
		limit = int64(descriptors.Cur / 5 * 4)
	}
	factory := promauto.With(metrics)
	counter := &ConnectionCounter{configuredLimit: limit, descriptorLimit: int64(descriptors.Cur), emptySignal: make(chan struct{}, 1)}
	counter.limit.Store(limit)
	counter.evictionSignal = make(chan struct{}, 1)
	counter.evicted = factory.NewCounter(prometheus.CounterOpts{Name: "cirrus_router_evicted_connections_total", Help: "Idle client connections closed near the limit."})
	counter.refused = factory.NewCounter(prometheus.CounterOpts{Name: "cirrus_router_refused_connections_total", Help: "Client connections refused at the limit."})
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cirrus_router_connection_limit", Help: "Limit on client connections."},
		func() float64 { return float64(counter.limit.Load()) })
	factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "cirrus_router_connections", Help: "Open client connections."},
		func() float64 { return float64(counter.GetCount()) })
	return counter, nil
}

// ReserveDescriptors lowers the limit so that sessionCount descriptors, and 5% for
// other uses, stay free of clients. Clients keep at least a quarter of all descriptors.
func (c *ConnectionCounter) ReserveDescriptors(sessionCount int) {
	available := c.descriptorLimit - c.descriptorLimit/20 - int64(sessionCount)
	limit := min(c.configuredLimit, max(available, c.descriptorLimit/4))
	if previous := c.limit.Swap(limit); previous == c.configuredLimit && limit < previous {
		slog.Warn("lowering the limit on client connections to reserve descriptors for sessions; raise RLIMIT_NOFILE or lower --event-loops",
			"max_connections", limit, "max_sessions", sessionCount, "descriptor_limit", c.descriptorLimit)
	}
}

// GetCount returns the number of open connections.
func (c *ConnectionCounter) GetCount() int64 { return c.count.Load() }

// WaitUntilEmpty returns when no connection is open. Only one goroutine may wait.
func (c *ConnectionCounter) WaitUntilEmpty(ctx context.Context) error {
	for c.GetCount() > 0 {
		select {
		case <-c.emptySignal:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (c *ConnectionCounter) tryAdd() bool {
	count, limit := c.count.Add(1), c.limit.Load()
	if c.needsEviction() {
		sendSignal(c.evictionSignal)
	}
	if count <= limit {
		return true
	}
	c.remove()
	c.refused.Inc()
	return false
}

func (c *ConnectionCounter) needsEviction() bool {
	limit := c.limit.Load()
	return c.count.Load() > limit-limit/evictionStartDivisor
}

func (c *ConnectionCounter) remove() {
	if c.count.Add(-1) == 0 {
		sendSignal(c.emptySignal)
	}
}

// chargeConnection reports whether a connection may serve requests. It counts against the
// project of its first service, which may hold maxHeldPerFree times as many as remain free.
// Eviction starts earlier, so only connections that have open requests or are closing can reach that limit.
func (c *ConnectionCounter) chargeConnection(charge *quota.Charge, service string) bool {
	const maxHeldPerFree = 15
	if charge.IsHeld() || service == "" {
		return true
	}
	freeCount := c.limit.Load() - c.count.Load() + 1 // count includes this connection
	project, _ := naming.SplitKey(service)
	return charge.TryAcquire(&c.projects, project, maxHeldPerFree*max(freeCount, 1))
}

func sendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}

// refuseConnection closes a connection above the limit at once. Without TLS it
// first writes a 503, which may be lost if the client is still sending.
func refuseConnection(fd int, isTLS bool) {
	if !isTLS {
		refusal := rewrite.NewRefusal(failure.QueueFull)
		refusal.Message = "the router is at its limit of client connections"
		head, body := refusal.Format(&session.RequestID{})
		_ = unix.Send(fd, fmt.Appendf(head.Text, "Connection: close\r\n\r\n%s", body), unix.MSG_NOSIGNAL)
	}
	unix.Close(fd)
}
