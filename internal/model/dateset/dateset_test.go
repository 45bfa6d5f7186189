package dateset

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

func TestMergeRangesKeepsEveryDateWithinTheBound(t *testing.T) {
	for _, dateCount := range []int64{0, 1, maxRangeCount, 1000} {
		var ranges []*clusterv1.DateRange
		for index := range dateCount {
			date := &clusterv1.DateRange{FirstUnixSeconds: -2 * index * index, LastUnixSeconds: -2 * index * index}
			ranges = append(ranges, date, date)
		}
		merged := MergeRanges(ranges)
		require.LessOrEqual(t, len(merged), maxRangeCount)
		set := New(merged)
		for _, date := range ranges {
			require.Equal(t, date.FirstUnixSeconds, date.LastUnixSeconds)
			require.True(t, set.Contains(time.Unix(date.FirstUnixSeconds, 0)))
		}
		require.False(t, set.Contains(time.Unix(1, 0)))
		require.Equal(t, dateCount > maxRangeCount, set.Contains(time.Unix(-1, 0)))
	}
}
