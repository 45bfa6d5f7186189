package usage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protodelim"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	controllerusage "cirrus.example/cirrus/internal/controller/usage"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/checkedfile"
	"cirrus.example/cirrus/internal/util/reservedfile"
)

// fakeLedger recognizes repeated reports as a controller does.
type fakeLedger struct {
	cursor       *controllerv1.UsageCursor
	requestCount uint64
}

func (l *fakeLedger) addReport(_ context.Context, report *clusterv1.ReportUsageRequest) error {
	if cursor, isNew := controllerusage.AdvanceCursor(l.cursor, report); isNew {
		l.cursor = cursor
		for _, service := range report.Services {
			l.requestCount += service.RequestCount
		}
	}
	return nil
}

func TestRestartsDuringAnOutageNeitherLoseNorDuplicateUsage(t *testing.T) {
	path, random, ledger, lossProbability := t.TempDir(), rand.New(rand.NewPCG(1, 1)), &fakeLedger{}, 0.25
	startMeter := func() *Meter {
		meter := NewMeter(func(ctx context.Context, report *clusterv1.ReportUsageRequest) error {
			if random.Float64() < lossProbability || ledger.addReport(ctx, report) != nil || random.Float64() < lossProbability {
				return context.DeadlineExceeded
			}
			return nil
		})
		require.NoError(t, meter.LoadBacklog(path))
		return meter
	}
	meter, expectedCount := startMeter(), uint64(0)
	for range 100 {
		for index := range random.Uint64N(3 * maxServicesPerReport / 2) {
			meter.AddConsumption(naming.FormatIdentity("web", index), time.Second, 1)
			expectedCount++
		}
		if random.IntN(5) == 0 {
			require.NoError(t, meter.SaveBacklog())
			meter = startMeter()
			continue
		}
		for range 1 + random.IntN(3) {
			_ = meter.Report(t.Context())
		}
		if random.IntN(3) == 0 { // a crash
			meter = startMeter()
		}
	}
	lossProbability = 0
	require.NoError(t, meter.Report(t.Context()))
	require.Equal(t, expectedCount, ledger.requestCount)
	requireEmptyBacklog(t, path)
}

func TestOutdatedOrCorruptBacklogHidesNoLaterUsage(t *testing.T) {
	for _, isCorrupt := range []bool{false, true} {
		path, ledger := t.TempDir(), &fakeLedger{}
		meter := NewMeter(ledger.addReport)
		require.NoError(t, meter.LoadBacklog(path))
		meter.AddConsumption("web", time.Second, 1)
		require.NoError(t, meter.SaveBacklog())
		image := copyDirectory(t, path)
		for range 2 {
			meter.AddConsumption("web", time.Second, 1)
			require.NoError(t, meter.Report(t.Context()))
		}

		var expectedError error
		if isCorrupt {
			expectedError = reservedfile.ErrCorrupt
			require.NoError(t, os.Truncate(filepath.Join(image, backlogName+".1"), 40))
		}
		meter = NewMeter(ledger.addReport)
		require.ErrorIs(t, meter.LoadBacklog(image), expectedError)
		meter.AddConsumption("web", time.Second, 1)
		require.NoError(t, meter.Report(t.Context()))
		require.EqualValues(t, 4, ledger.requestCount)
	}
}

func TestCrashDuringAReportKeepsSavedUsage(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		path, ledger := t.TempDir(), &fakeLedger{}
		meter := NewMeter(func(context.Context, *clusterv1.ReportUsageRequest) error { return context.DeadlineExceeded })
		require.NoError(t, meter.LoadBacklog(path))
		for range 3 {
			meter.AddConsumption("web", time.Second, 1)
			require.Error(t, meter.Report(t.Context()))
		}

		// successor loads the file as a crash during the second report leaves it.
		successor := NewMeter(ledger.addReport)
		meter.send = func(ctx context.Context, report *clusterv1.ReportUsageRequest) error {
			if report.Sequence == 2 {
				require.NoError(t, successor.LoadBacklog(path))
				if !isDelivered {
					return context.Canceled
				}
			}
			return ledger.addReport(ctx, report)
		}
		require.Equal(t, isDelivered, meter.Report(t.Context()) == nil)
		require.NoError(t, successor.Report(t.Context()))
		require.EqualValues(t, 3, ledger.requestCount)
	}
}

func (l *fakeLedger) checkRequestCount(expectedCount uint64) error {
	if l.requestCount != expectedCount {
		return fmt.Errorf("counted %d requests, expected %d", l.requestCount, expectedCount)
	}
	return nil
}

// saveOneRequest returns the path of a backlog with one unreported request.
func saveOneRequest(t *testing.T) string {
	path, meter := t.TempDir(), NewMeter(nil)
	require.NoError(t, meter.LoadBacklog(path))
	meter.AddConsumption("web", time.Second, 1)
	require.NoError(t, meter.SaveBacklog())
	return path
}

func copyDirectory(t *testing.T, path string) string {
	copied := t.TempDir()
	require.NoError(t, os.CopyFS(copied, os.DirFS(path)))
	return copied
}

func requireEmptyBacklog(t *testing.T, path string) {
	meter := NewMeter(nil)
	require.NoError(t, meter.LoadBacklog(path))
	require.Empty(t, meter.unconfirmed)
}

