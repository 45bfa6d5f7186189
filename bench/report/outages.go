package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
)

const (
	// minOutageFailureCount keeps one failure of a rarely used service from counting as a long outage.
	minOutageFailureCount = 3
	printedOutageCount    = 5
)

// Outage is a run of consecutive failed requests to one service. Times are Unix nanoseconds.
type Outage struct {
	Service string
	// EndTime is that of the next response if HasRecovered, and otherwise that of the last failure.
	StartTime, EndTime int64
	FailureCount       int
	HasRecovered       bool
}

// GetDuration returns the time from StartTime to EndTime.
func (o Outage) GetDuration() time.Duration { return time.Duration(o.EndTime - o.StartTime) }

// FindOutages returns the outages in records, longest first.
func FindOutages(records []*history.Record) (outages []Outage) {
	requestsByService := map[string][]*history.Record{}
	for _, record := range records {
		if record.Kind == workload.KindRequest && record.Outcome != history.Aborted {
			requestsByService[record.Service] = append(requestsByService[record.Service], record)
		}
	}
	for service, requests := range requestsByService {
		slices.SortFunc(requests, func(a, b *history.Record) int { return cmp.Compare(a.StartTime, b.StartTime) })
		current := Outage{Service: service}
		for index, request := range requests {
			current.EndTime, current.HasRecovered = request.EndTime, !request.HasFailed()
			if request.HasFailed() {
				current.StartTime = cmp.Or(current.StartTime, request.StartTime)
				current.FailureCount++
			}
			if current.HasRecovered || index == len(requests)-1 {
				if current.FailureCount >= minOutageFailureCount {
					outages = append(outages, current)
				}
				current = Outage{Service: service}
			}
		}
	}
	slices.SortFunc(outages, func(a, b Outage) int { return cmp.Compare(b.GetDuration(), a.GetDuration()) })
	return outages
}

// PrintOutages writes the first few outages, with their start relative to firstTime.
func PrintOutages(output io.Writer, outages []Outage, firstTime int64) {
	for index, outage := range outages[:min(printedOutageCount, len(outages))] {
		fmt.Fprintf(output, "OUTAGE %d of %d: %s failed %d requests from %.1f s for %.1f s, recovered: %t\n", index+1, len(outages),
			outage.Service, outage.FailureCount, time.Duration(outage.StartTime-firstTime).Seconds(), outage.GetDuration().Seconds(), outage.HasRecovered)
	}
}
