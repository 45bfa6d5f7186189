package telemetry

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/metrics"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/requestlog"
	"cirrus.example/cirrus/internal/model/retention"
	"cirrus.example/cirrus/test/harness/smalldisk"
)

var webSource = Source{Service: "1f_web", Revision: 1}

func flushAndCheckpoint(store *Store) {
	store.Flush()
	store.writeCheckpoint()
}

func readRequestLog(t *testing.T, store *Store) []logs.Entry {
	entries, follower, err := store.ReadRequestLog(webSource.Service)
	require.NoError(t, err)
	follower.Close()
	return entries
}

// readSum returns the sum of the rows of webSource within period, and whether the store reports a gap.
func readSum(t testing.TB, store *Store, period time.Duration) (sum *telemetryv1.Counts, hasGap bool) {
	response, err := store.ReadHistory(webSource.Service, time.Now().Add(-period), time.Minute)
	require.NoError(t, err)
	sum = &telemetryv1.Counts{}
	for _, row := range response.Rows {
		metrics.MergeSequential(sum, row.Counts)
	}
	return sum, response.HasGap
}

func requireResponseCount(t *testing.T, store *Store, period time.Duration, expectedCount int, expectsGap bool) {
	t.Helper()
	sum, hasGap := readSum(t, store, period)
	require.EqualValues(t, expectedCount, metrics.CountSamples(sum.Latency))
	require.Equal(t, expectsGap, hasGap)
}

func requireTotal(t *testing.T, store *Store, expectedCount int) {
	t.Helper()
	totals, err := store.ReadTotals(webSource.Service)
	require.NoError(t, err)
	require.Len(t, totals, 1)
	require.EqualValues(t, expectedCount, metrics.CountSamples(totals[0].Counts.Latency))
}

func TestRunStoresWithinTheFlushIntervalAndKeepsNothingOfADormantService(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		directory := t.TempDir()
		store := Open(directory)
		go store.Run(t.Context())
		endFirst, endSecond := store.TrackInstance(webSource, nil), store.TrackInstance(webSource, nil)
		store.CountWake(webSource, metrics.WakeBoot, time.Second)
		store.CountResponse(webSource, 200, time.Millisecond)
		store.LogRequest(webSource, "instance", nil, &requestlog.Line{Status: 200, Outcome: requestlog.OutcomeComplete})
		time.Sleep(time.Second)
		endFirst()
		synctest.Wait()
		files, err := filepath.Glob(filepath.Join(directory, "*", "v1", "*"))
		require.NoError(t, err)
		require.Empty(t, files, "a wake or a request caused a write")
		require.NoFileExists(t, store.writeAheadLog.path)
		time.Sleep(6 * time.Second)
		endSecond()
		time.Sleep(flushInterval)
		synctest.Wait()
		crashedDirectory := t.TempDir()
		require.NoError(t, os.CopyFS(crashedDirectory, os.DirFS(directory)))
		time.Sleep(checkpointInterval)
		synctest.Wait()
		require.Empty(t, store.activities)
		require.Empty(t, store.instances)
		require.Empty(t, store.flushed)

		restarted := Open(crashedDirectory)
		sum, _ := readSum(t, restarted, time.Hour)
		require.EqualValues(t, 8000, sum.InstanceMillis)
		require.EqualValues(t, 2, sum.PeakInstanceCount)
		require.EqualValues(t, 1, metrics.CountSamples(sum.Wakes["boot"]))
		requireTotal(t, restarted, 1)
		require.Len(t, readRequestLog(t, restarted), 1)
	})
}

func TestQueueIsBoundedAndReachesFollowersWithoutAFlush(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := Open(t.TempDir())
		_, follower, err := store.ReadRequestLog(webSource.Service)
		require.NoError(t, err)
		defer follower.Close()
		startTime := time.Now()
		store.LogRequest(webSource, "instance", nil, &requestlog.Line{})
		_, err = follower.WaitForEntries(t.Context())
		require.NoError(t, err)
		require.Equal(t, drainDelay, time.Since(startTime))
		for range drainLength {
			store.CountResponse(webSource, 200, time.Millisecond)
		}
		synctest.Wait()
		require.Empty(t, store.queue.events.responses)
		requireResponseCount(t, store, time.Hour, drainLength, false)
	})
}

