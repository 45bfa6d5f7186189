// Package activator bounds the requests that a router holds while they wait for
// an instance. It counts only: each request keeps its own bytes and timer.
package activator

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sys/cpu"
)

// Size is an amount of buffered requests.
type Size struct {
	Requests int64
	Bytes    int64
}

func (s Size) add(other Size) Size { return Size{s.Requests + other.Requests, s.Bytes + other.Bytes} }

func (s Size) exceeds(limit Size) bool { return s.Requests > limit.Requests || s.Bytes > limit.Bytes }

// Limits bound the buffer as a whole and each service's part of it.
type Limits struct {
	Total      Size
	PerService Size
}

// DefaultLimits let one service queue ten times the default max_concurrency.
var DefaultLimits = Limits{
	Total:      Size{Requests: 50_000, Bytes: 512 << 20},
	PerService: Size{Requests: 10_000, Bytes: 128 << 20},
}

// Validate rejects limits that would refuse every request.
func (l Limits) Validate() error {
	if min(l.Total.Requests, l.Total.Bytes, l.PerService.Requests, l.PerService.Bytes) <= 0 {
		return fmt.Errorf("buffer limits must be positive, but are %d requests and %d bytes in total, and %d requests and %d bytes per service",
			l.Total.Requests, l.Total.Bytes, l.PerService.Requests, l.PerService.Bytes)
	}
	return nil
}

// Every request reserves and releases, on every event loop. So the totals are
// atomic, and services share a mutex only within one of shardCount shards.
const shardCount = 256

type atomicSize struct{ requests, bytes atomic.Int64 }

func (s *atomicSize) add(change Size) Size {
	return Size{s.requests.Add(change.Requests), s.bytes.Add(change.Bytes)}
}

func (s *atomicSize) load() Size { return Size{s.requests.Load(), s.bytes.Load()} }

func storeMax(target *atomic.Int64, value int64) {
	for current := target.Load(); current < value && !target.CompareAndSwap(current, value); {
		current = target.Load()
	}
}

type shard struct {
	_        cpu.CacheLinePad
	mutex    sync.Mutex
	services map[string]Size // only services with a waiting request
}

// Buffer accounts for waiting requests. It is safe for concurrent use.
type Buffer struct {
	limits Limits
	peak   atomicSize
	shards [shardCount]shard
	_      cpu.CacheLinePad
	// total briefly includes requests that are being refused.
	total atomicSize
}

// NewBuffer returns an empty buffer.
func NewBuffer(limits Limits) *Buffer {
	buffer := &Buffer{limits: limits}
	for index := range buffer.shards {
		buffer.shards[index].services = map[string]Size{}
	}
	return buffer
}

func (b *Buffer) lockShard(service string) *shard {
	locked := &b.shards[xxhash.Sum64String(service)%shardCount]
	locked.mutex.Lock()
	return locked
}

// Reserve adds one request of byteCount bytes, unless it would exceed a limit.
// Nothing is ever evicted. For fairness, a service grows only while it holds no
// more than remains free: N flooding services get 1/(N+1) of the total each,
// and the same share stays free for all others.
func (b *Buffer) Reserve(service string, byteCount int64) bool {
	request := Size{Requests: 1, Bytes: byteCount}
	locked := b.lockShard(service)
	defer locked.mutex.Unlock()
	held := locked.services[service]
	if held.add(request).exceeds(b.limits.PerService) {
		return false
	}
	total := b.total.add(request)
	if total.add(held).exceeds(b.limits.Total) {
		b.total.add(Size{Requests: -1, Bytes: -byteCount})
		return false
	}
	locked.services[service] = held.add(request)
	storeMax(&b.peak.requests, total.Requests)
	storeMax(&b.peak.bytes, total.Bytes)
	return true
}

// Shrink lowers a reservation of reservedSize bytes to at most maxSize, and returns its new size.
// A reservedSize of zero stands for no reservation.
func (b *Buffer) Shrink(service string, reservedSize, maxSize int64) int64 {
	if maxSize < reservedSize {
		b.applyRelease(service, Size{Bytes: maxSize - reservedSize})
	}
	return min(reservedSize, maxSize)
}

// Release ends a reservation. byteCount is the argument of its Reserve, or the latest result of Shrink.
func (b *Buffer) Release(service string, byteCount int64) {
	b.applyRelease(service, Size{Requests: -1, Bytes: -byteCount})
}

// applyRelease adds request, which is negative, to the totals.
func (b *Buffer) applyRelease(service string, request Size) {
	b.total.add(request)
	locked := b.lockShard(service)
	defer locked.mutex.Unlock()
	if held := locked.services[service].add(request); held.Requests > 0 {
		locked.services[service] = held
	} else {
		delete(locked.services, service)
	}
}

// Describe implements prometheus.Collector.
func (b *Buffer) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(b, descriptions)
}

// Collect implements prometheus.Collector.
func (b *Buffer) Collect(metrics chan<- prometheus.Metric) {
	total, peak := b.total.load(), b.peak.load()
	total = Size{min(total.Requests, peak.Requests), min(total.Bytes, peak.Bytes)} // peak counts no refused request
	for _, gauge := range []struct {
		prefix, help string
		size         Size
	}{
		{"", "Current size of the activator buffer.", total},
		{"peak_", "Largest size of the activator buffer since the router started.", peak},
		{"limit_", "Limit of the activator buffer.", b.limits.Total},
		{"service_limit_", "Limit of one service's part of the activator buffer.", b.limits.PerService},
	} {
		for unit, value := range map[string]int64{"requests": gauge.size.Requests, "bytes": gauge.size.Bytes} {
			description := prometheus.NewDesc("cirrus_router_buffer_"+gauge.prefix+unit, gauge.help, nil, nil)
			metrics <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(value))
		}
	}
}
