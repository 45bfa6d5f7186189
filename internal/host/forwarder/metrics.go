package forwarder

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

var (
	sessionsMetric = prometheus.NewDesc("cirrus_host_sessions", "Open sessions from routers.", nil, nil)
	dialsMetric    = prometheus.NewDesc("cirrus_host_app_connections_opened_total", "Connections opened to instances.", nil, nil)
	resendsMetric  = prometheus.NewDesc("cirrus_host_requests_resent_total", "Requests sent on a new connection because the app had closed one without reading them.", nil, nil)
	streamsMetric  = prometheus.NewDesc("cirrus_host_forwarded_streams_total", "Finished session streams.", []string{"outcome"}, nil)
)

// collector sums the counters of all loops, which share no cache line on the request path.
type collector []*worker

func (c collector) Describe(descriptions chan<- *prometheus.Desc) {
	prometheus.DescribeByCollect(c, descriptions)
}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	metrics <- prometheus.MustNewConstMetric(sessionsMetric, prometheus.GaugeValue, c.sumCounters(func(w *worker) *atomic.Int64 { return &w.sessionCount }))
	metrics <- prometheus.MustNewConstMetric(dialsMetric, prometheus.CounterValue, c.sumCounters(func(w *worker) *atomic.Int64 { return &w.dialCount }))
	metrics <- prometheus.MustNewConstMetric(resendsMetric, prometheus.CounterValue, c.sumCounters(func(w *worker) *atomic.Int64 { return &w.resendCount }))
	for outcome := range OutcomeCount {
		count := c.sumCounters(func(w *worker) *atomic.Int64 { return &w.outcomeCounts[outcome] })
		metrics <- prometheus.MustNewConstMetric(streamsMetric, prometheus.CounterValue, count, outcome.String())
	}
}

func (c collector) sumCounters(selectCounter func(*worker) *atomic.Int64) (sum float64) {
	for _, w := range c {
		sum += float64(selectCounter(w).Load())
	}
	return sum
}
