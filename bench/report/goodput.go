package report

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
)

// GoodputRow describes the requests of one source of traffic that were scheduled in one period.
type GoodputRow struct {
	Traffic    string
	Start, End time.Duration
	// Served has the latencies of complete responses, and Refused the times until a platform error.
	Served, Refused Series
	// LostCount counts the other failures, such as client timeouts.
	LostCount int
	// CompletedCount counts the responses that ended in the period, whenever they were scheduled.
	CompletedCount int
}

// ComputeGoodput divides the requests of records into periods. boundaries are
// increasing offsets from startTime, which is in Unix nanoseconds.
func ComputeGoodput(records []*history.Record, startTime int64, boundaries []time.Duration) []*GoodputRow {
	rowsByTraffic := map[string][]*GoodputRow{}
	findRow := func(traffic string, unixTime int64) *GoodputRow {
		if rowsByTraffic[traffic] == nil {
			for index := 1; index < len(boundaries); index++ {
				rowsByTraffic[traffic] = append(rowsByTraffic[traffic], &GoodputRow{Traffic: traffic, Start: boundaries[index-1], End: boundaries[index]})
			}
		}
		for _, row := range rowsByTraffic[traffic] {
			if offset := time.Duration(unixTime - startTime); offset >= row.Start && offset < row.End {
				return row
			}
		}
		return &GoodputRow{}
	}
	for _, record := range records {
		if record.Kind != workload.KindRequest {
			continue
		}
		switch row := findRow(record.Traffic, record.ScheduledTime); {
		case record.Outcome == history.Complete:
			row.Served.Add(time.Duration(record.FirstByteTime-record.ScheduledTime) - record.AppDelay)
			findRow(record.Traffic, record.EndTime).CompletedCount++
		case record.Outcome == history.PlatformError:
			row.Refused.Add(time.Duration(record.EndTime - record.ScheduledTime))
		case record.HasFailed():
			row.LostCount++
		}
	}
	rows := slices.Concat(slices.Collect(maps.Values(rowsByTraffic))...)
	slices.SortStableFunc(rows, func(a, b *GoodputRow) int { return cmp.Compare(a.Traffic, b.Traffic) })
	return slices.DeleteFunc(rows, func(row *GoodputRow) bool { return row.countOffered()+row.CompletedCount == 0 })
}

func (r *GoodputRow) countOffered() int {
	return len(r.Served.Latencies) + len(r.Refused.Latencies) + r.LostCount
}

// PrintGoodput writes a table of rows.
func PrintGoodput(output io.Writer, rows []*GoodputRow) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "traffic\tperiod\toffered/s\tgoodput/s\tserved p50\tp99\tmax\trefused\tp99\tmax\tlost")
	for _, row := range rows {
		seconds := (row.End - row.Start).Seconds()
		fmt.Fprintf(table, "%s\t%v-%v\t%.0f\t%.0f\t%.1f\t%.1f\t%.0f\t%d\t%.0f\t%.0f\t%d\n", row.Traffic, row.Start, row.End,
			float64(row.countOffered())/seconds, float64(row.CompletedCount)/seconds,
			row.Served.GetQuantile(0.5), row.Served.GetQuantile(0.99), row.Served.GetQuantile(1),
			len(row.Refused.Latencies), row.Refused.GetQuantile(0.99), row.Refused.GetQuantile(1), row.LostCount)
	}
	table.Flush()
}
