// Package metricsview turns the hosts' counts of a service into what its tenant reads.
package metricsview

import (
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"
	"google.golang.org/protobuf/types/known/timestamppb"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/model/metrics"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/retention"
)

// clockSlack lets a client whose clock is behind ask for all of retention.MinuteMetrics by the minute.
const clockSlack = 30 * time.Minute

// Query selects a part of a service's history.
type Query struct {
	StartTime, EndTime time.Time
	Step               time.Duration
	// Revision is zero for all revisions.
	Revision       naming.Revision
	IncludesPoints bool
}

// NewQuery aligns a period that ends now with the stored rows. minStep is zero for a query without points.
func NewQuery(since, now time.Time, minStep time.Duration) Query {
	period, resolution := min(now.Sub(since), retention.Metrics), time.Minute
	if period > retention.MinuteMetrics+clockSlack || minStep > time.Hour {
		resolution = time.Hour
	}
	step := max((minStep + resolution - 1).Truncate(resolution), resolution)
	start := metrics.NewRowKey(now.Add(-period).Unix(), step, 0).StartUnixSeconds
	return Query{StartTime: time.Unix(start, 0), EndTime: now, Step: step, IncludesPoints: minStep > 0}
}

// MergeHistories adds up the answers of hosts, by host name, to the query.
func (q Query) MergeHistories(histories map[string]*telemetryv1.ReadHistoryResponse) *cirrusv1.GetMetricsResponse {
	response := &cirrusv1.GetMetricsResponse{
		StartTime: timestamppb.New(q.StartTime), EndTime: timestamppb.New(q.EndTime), Step: durationpb.New(q.Step),
	}
	rows := metrics.Table{}
	for _, host := range slices.Sorted(maps.Keys(histories)) {
		if histories[host].HasGap {
			response.IncompleteHosts = append(response.IncompleteHosts, host)
		}
		for _, row := range histories[host].Rows {
			if q.Revision == 0 || row.Revision == uint64(q.Revision) {
				metrics.MergeConcurrent(rows.EnsureRow(metrics.NewRowKey(row.StartUnixSeconds, q.Step, row.Revision)), row.Counts)
			}
		}
	}
	revisions, points, total := metrics.Table{}, metrics.Table{}, &telemetryv1.Counts{}
	for key, counts := range rows {
		metrics.MergeSequential(revisions.EnsureRow(metrics.RowKey{Revision: key.Revision}), counts)
		metrics.MergeConcurrent(points.EnsureRow(metrics.RowKey{StartUnixSeconds: key.StartUnixSeconds}), counts)
	}
	for _, row := range slices.Backward(revisions.ListRows()) {
		response.Revisions = append(response.Revisions, &cirrusv1.RevisionMetrics{
			Revision: FormatRevision(row.Revision), Metrics: describeCounts(row.Counts),
		})
	}
	for _, row := range points.ListRows() {
		metrics.MergeSequential(total, row.Counts)
		if q.IncludesPoints {
			response.Points = append(response.Points, &cirrusv1.MetricsPoint{
				StartTime: timestamppb.New(time.Unix(row.StartUnixSeconds, 0)), Metrics: describeCounts(row.Counts),
			})
		}
	}
	response.Total = describeCounts(total)
	return response
}

// FormatRevision returns "" for a request without a revision.
func FormatRevision(revision uint64) string {
	if revision == 0 {
		return ""
	}
	return naming.Revision(revision).String()
}

func describeCounts(counts *telemetryv1.Counts) *cirrusv1.Metrics {
	result := &cirrusv1.Metrics{
		RequestCount:      int64(counts.CanceledCount),
		Responses:         map[string]int64{},
		Refusals:          map[string]int64{},
		CanceledCount:     int64(counts.CanceledCount),
		Aborts:            map[string]int64{},
		Latency:           describeHistogram(counts.Latency),
		Wakes:             map[string]*cirrusv1.Distribution{},
		InstanceSeconds:   float64(counts.InstanceMillis) / 1000,
		PeakInstanceCount: int32(counts.PeakInstanceCount),
		CrashCount:        int64(counts.CrashCount),
		FailedStartCount:  int64(counts.FailedStartCount),
	}
	for index, class := range metrics.StatusClasses {
		if count := int64(getResponseCount(counts, index)); count > 0 {
			result.Responses[class], result.RequestCount = count, result.RequestCount+count
		}
	}
	for cause, count := range counts.Refusals {
		result.Refusals[cause], result.RequestCount = int64(count), result.RequestCount+int64(count)
	}
	for cause, count := range counts.Aborts {
		result.Aborts[cause] = int64(count)
	}
	for kind, histogram := range counts.Wakes {
		result.Wakes[kind] = describeHistogram(histogram)
	}
	return result
}

func getResponseCount(counts *telemetryv1.Counts, classIndex int) uint64 {
	if classIndex >= len(counts.Responses) {
		return 0
	}
	return counts.Responses[classIndex]
}

func describeHistogram(histogram *telemetryv1.Histogram) *cirrusv1.Distribution {
	if histogram == nil {
		return nil
	}
	computeMillis := func(quantile float64) float64 {
		return float64(metrics.ComputeQuantile(histogram, quantile).Microseconds()) / 1000
	}
	return &cirrusv1.Distribution{
		Count:     int64(metrics.CountSamples(histogram)),
		P50Millis: computeMillis(0.5), P90Millis: computeMillis(0.9), P99Millis: computeMillis(0.99),
	}
}
