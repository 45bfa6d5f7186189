package metricsview

import (
	"math"
	"slices"

	"github.com/prometheus/client_golang/prometheus"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/model/metrics"
	"cirrus.example/cirrus/internal/model/naming"
)

// The exported buckets end at the powers of two from 1 ms to 67 s, which are bounds of stored buckets.
const firstBucketExponent, lastBucketExponent = 10, 26

// newDescription adds the label host: a sum over hosts would fall while one is unreachable, and so look like a reset.
func newDescription(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("cirrus_service_"+name, help, append([]string{"project", "service", "revision", "host"}, labels...), nil)
}

var (
	responsesMetric       = newDescription("responses_total", "Responses of the app.", "class")
	refusalsMetric        = newDescription("refusals_total", "Requests that the platform answered.", "cause")
	abortsMetric          = newDescription("aborts_total", "Responses that the platform cut short.", "cause")
	canceledMetric        = newDescription("canceled_requests_total", "Requests whose client left before a response.")
	latencyMetric         = newDescription("response_head_seconds", "Time from the arrival at a router to the app's response head.")
	wakesMetric           = newDescription("wake_seconds", "Time from the arrival of a waking request to its response head.", "kind")
	instanceSecondsMetric = newDescription("instance_seconds_total", "Running time of instances.")
	crashesMetric         = newDescription("crashes_total", "Instances that exited without being stopped.")
	failedStartsMetric    = newDescription("failed_starts_total", "Instances that never became ready.")
	unreachableMetric     = prometheus.NewDesc("cirrus_scrape_unreachable_hosts", "Hosts whose series this scrape lacks.", nil, nil)
)

// Scrape is a prometheus.Collector of the totals of one project's services.
type Scrape struct {
	// Totals has the answers by host name.
	Totals               map[string]*telemetryv1.ReadTotalsResponse
	UnreachableHostCount int
}

// Describe sends nothing, which makes Scrape an unchecked collector.
func (Scrape) Describe(chan<- *prometheus.Desc) {}

// Collect implements prometheus.Collector.
func (s Scrape) Collect(output chan<- prometheus.Metric) {
	output <- prometheus.MustNewConstMetric(unreachableMetric, prometheus.GaugeValue, float64(s.UnreachableHostCount))
	for host, response := range s.Totals {
		for identity, totals := range response.Services {
			project, service := naming.SplitKey(naming.ServiceIdentity(identity).GetKey())
			for _, row := range totals.Rows {
				series{output, []string{project, service, FormatRevision(row.Revision), host}}.emitCounts(row.Counts)
			}
		}
	}
}

// series emits the metrics of one revision on one host.
type series struct {
	output chan<- prometheus.Metric
	labels []string
}

func (s series) emitCounts(counts *telemetryv1.Counts) {
	// A series that starts at zero lets rate() see its first increase.
	for index, class := range metrics.StatusClasses {
		s.emitCounter(responsesMetric, float64(getResponseCount(counts, index)), class)
	}
	for cause, count := range counts.Refusals {
		s.emitCounter(refusalsMetric, float64(count), cause)
	}
	for cause, count := range counts.Aborts {
		s.emitCounter(abortsMetric, float64(count), cause)
	}
	for kind, histogram := range counts.Wakes {
		s.emitHistogram(wakesMetric, histogram, kind)
	}
	if counts.Latency != nil {
		s.emitHistogram(latencyMetric, counts.Latency)
	}
	s.emitCounter(canceledMetric, float64(counts.CanceledCount))
	s.emitCounter(instanceSecondsMetric, float64(counts.InstanceMillis)/1000)
	s.emitCounter(crashesMetric, float64(counts.CrashCount))
	s.emitCounter(failedStartsMetric, float64(counts.FailedStartCount))
}

func (s series) emitCounter(description *prometheus.Desc, value float64, labels ...string) {
	s.output <- prometheus.MustNewConstMetric(description, prometheus.CounterValue, value, slices.Concat(s.labels, labels)...)
}

func (s series) emitHistogram(description *prometheus.Desc, histogram *telemetryv1.Histogram, labels ...string) {
	buckets := map[float64]uint64{}
	for exponent := firstBucketExponent; exponent <= lastBucketExponent; exponent++ {
		buckets[math.Ldexp(1, exponent)/1e6] = metrics.CountUpTo(histogram, exponent)
	}
	count, sum := metrics.CountSamples(histogram), float64(histogram.SumMicros)/1e6
	s.output <- prometheus.MustNewConstHistogram(description, count, sum, buckets, slices.Concat(s.labels, labels)...)
}
