package dispatch

import (
	"context"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"cirrus.example/cirrus/internal/model/failure"
)

var latencyBounds = [...]float64{.00025, .0005, .001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 10}

type histogram struct {
	counts [len(latencyBounds) + 1]uint64
	sum    time.Duration
}

// counters belong to one loop, so counting touches no shared cache line. No
// label names a service or a host: the number of series is constant.
type counters struct {
	responsesByClass [10]uint64
	failures         [failure.DeadlineExceeded + 1]uint64
	warm, wake       histogram

	invalidRequests, canceledRequests uint64
	requestBytes, responseBytes       uint64
	failovers, silences               uint64
	throttledRequests                 uint64
	openRequests, sessions            uint64
}

func (c *counters) recordResponse(status int) { c.responsesByClass[status/100%10]++ }

func (c *counters) recordFailure(code failure.Code) {
	if code == failure.None || int(code) >= len(c.failures) {
		code = failure.HostLost
	}
	c.failures[code]++
}

func (c *counters) recordLatency(latency time.Duration, isWake bool) {
	target := &c.warm
	if isWake {
		target = &c.wake
	}
	index, _ := slices.BinarySearch(latencyBounds[:], latency.Seconds())
	target.counts[index]++
	target.sum += latency
}

// Describe implements prometheus.Collector.
func (g *Group) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(g, descriptions)
}

// Collect implements prometheus.Collector.
func (g *Group) Collect(metrics chan<- prometheus.Metric) {
	s := scrape{metrics: metrics}
	if g.visitDispatchers(context.Background(), func(d *Dispatcher) {
		d.counters.sessions = uint64(len(d.sessions))
		d.counters.failovers, d.counters.throttledRequests = d.scheduler.FailoverCount, d.scheduler.QueuedCount
		s.loops = append(s.loops, d.counters)
	}) != nil {
		return
	}
	const counter, gauge = prometheus.CounterValue, prometheus.GaugeValue
	for class := 1; class <= 5; class++ {
		s.emitSum("responses_total", "Final responses and upgrades by status class.", counter, prometheus.Labels{"class": strconv.Itoa(class) + "xx"},
			func(c *counters) uint64 { return c.responsesByClass[class] })
	}
	for code := failure.None + 1; code <= failure.DeadlineExceeded; code++ {
		s.emitSum("errors_total", "Requests that the platform refused or aborted.", counter, prometheus.Labels{"code": code.String()},
			func(c *counters) uint64 { return c.failures[code] })
	}
	s.emitSum("invalid_requests_total", "Requests that were malformed, oversized or too slow.", counter, nil, func(c *counters) uint64 { return c.invalidRequests })
	s.emitSum("canceled_requests_total", "Requests that the client ended.", counter, nil, func(c *counters) uint64 { return c.canceledRequests })
	s.emitSum("request_body_bytes_total", "Body bytes from clients.", counter, nil, func(c *counters) uint64 { return c.requestBytes })
	s.emitSum("response_body_bytes_total", "Body bytes from apps.", counter, nil, func(c *counters) uint64 { return c.responseBytes })
	s.emitSum("failovers_total", "Lease requests sent elsewhere because the home was unusable.", counter, nil, func(c *counters) uint64 { return c.failovers })
	s.emitSum("session_silences_total", "Times that a session stopped answering.", counter, nil, func(c *counters) uint64 { return c.silences })
	s.emitSum("throttled_requests_total", "Requests that waited in their service's queue.", counter, nil, func(c *counters) uint64 { return c.throttledRequests })
	s.emitSum("open_requests", "Open requests and streams.", gauge, nil, func(c *counters) uint64 { return c.openRequests })
	s.emitSum("sessions", "Open or connecting sessions to hosts.", gauge, nil, func(c *counters) uint64 { return c.sessions })
	metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("cirrus_router_active_event_loops", "Event loops that the present load needs.", nil, nil),
		gauge, float64(g.dispatchers[0].loop.CountActiveLoops()))
	s.emitLatency(false, func(c *counters) *histogram { return &c.warm })
	s.emitLatency(true, func(c *counters) *histogram { return &c.wake })
}

// scrape sums copies of every loop's counters.
type scrape struct {
	metrics chan<- prometheus.Metric
	loops   []counters
}

func (s *scrape) emitSum(name, help string, kind prometheus.ValueType, labels prometheus.Labels, getValue func(*counters) uint64) {
	var sum uint64
	for index := range s.loops {
		sum += getValue(&s.loops[index])
	}
	s.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc("cirrus_router_"+name, help, nil, labels), kind, float64(sum))
}

func (s *scrape) emitLatency(isWake bool, getHistogram func(*counters) *histogram) {
	var count uint64
	var sum time.Duration
	buckets := map[float64]uint64{}
	for loopIndex := range s.loops {
		source := getHistogram(&s.loops[loopIndex])
		var cumulative uint64
		for index, bound := range latencyBounds {
			cumulative += source.counts[index]
			buckets[bound] += cumulative
		}
		count, sum = count+cumulative+source.counts[len(latencyBounds)], sum+source.sum
	}
	description := prometheus.NewDesc("cirrus_router_response_head_seconds", "Time from the request head to the app's response head.",
		nil, prometheus.Labels{"wake": strconv.FormatBool(isWake)})
	s.metrics <- prometheus.MustNewConstHistogram(description, count, sum.Seconds(), buckets)
}
