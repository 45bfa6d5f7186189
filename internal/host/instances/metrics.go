package instances

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/model/failure"
	servicemetrics "cirrus.example/cirrus/internal/model/metrics"
)

// Results of a restore that are not failure codes.
const (
	resultReady    = "ready"
	resultCanceled = "canceled"
)

// metrics has no label for a service, so its size is constant.
type metrics struct {
	rejections      *prometheus.CounterVec
	wakes           *prometheus.CounterVec
	restores        *prometheus.CounterVec
	restoreDuration prometheus.Histogram
	crashes, hangs  prometheus.Counter
	diversions      prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer, getTotals func() gate.Totals) metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, getValue func() int) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 { return float64(getValue()) })
	}
	addGauge("cirrus_host_services", "Services in this host's shards.", func() int { return getTotals().ServiceCount })
	addGauge("cirrus_host_instances", "Instances in any state.", func() int { return getTotals().InstanceCount })
	addGauge("cirrus_host_leases", "Open requests and streams.", func() int { return getTotals().LeaseCount })
	addGauge("cirrus_host_waiting_requests", "Requests that wait for a slot or an instance.", func() int { return getTotals().WaiterCount })
	result := metrics{
		rejections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cirrus_host_rejections_total", Help: "Requests that this host did not admit. A router may have tried another host.",
		}, []string{"code"}),
		restores: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cirrus_host_restores_total", Help: "Restores that have ended.",
		}, []string{"result"}),
		wakes: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "cirrus_host_wakes_total", Help: "Instances for whose start a request waited, by where they started from.",
		}, []string{"kind"}),
		restoreDuration: factory.NewHistogram(prometheus.HistogramOpts{
			Name:    "cirrus_host_restore_duration_seconds",
			Help:    "Time from the start of a restore until the instance is ready.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 16),
		}),
		diversions: factory.NewCounter(prometheus.CounterOpts{
			Name: "cirrus_host_diverted_requests_total", Help: "Waking requests that were sent to another replica because reads from the disk were slow.",
		}),
		hangs: factory.NewCounter(prometheus.CounterOpts{
			Name: "cirrus_host_instance_hangs_total", Help: "Instances that were retired because they did not respond.",
		}),
		crashes: factory.NewCounter(prometheus.CounterOpts{
			Name: "cirrus_host_instance_crashes_total", Help: "Instances that exited without being stopped.",
		}),
	}
	// A series that starts at zero lets rate() see its first increase.
	for _, label := range []string{resultReady, resultCanceled, failure.RestoreFailed.String(), failure.NoCapacity.String()} {
		result.restores.WithLabelValues(label)
	}
	for _, kind := range servicemetrics.WakeKinds {
		result.wakes.WithLabelValues(string(kind))
	}
	for code := failure.ServiceNotFound; code <= failure.Unavailable; code++ {
		result.rejections.WithLabelValues(code.String())
	}
	return result
}
