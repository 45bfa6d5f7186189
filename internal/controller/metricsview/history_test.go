package metricsview

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
)

func TestQueryUsesTheFinestStoredResolution(t *testing.T) {
	const day = 24 * time.Hour
	now := time.Date(2027, 1, 31, 12, 34, 56, 0, time.UTC)
	for _, test := range []struct {
		period, minStep, expectedStep time.Duration
		expectedStart                 string
	}{
		{time.Second, 0, time.Minute, "2027-01-31 12:34:00"},
		{day + time.Second, time.Second, time.Minute, "2027-01-30 12:34:00"},
		{day, 5 * time.Minute, 5 * time.Minute, "2027-01-30 12:30:00"},
		{day, 90 * time.Minute, 2 * time.Hour, "2027-01-30 12:00:00"},
		{2 * day, time.Minute, time.Hour, "2027-01-29 12:00:00"},
		{900 * day, 0, time.Hour, "2027-01-01 12:00:00"},
	} {
		query := NewQuery(now.Add(-test.period), now, test.minStep)
		require.Equal(t, test.expectedStep, query.Step, test)
		require.Equal(t, test.expectedStart, query.StartTime.UTC().Format(time.DateTime), test)
	}
}

func TestPeakAddsUpOverHostsButNotOverTime(t *testing.T) {
	newRow := func(minute int64, revision uint64, instanceCount uint32) *telemetryv1.Row {
		counts := &telemetryv1.Counts{PeakInstanceCount: instanceCount, CanceledCount: 1}
		return &telemetryv1.Row{StartUnixSeconds: 60 * minute, Revision: revision, Counts: counts}
	}
	response := Query{Step: time.Minute, IncludesPoints: true}.MergeHistories(map[string]*telemetryv1.ReadHistoryResponse{
		"a": {Rows: []*telemetryv1.Row{newRow(1, 1, 2), newRow(2, 1, 4), newRow(3, 2, 1)}},
		"b": {Rows: []*telemetryv1.Row{newRow(1, 1, 3), newRow(2, 2, 2)}, HasGap: true},
	})
	require.Equal(t, []string{"b"}, response.IncompleteHosts)
	require.Equal(t, "r2", response.Revisions[0].Revision)
	require.EqualValues(t, 2, response.Revisions[0].Metrics.PeakInstanceCount)
	require.EqualValues(t, 5, response.Revisions[1].Metrics.PeakInstanceCount)
	require.EqualValues(t, 6, response.Total.PeakInstanceCount)
	require.EqualValues(t, 5, response.Total.RequestCount)
	require.Len(t, response.Points, 3)
}
