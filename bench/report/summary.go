// Package report turns histories into latency tables and plots.
package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
)

// Series is a set of latencies in milliseconds, in which a failure is infinite.
type Series struct {
	Name      string
	Latencies []float64
}

// Add appends one latency.
func (s *Series) Add(latency time.Duration) {
	s.Latencies = append(s.Latencies, float64(latency)/float64(time.Millisecond))
}

// GetQuantile returns the nearest-rank quantile, or NaN for an empty series.
func (s *Series) GetQuantile(quantile float64) float64 {
	if len(s.Latencies) == 0 {
		return math.NaN()
	}
	slices.Sort(s.Latencies)
	return s.Latencies[max(0, int(math.Ceil(quantile*float64(len(s.Latencies))))-1)]
}

// Summary is the result of one run.
type Summary struct {
	// Series has, for each source of traffic, the time from the scheduled start to
	// the first response byte minus the app's delay, apart for cold and warm requests.
	Series []*Series
	// Failures counts failed operations, those of the warm-up included, by cause.
	Failures map[string]int
	// SendLag is how late the generator started operations. The latencies include it.
	SendLag Series
	// TimedCount is the number of operations after the warm-up.
	TimedCount int

	exampleErrors map[string]string
}

// Summarize merges records, which may come from several generators.
func Summarize(records []*history.Record) *Summary {
	summary := &Summary{Failures: map[string]int{}, SendLag: Series{Name: "(generator lag)"}, exampleErrors: map[string]string{}}
	type source struct {
		cold, warm   Series
		failureCount int
	}
	sources := map[string]*source{}
	for _, record := range records {
		if record.HasFailed() {
			cause := record.Traffic + ": " + cmp.Or(record.ErrorCode, string(record.Outcome))
			summary.Failures[cause]++
			summary.exampleErrors[cause] = record.Service + " " + record.Error
		}
		if record.IsWarmup {
			continue
		}
		summary.TimedCount++
		summary.SendLag.Add(time.Duration(record.StartTime - record.ScheduledTime))
		traffic := sources[record.Traffic]
		if traffic == nil {
			traffic = &source{cold: Series{Name: record.Traffic + ", cold"}, warm: Series{Name: record.Traffic + ", warm"}}
			sources[record.Traffic] = traffic
		}
		latency := time.Duration(record.FirstByteTime-record.ScheduledTime) - record.AppDelay
		switch {
		case record.HasFailed():
			traffic.failureCount++
		case record.Kind == workload.KindDeploy:
			traffic.warm.Name = record.Traffic
			traffic.warm.Add(time.Duration(record.EndTime - record.ScheduledTime))
		case record.FirstByteTime == 0: // The client aborted first.
		case record.IsWake:
			traffic.cold.Add(latency)
		default:
			traffic.warm.Add(latency)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(sources)) {
		traffic := sources[name]
		// A failure does not say whether the service was dormant, so it counts against both series.
		for _, series := range []*Series{&traffic.cold, &traffic.warm} {
			if len(series.Latencies) > 0 {
				series.Latencies = append(series.Latencies, slices.Repeat([]float64{math.Inf(1)}, traffic.failureCount)...)
				summary.Series = append(summary.Series, series)
			}
		}
	}
	return summary
}

// Print writes the latency table and the failures.
func (s *Summary) Print(output io.Writer) {
	PrintSeries(output, append(slices.Clone(s.Series), &s.SendLag))
	for _, cause := range slices.Sorted(maps.Keys(s.Failures)) {
		fmt.Fprintf(output, "FAILED %d x %s (for example %s)\n", s.Failures[cause], cause, s.exampleErrors[cause])
	}
}

// PrintSeries writes a table with the quantiles of each series.
func PrintSeries(output io.Writer, allSeries []*Series) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "latency, ms\tcount\tp50\tp90\tp99\tp99.9\tmax")
	for _, series := range allSeries {
		fmt.Fprintf(table, "%s\t%d", series.Name, len(series.Latencies))
		for _, quantile := range []float64{0.5, 0.9, 0.99, 0.999, 1} {
			fmt.Fprintf(table, "\t%.2f", series.GetQuantile(quantile))
		}
		fmt.Fprintln(table)
	}
	table.Flush()
}
