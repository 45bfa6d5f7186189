package usage

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

func TestLostRepliesNeitherLoseNorDuplicateUsage(t *testing.T) {
	received, attemptCount := map[uint64]*clusterv1.ReportUsageRequest{}, 0
	meter := NewMeter(func(_ context.Context, report *clusterv1.ReportUsageRequest) error {
		attemptCount++
		require.LessOrEqual(t, len(report.Services), maxServicesPerReport)
		if first := received[report.Sequence]; first != nil {
			require.True(t, proto.Equal(first, report))
			return nil
		}
		received[report.Sequence] = proto.CloneOf(report)
		return context.DeadlineExceeded
	})
	var expectedCount, reportedCount uint64
	for ; expectedCount < 2500; expectedCount++ {
		meter.AddConsumption(naming.FormatIdentity("web", expectedCount), time.Second, 1)
	}
	for meter.Report(t.Context()) != nil {
		if attemptCount < 6 {
			meter.AddConsumption("0", time.Second, 1)
			expectedCount++
		}
	}
	for _, report := range received {
		for _, service := range report.Services {
			reportedCount += service.RequestCount
		}
	}
	require.Equal(t, expectedCount, reportedCount)

	attemptCount = 0
	require.NoError(t, meter.Report(t.Context()))
	require.Zero(t, attemptCount, "an idle host sends no report")
}
