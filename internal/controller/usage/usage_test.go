package usage

import (
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/model/naming"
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

func TestDeletedProjectLeavesNoUsage(t *testing.T) {
	s := storetest.Open(t)
	storetest.WriteBatches(t, s, 10, storetest.PutService)
	ledger, keys := NewLedger(s), s.Usage.ListKeys()
	project, _ := naming.SplitKey(naming.ServiceIdentity(keys[0]).GetKey())
	require.NotEmpty(t, ledger.GetProjectUsage(project).WakeSamples)
	require.NoError(t, s.Usage.DeleteKeys(t.Context(), keys))
	require.Empty(t, ledger.GetProjectUsage(project).String())
}

func TestReportOfAnEarlierProcessIsCountedOnce(t *testing.T) {
	s := storetest.Open(t)
	ledger := NewLedger(s)
	for latestIndex := range maxPreviousCursorCount + 3 {
		for _, index := range []int{latestIndex, max(0, latestIndex-maxPreviousCursorCount), latestIndex} {
			services := []*clusterv1.ServiceUsage{{ServiceKey: string(naming.FormatIdentity("web.shop", 1)), RequestCount: 1}}
			require.NoError(t, ledger.AddReport(t.Context(), "host", &clusterv1.ReportUsageRequest{ReporterId: strconv.Itoa(index), Sequence: 1, Services: services}))
		}
		require.EqualValues(t, latestIndex+1, ledger.GetProjectUsage("").RequestCount)
	}
	cursor, err := s.UsageCursors.Read(t.Context(), "host")
	require.NoError(t, err)
	require.Len(t, cursor.PreviousCursors, maxPreviousCursorCount)
}