// captureImage returns a function that starts a meter on the current content of path, which reports one new request.
func captureImage(t *testing.T, path string, ledger *fakeLedger) (restartFromImage func()) {
	image := copyDirectory(t, path)
	return func() {
		meter := NewMeter(ledger.addReport)
		require.NoError(t, meter.LoadBacklog(copyDirectory(t, image)))
		meter.AddConsumption("web", time.Second, 1)
		require.NoError(t, meter.Report(t.Context()))
	}
}

func TestRollbackOfTheDiskRepeatsNoUsage(t *testing.T) {
	ledger := &fakeLedger{}
	restartFromImage := captureImage(t, saveOneRequest(t), ledger)
	restartFromImage()
	require.NoError(t, ledger.checkRequestCount(2))
	restartFromImage()
	require.NoError(t, ledger.checkRequestCount(3))
}

func TestRollbackToTheBacklogOfTwoProcessesRepeatsNoUsage(t *testing.T) {
	path, ledger := saveOneRequest(t), &fakeLedger{}
	meter := NewMeter(ledger.addReport)
	require.NoError(t, meter.LoadBacklog(path))
	meter.AddConsumption("web", time.Second, 1)
	require.NoError(t, meter.SaveBacklog())
	restartFromImage := captureImage(t, path, ledger)
	require.NoError(t, meter.Report(t.Context()))
	require.NoError(t, ledger.checkRequestCount(2))
	restartFromImage()
	require.NoError(t, ledger.checkRequestCount(3))
}

func TestRollbackPastManyProcessesRepeatsNoUsage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const processCount = 40
		path, ledger := t.TempDir(), &fakeLedger{}
		for range processCount { // during an outage of the controllers
			time.Sleep(time.Second)
			meter := NewMeter(nil)
			require.NoError(t, meter.LoadBacklog(path))
			meter.AddConsumption("web", time.Second, 1)
			require.NoError(t, meter.SaveBacklog())
		}
		restartFromImage := captureImage(t, path, ledger)
		for restartCount := range uint64(20) {
			time.Sleep(time.Second)
			restartFromImage()
			require.NoError(t, ledger.checkRequestCount(processCount+restartCount+1))
		}

		meter := NewMeter(ledger.addReport)
		meter.startTime = time.Unix(1, 0)
		meter.AddConsumption("web", time.Second, 1)
		require.NoError(t, meter.Report(t.Context()))
		require.NoError(t, ledger.checkRequestCount(processCount+21), "a running process counts whatever its clock says")
	})
}

func TestBacklogOfAnEarlierReleaseIsReported(t *testing.T) {
	path, ledger := t.TempDir(), &fakeLedger{}
	var content bytes.Buffer
	_, err := protodelim.MarshalTo(&content, &clusterv1.ReportUsageRequest{
		ReporterId: "earlier", Sequence: 3, Services: []*clusterv1.ServiceUsage{{ServiceKey: "web", RequestCount: 5}},
	})
	require.NoError(t, err)
	require.NoError(t, checkedfile.Write(filepath.Join(path, "usage-v1"), content.Bytes()))
	meter := NewMeter(nil)
	require.NoError(t, meter.LoadBacklog(path))
	require.NoError(t, meter.SaveBacklog())
	require.NoFileExists(t, filepath.Join(path, "usage-v1"))
	captureImage(t, path, ledger)()
	require.NoError(t, ledger.checkRequestCount(6))
}

func TestUsageIsSavedWhileAReportIsPending(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path, ledger := t.TempDir(), &fakeLedger{}
		// successor loads the file as a crash at the end of the call leaves it.
		successor := NewMeter(ledger.addReport)
		meter := NewMeter(func(context.Context, *clusterv1.ReportUsageRequest) error {
			time.Sleep(12 * time.Second) // the call timeouts of three controllers
			require.NoError(t, successor.LoadBacklog(path))
			return context.DeadlineExceeded
		})
		require.NoError(t, meter.LoadBacklog(path))
		meter.AddConsumption("web", time.Second, 1)
		require.ErrorIs(t, meter.Report(t.Context()), context.DeadlineExceeded)
		require.NoError(t, successor.Report(t.Context()))
		require.NoError(t, ledger.checkRequestCount(1))
	})
}

func TestUsageDuringAPendingReportIsCountedOnce(t *testing.T) {
	for _, hasCrashed := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			path, ledger := t.TempDir(), &fakeLedger{}
			// successor loads the file as a crash before the delayed reply leaves it.
			successor, requestCounts := NewMeter(ledger.addReport), make(chan uint64, 1)
			meter := NewMeter(func(ctx context.Context, report *clusterv1.ReportUsageRequest) error {
				time.Sleep(8 * time.Second)
				requestCounts <- 2
				time.Sleep(10 * time.Second)
				return errors.Join(ledger.addReport(ctx, report), successor.LoadBacklog(path))
			})
			meter.CollectUsage = func() {
				if len(requestCounts) > 0 {
					meter.AddConsumption("web", time.Second, <-requestCounts)
				}
			}
			require.NoError(t, meter.LoadBacklog(path))
			meter.AddConsumption("web", time.Second, 1)
			require.NoError(t, meter.Report(t.Context()))
			requireEmptyBacklog(t, path)
			meter.send = ledger.addReport
			if hasCrashed {
				meter = successor
			}
			require.NoError(t, meter.Report(t.Context()))
			require.NoError(t, ledger.checkRequestCount(3))
		})
	}
}
