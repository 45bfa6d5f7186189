package report

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/history"
)

func TestLatencyCountsFromTheScheduleAndFailuresAreInfinite(t *testing.T) {
	summary := Summarize([]*history.Record{
		{Traffic: "a", Outcome: history.Complete, ScheduledTime: 1e6, StartTime: 5e6, FirstByteTime: 9e6, AppDelay: 2 * time.Millisecond},
		{Traffic: "a", Outcome: history.Complete, ScheduledTime: 1e6, StartTime: 1e6, FirstByteTime: 4e6, IsWake: true},
		{Traffic: "a", Outcome: history.PlatformError, ErrorCode: "queue_full", FirstByteTime: 1},
		{Traffic: "a", Outcome: history.Broken, IsWarmup: true},
	})
	require.Equal(t, []*Series{{"a, cold", []float64{3, math.Inf(1)}}, {"a, warm", []float64{6, math.Inf(1)}}}, summary.Series)
	require.Equal(t, map[string]int{"a: queue_full": 1, "a: broken": 1}, summary.Failures)
}
