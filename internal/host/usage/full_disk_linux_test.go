package usage

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/test/harness/smalldisk"
)

func TestUsageSurvivesRestartsWithAFullDisk(t *testing.T) {
	directory, ledger := t.TempDir(), &fakeLedger{}
	fillDisk := smalldisk.Mount(t, directory, 4*reservedBacklogSize)
	for range 3 {
		meter := NewMeter(func(context.Context, *clusterv1.ReportUsageRequest) error { return context.DeadlineExceeded })
		require.NoError(t, meter.LoadBacklog(directory))
		fillDisk()
		meter.AddConsumption("web", time.Second, 1)
		require.ErrorIs(t, meter.Report(t.Context()), context.DeadlineExceeded)
	}
	successor := NewMeter(ledger.addReport)
	require.NoError(t, successor.LoadBacklog(directory))
	require.NoError(t, successor.Report(t.Context()))
	require.NoError(t, ledger.checkRequestCount(3))
}