func TestFileIsBoundedAndKeepsEachResolutionForItsRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, stepCount = 10 * time.Minute, 80 * 24 * 6
		files, random := history{t.TempDir()}, rand.New(rand.NewPCG(1, 2))
		store := &Store{Recorder: newRecorder(logs.BufferedStore{}), history: files}
		var maxSize int64
		for range stepCount {
			time.Sleep(interval)
			for range 20 {
				store.CountResponse(webSource, 200, time.Duration(random.Int64N(int64(time.Second))))
			}
			update := &telemetryv1.StoredRecord{Rows: store.takeActivities()[webSource.Service].rows.ListRows(), CheckpointId: newCheckpointID()}
			require.NoError(t, files.appendUpdate(webSource.Service, update, time.Now()))
			info, err := os.Stat(files.formatPath(webSource.Service))
			require.NoError(t, err)
			maxSize = max(maxSize, info.Size())
		}
		require.Less(t, maxSize, int64(400<<10))
		require.NoError(t, files.compactFile(webSource.Service, time.Now()))
		for _, period := range []time.Duration{retention.MinuteMetrics - interval, retention.Metrics} {
			requireResponseCount(t, store, period, 20*int(period/interval+1), false)
		}
		content, err := files.readFile(webSource.Service)
		require.NoError(t, err)
		require.InDelta(t, 30*24+24*5, len(content.Rows), 20)
		requireTotal(t, store, 20*stepCount)
	})
}

func TestDamageLosesOneRecordAndIsReportedForItsPeriod(t *testing.T) {
	for name, damageFile := range map[string]func([]byte) []byte{
		"torn":    func(data []byte) []byte { return data[:len(data)-9] },
		"corrupt": func(data []byte) []byte { data[len(data)-9] ^= 4; return data },
		"zeroed": func(data []byte) []byte {
			clear(data[bytes.IndexByte(data, '\n')+1:])
			return data
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := Open(t.TempDir())
				storeResponse := func() {
					store.CountResponse(webSource, 200, time.Millisecond)
					flushAndCheckpoint(store)
				}
				storeResponse()
				storeResponse()
				path := store.history.formatPath(webSource.Service)
				data, err := os.ReadFile(path)
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(path, damageFile(data), 0o600))
				requireResponseCount(t, store, time.Hour, 1, true)
				storeResponse()
				time.Sleep(2 * time.Hour)
				storeResponse()
				for range 2 {
					requireResponseCount(t, store, 3*time.Hour, 3, true)
					requireResponseCount(t, store, time.Hour, 1, false)
					requireTotal(t, store, 3)
					require.NoError(t, store.history.compactFile(webSource.Service, time.Now()))
				}
			})
		})
	}
}

func TestFailedWriteBecomesAGap(t *testing.T) {
	directory := t.TempDir()
	store := Open(directory)
	path := store.history.formatPath(webSource.Service)
	require.NoError(t, os.Symlink("missing/file", path))
	store.CountResponse(webSource, 200, time.Millisecond)
	flushAndCheckpoint(store)
	requireResponseCount(t, store, time.Hour, 0, true)
	require.NoError(t, os.Remove(path))
	store.Flush()
	requireResponseCount(t, Open(directory), time.Hour, 0, true)
}

func TestStoreOpensOnAFullDisk(t *testing.T) {
	directory := t.TempDir()
	fillDisk := smalldisk.Mount(t, directory, 1<<20)
	require.NoError(t, os.WriteFile(filepath.Join(directory, "other"), []byte("other"), 0o600))
	fillDisk()
	store := Open(directory)
	store.CountResponse(webSource, 200, time.Millisecond)
	store.Flush()
	requireResponseCount(t, store, time.Hour, 1, false)
	store.writeCheckpoint()
	requireResponseCount(t, store, time.Hour, 0, true)
}

func TestCrashDuringACheckpointRepeatsNothing(t *testing.T) {
	const roundCount, roundLength = 12, maxLinesPerFlush
	for name, interruptCheckpoint := range map[string]func(*Store){
		"before it":       func(*Store) {},
		"after the lines": func(store *Store) { store.requestLog.Flush() },
		"after the rows":  func(store *Store) { _ = store.writeRows(webSource.Service) },
		"after both":      (*Store).writeCheckpoint,
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			store := Open(directory)
			for round := range roundCount { // The lines exceed one buffer, so some are written early.
				for range roundLength {
					store.CountResponse(webSource, 200, time.Millisecond)
					store.LogRequest(webSource, "instance", nil, &requestlog.Line{Head: requestlog.Head("id GET /" + strings.Repeat("a", 120))})
				}
				if store.Flush(); round == 0 {
					store.writeCheckpoint()
				}
			}
			logged, err := os.ReadFile(store.writeAheadLog.path)
			require.NoError(t, err)
			interruptCheckpoint(store)
			require.NoError(t, os.WriteFile(store.writeAheadLog.path, append(logged, "m1:torn"...), 0o600))
			for range 2 {
				restarted := Open(directory)
				requireResponseCount(t, restarted, time.Hour, roundCount*roundLength, false)
				requireTotal(t, restarted, roundCount*roundLength)
				require.Len(t, readRequestLog(t, restarted), roundCount*roundLength)
			}
		})
	}
}

