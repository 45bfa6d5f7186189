package metrics

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
)

func TestMergedQuantilesAreWithinFivePercent(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		var whole, merged telemetryv1.Counts
		parts := make([]telemetryv1.Counts, 1+random.IntN(5))
		latencies := make([]time.Duration, 1+random.IntN(2000))
		for index := range latencies {
			latencies[index] = time.Duration(math.Pow(10, 2+6*random.Float64())) * time.Microsecond
			status := 100 + random.IntN(900)
			AddResponse(&whole, status, latencies[index])
			AddResponse(&parts[random.IntN(len(parts))], status, latencies[index])
		}
		for index := range parts {
			MergeSequential(&merged, &parts[index])
		}
		require.True(t, proto.Equal(&whole, &merged))
		require.LessOrEqual(t, len(merged.Responses), len(StatusClasses))
		require.EqualValues(t, len(latencies), CountSamples(merged.Latency))
		slices.Sort(latencies)
		for _, quantile := range []float64{0.5, 0.9, 0.99} {
			exact := latencies[int(math.Ceil(quantile*float64(len(latencies))))-1]
			require.InEpsilon(t, exact, ComputeQuantile(merged.Latency, quantile), 0.05)
		}
	}
}

func TestHistogramBoundsAreInclusiveAndTakeAnyDuration(t *testing.T) {
	var histogram *telemetryv1.Histogram
	require.Zero(t, ComputeQuantile(histogram, 0.5))
	for _, duration := range []time.Duration{-time.Second, 0, 1024 * time.Microsecond, 1025 * time.Microsecond, math.MaxInt64} {
		histogram = Observe(histogram, duration)
	}
	require.EqualValues(t, 3, CountUpTo(histogram, 10))
	require.EqualValues(t, 4, CountUpTo(histogram, 11))
	require.EqualValues(t, 5, CountSamples(histogram))
}
