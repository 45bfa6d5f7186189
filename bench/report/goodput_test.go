package report

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
	"cirrus.example/cirrus/bench/workload"
)

func TestGoodputCountsAResponseWhenItEnds(t *testing.T) {
	records := []*history.Record{
		{Outcome: history.Complete, ScheduledTime: 9e8, FirstByteTime: 11e8, EndTime: 12e8},
		{Outcome: history.PlatformError, ScheduledTime: 1e8, EndTime: 15e7},
		{Outcome: history.DeadlineExceeded, ScheduledTime: 1e9, EndTime: 2e9},
		{Outcome: history.Complete, ScheduledTime: 2e9, FirstByteTime: 3e9, EndTime: 3e9},
	}
	for _, record := range records {
		record.Traffic, record.Kind = "a", workload.KindRequest
	}
	require.Equal(t, []*GoodputRow{
		{Traffic: "a", End: time.Second, Served: Series{Latencies: []float64{200}}, Refused: Series{Latencies: []float64{50}}},
		{Traffic: "a", Start: time.Second, End: 2 * time.Second, LostCount: 1, CompletedCount: 1},
	}, ComputeGoodput(records, 0, []time.Duration{0, time.Second, 2 * time.Second}))
}