func TestReaderSeesEachResponseOnceDuringFlushes(t *testing.T) {
	store := Open(t.TempDir())
	done := make(chan struct{})
	var flusher sync.WaitGroup
	flusher.Go(func() {
		for {
			select {
			case <-done:
				return
			default:
				flushAndCheckpoint(store)
			}
		}
	})
	defer flusher.Wait()
	defer close(done)
	for count := 1; count <= 300; count++ {
		store.CountResponse(webSource, 200, time.Millisecond)
		requireResponseCount(t, store, time.Hour, count, false)
	}
}

func TestDeletedAndExpiredServicesHaveNoFiles(t *testing.T) {
	directory := t.TempDir()
	store := Open(directory)
	recordRequests := func(services ...naming.ServiceIdentity) {
		for _, service := range services {
			store.CountResponse(Source{service, 1}, 200, time.Millisecond)
			store.LogRequest(Source{service, 1}, "instance", nil, &requestlog.Line{})
		}
		flushAndCheckpoint(store)
	}
	recordRequests("deleted", "expired", "dormant")
	store.Delete([]naming.ServiceIdentity{"deleted"})
	recordRequests("deleted") // A stream can outlast its service.
	for service, age := range map[naming.ServiceIdentity]time.Duration{"expired": 31 * 24 * time.Hour, "dormant": 29 * 24 * time.Hour} {
		for _, path := range []string{store.history.formatPath(service), store.requestLog.ListPaths(service)[0]} {
			require.NoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-age)))
		}
	}
	store.deleteExpiredFiles()
	files, err := filepath.Glob(filepath.Join(directory, "*", "v1", "*"))
	require.NoError(t, err)
	require.Equal(t, []string{store.history.formatPath("dormant")}, files)
}

// testdata/v1 is in the first format of the metrics, the request log and the write-ahead log, which every later release must read.
func TestStoredFormatOpens(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS("testdata/v1")))
	store := Open(directory)
	sum, hasGap := readSum(t, store, time.Since(time.Unix(1, 0)))
	assert.False(t, hasGap)
	assert.Equal(t, []uint64{0, 1, 0, 0, 1}, sum.Responses)
	assert.InEpsilon(t, 300*time.Millisecond, metrics.ComputeQuantile(sum.Latency, 0.99), 0.05)
	assert.InEpsilon(t, 40*time.Millisecond, metrics.ComputeQuantile(sum.Wakes["resume"], 0.5), 0.05)
	assert.Equal(t, map[string]uint64{"no_capacity": 3}, sum.Refusals)
	assert.EqualValues(t, 1, sum.CrashCount)
	entries := readRequestLog(t, store)
	require.Len(t, entries, 2)
	line, err := requestlog.Decode(entries[0].Text)
	require.NoError(t, err)
	assert.Equal(t, requestlog.Head("00ff GET /cart "), line.Head)
}

func TestTotalsHaveNothingThatACrashCanLose(t *testing.T) {
	store := Open(t.TempDir())
	store.CountResponse(webSource, 200, time.Millisecond)
	flushAndCheckpoint(store)
	// A FIFO blocks the next flush until it has a reader, as a slow disk would.
	require.NoError(t, os.Remove(store.writeAheadLog.path))
	require.NoError(t, syscall.Mkfifo(store.writeAheadLog.path, 0o600))
	store.CountResponse(webSource, 200, time.Millisecond)
	requireResponseCount(t, store, time.Hour, 2, false)
	var flush sync.WaitGroup
	flush.Go(store.Flush)
	require.Eventually(t, func() bool { return len(store.copyActivity(webSource.Service).rows) == 0 }, time.Minute, time.Millisecond)
	requireTotal(t, store, 1)
	requireResponseCount(t, store, time.Hour, 2, false)

	_, err := os.ReadFile(store.writeAheadLog.path)
	require.NoError(t, err)
	flush.Wait()
	requireTotal(t, store, 2)
	requireResponseCount(t, store, time.Hour, 2, false)
}
