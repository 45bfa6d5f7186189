package usage

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestProjectUsageHasTheLatestWakes(t *testing.T) {
	s := storetest.Open(t)
	storetest.WriteBatches(t, s, 1000, storetest.PutService)
	var expected, actual []int64
	for _, key := range s.Usage.ListKeys() {
		expected = append(expected, s.Usage.Get(key).WakeTimesUnixMillis...)
	}
	slices.Sort(expected)
	for _, sample := range NewLedger(s).GetProjectUsage("").WakeSamples {
		actual = append(actual, sample.Time.AsTime().UnixMilli())
	}
	require.Equal(t, expected[len(expected)-projectSampleCount:], actual)
}
