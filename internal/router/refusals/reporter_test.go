package refusals

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/model/requestlog"
)

// fakeHosts are the replicas "home" and "standby" of every service.
type fakeHosts struct {
	isDown map[string]bool
	// losesResponses makes a host count a report and then fail.
	losesResponses bool
	received       map[string][]*telemetryv1.ServiceRefusals
}

func newTestReporter() (*Reporter, *fakeHosts) {
	hosts := &fakeHosts{isDown: map[string]bool{}, received: map[string][]*telemetryv1.ServiceRefusals{}}
	return &Reporter{
		Collector:    NewCollector(nil),
		ListReplicas: func(string) []string { return []string{"home", "standby"} },
		Send: func(ctx context.Context, host string, report *telemetryv1.ReportRefusalsRequest) error {
			if _, err := proto.Marshal(report); err != nil {
				return err
			}
			if hosts.isDown[host] {
				<-ctx.Done()
				return ctx.Err()
			}
			hosts.received[host] = append(hosts.received[host], proto.CloneOf(report).Services...)
			if hosts.losesResponses && len(report.Services) > 0 {
				return errors.New("connection reset")
			}
			return nil
		},
	}, hosts
}

func (h *fakeHosts) countRefusals(host string) (count uint64) {
	for _, service := range h.received[host] {
		for _, row := range service.Rows {
			count += row.Counts.Refusals["unavailable"]
		}
	}
	return count
}

func recordRefusals(reporter *Reporter, serviceKey string, count int) {
	for range count {
		reporter.Collector.RecordRefusal(&Result{
			ServiceKey: serviceKey, Head: []byte("GET /\xff HTTP/1.1\r\n\r\n"), Line: requestlog.Line{Status: 503, Outcome: "unavailable"},
		})
	}
}

func TestReportFailsOverAndWaitsOutAnOutage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reporter, hosts := newTestReporter()
		hosts.isDown["home"], hosts.isDown["standby"] = true, true
		firstTime := time.Now()
		for range 3 {
			recordRefusals(reporter, "web", 200)
			recordRefusals(reporter, "invalid\xff", 1)
			reporter.Report(t.Context())
		}
		hosts.isDown["standby"] = false
		reporter.Report(t.Context())
		reporter.Report(t.Context())
		require.EqualValues(t, 600, hosts.countRefusals("standby"))
		require.Len(t, hosts.received["standby"], 1)
		report := hosts.received["standby"][0]
		require.Equal(t, firstTime.UnixMilli(), report.FirstUnixMillis)
		require.Len(t, report.Lines, maxServiceLineCount)
		require.EqualValues(t, 600-maxServiceLineCount, report.OmittedLineCount)
		require.Zero(t, report.LastGapUnixSeconds)
		require.Empty(t, reporter.retained)
	})
}

func TestUnconfirmedReportIsNotRepeatedButBecomesAGap(t *testing.T) {
	reporter, hosts := newTestReporter()
	hosts.losesResponses = true
	recordRefusals(reporter, "web", 5)
	reporter.Report(t.Context())
	hosts.losesResponses, hosts.received["standby"] = false, nil
	reporter.Report(t.Context())
	require.EqualValues(t, 5, hosts.countRefusals("home"))
	require.NotZero(t, hosts.received["home"][1].LastGapUnixSeconds)
	require.Empty(t, reporter.retained)
}

func TestUnknownNamesAreBoundedAndDisplaceNoRetainedService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reporter, hosts := newTestReporter()
		hosts.isDown["home"], hosts.isDown["standby"] = true, true
		recordRefusals(reporter, "web", 1)
		reporter.Report(t.Context())
		for round := range 3 {
			for index := range maxServiceCount + 100 {
				recordRefusals(reporter, fmt.Sprintf("name-%d-%d", round, index), 2)
			}
			require.Len(t, reporter.Collector.batches, maxServiceCount)
			reporter.Report(t.Context())
			lineCount := 0
			for _, retained := range reporter.retained {
				lineCount += len(retained.lines)
			}
			require.Len(t, reporter.retained, maxServiceCount)
			require.LessOrEqual(t, lineCount, maxLineCount)
		}
		require.Len(t, reporter.retained["web"].rows, 1)
		time.Sleep(rowRetention + time.Minute)
		reporter.Report(t.Context())
		require.Empty(t, reporter.retained["web"].rows)
		require.NotZero(t, reporter.retained["web"].lastGapUnixSeconds)
		time.Sleep(gapRetention)
		reporter.Report(t.Context())
		require.Empty(t, reporter.retained)
	})
}

func TestRunReportsAtShutdownWithinItsTimeout(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			reporter, hosts := newTestReporter()
			hosts.isDown["home"], hosts.isDown["standby"] = isDown, isDown
			recordRefusals(reporter, "web", 1)
			ctx, cancel := context.WithCancel(t.Context())
			cancel()
			startTime := time.Now()
			reporter.Run(ctx)
			require.LessOrEqual(t, time.Since(startTime), shutdownTimeout)
			require.Equal(t, isDown, hosts.countRefusals("home") == 0)
		})
	}
}
