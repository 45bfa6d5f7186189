package dbcheck_test

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/bbolt"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/mvcc"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.uber.org/zap"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/dbcheck"
	"cirrus.example/cirrus/internal/controller/quorum"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/test/harness"
)

// Scrubs overlap the writes and compactions of createStore, which must cause no false alarm.
func init() { dbcheck.ShortenScrubInterval() }

// createStore returns the directory of a stopped store with a history of writes, deletions and
// compactions. It has records without a checksum of their own too.
func createStore(t *testing.T, stepCount int) string {
	dataDir, random := t.TempDir(), rand.New(rand.NewPCG(1, 2))
	directory := filepath.Join(dataDir, "store")
	server, err := quorum.StartStandalone(t.Context(), dataDir, "test")
	require.NoError(t, err)
	defer server.Close()
	s, err := store.Open(t.Context(), server.Client, server.IsLeader)
	require.NoError(t, err)
	defer s.Close()
	ctx, stopMonitor := context.WithCancel(t.Context())
	defer stopMonitor()
	var monitor errgroup.Group
	monitor.Go(func() error { return server.MonitorDatabase(ctx) })
	for step := range stepCount {
		key := fmt.Sprint(random.IntN(30))
		switch {
		case step%100 == 75:
			_, err = server.Client.Compact(ctx, s.GetRevision(), clientv3.WithCompactPhysical())
		case step%5 == 0:
			err = s.UsageCursors.DeleteKeys(ctx, []string{key})
		case step%5 == 1:
			_, err = server.Client.Put(ctx, "usage-cursors/"+key, "\x12\x04bare")
		default:
			storetest.Put(t, s, s.UsageCursors, key, &controllerv1.UsageCursor{ReporterId: strings.Repeat("x", 1+step%150/149*5000)})
		}
		require.NoError(t, err)
	}
	harness.WaitUntil(t, "the checksum is saved", func() bool { return dbcheck.ReadSavedRevision(directory) == s.GetRevision() })
	stopMonitor()
	require.NoError(t, monitor.Wait())
	return directory
}

// readRows returns the current records and the metadata that bbolt itself finds in a database.
func readRows(t *testing.T, path string) map[string]string {
	database, err := bbolt.Open(path, 0, &bbolt.Options{ReadOnly: true, PreLoadFreelist: true}) // That checks the structure.
	require.NoError(t, err)
	defer database.Close()
	rows := map[string]string{}
	require.NoError(t, database.View(func(tx *bbolt.Tx) error {
		return tx.ForEach(func(name []byte, bucket *bbolt.Bucket) error {
			return bucket.ForEach(func(key, value []byte) error {
				if string(name) != "key" {
					rows[string(name)+":"+string(key)] = string(value)
					return nil
				}
				pair := &mvccpb.KeyValue{}
				require.NoError(t, proto.Unmarshal(value, pair))
				rows[string(pair.Key)] = fmt.Sprint(mvcc.BytesToRev(key).Main, pair.ModRevision, string(pair.Value))
				if mvcc.IsTombstone(key) {
					delete(rows, string(pair.Key))
				}
				return nil
			})
		})
	}))
	// etcd replaces these, and works with any value that Verify accepts.
	for _, key := range []string{"confState", "term", "finishedCompactRev", "storageVersion"} {
		delete(rows, "meta:"+key)
	}
	return rows
}

var flipCount = flag.Int("flips", 2000, "number of random bits that TestFlippedBitIsDetectedOrHarmless flips")

func TestFlippedBitIsDetectedOrHarmless(t *testing.T) {
	t.Parallel()
	directory, random := createStore(t, 150), rand.New(rand.NewPCG(3, 4))
	require.NoError(t, dbcheck.Verify(directory))
	path := datadir.ToBackendFileName(directory)
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	require.NoError(t, err)
	defer file.Close()
	writeByte := func(offset int, value byte) {
		_, err := file.WriteAt([]byte{value}, int64(offset))
		require.NoError(t, err)
	}
	expected, size, detectedCount := readRows(t, path), len(bytes.TrimRight(original, "\x00")), 0
	bits := random.Perm(8 * size)[:min(*flipCount, 8*size)]
	for _, bit := range bits {
		writeByte(bit/8, original[bit/8]^1<<(bit%8))
		if dbcheck.Verify(directory) == nil {
			require.Equal(t, expected, readRows(t, path), "bit %d", bit)
		} else {
			detectedCount++
		}
		writeByte(bit/8, original[bit/8])
	}
	t.Logf("%d of %d flips in %d bytes were detected; the others were harmless", detectedCount, len(bits), size)
}

func TestBusyStoreIsNotReportedCorrupt(t *testing.T) {
	t.Parallel()
	require.NoError(t, dbcheck.Verify(createStore(t, 2000)))
}

func TestTruncationIsDetected(t *testing.T) {
	t.Parallel()
	directory := createStore(t, 150)
	for _, size := range []int64{20_000, 8192, 4096, 100, 0} {
		require.NoError(t, os.Truncate(datadir.ToBackendFileName(directory), size))
		require.ErrorIs(t, dbcheck.Verify(directory), store.ErrCorrupt, "size %d", size)
	}
	logPaths, err := filepath.Glob(filepath.Join(datadir.ToWALDir(directory), "*.wal"))
	require.NoError(t, err)
	require.NoError(t, os.Truncate(logPaths[0], 4096))
	require.ErrorIs(t, dbcheck.Verify(directory), dbcheck.ErrCorruptLog)
}

// A power loss undoes etcd's rename, and leaves the previous database with the received one's applied index.
func TestReceivedDatabaseReplacesOneWithTheSameIndex(t *testing.T) {
	t.Parallel()
	directory := createStore(t, 20)
	require.NoError(t, dbcheck.RebuildLog(directory, directory+"-discarded")) // The log now starts at the applied index.
	snapshots, err := wal.ValidSnapshotEntries(zap.NewNop(), datadir.ToWALDir(directory))
	require.NoError(t, err)
	path := datadir.ToBackendFileName(directory)
	received, err := os.ReadFile(path)
	require.NoError(t, err)
	receivedName := fmt.Sprintf("%016x.snap.db", snapshots[len(snapshots)-1].GetIndex())
	require.NoError(t, os.WriteFile(filepath.Join(datadir.ToSnapDir(directory), receivedName), received, 0o600))
	expected := readRows(t, path)
	previous, err := bbolt.Open(path, 0, nil)
	require.NoError(t, err)
	require.NoError(t, previous.Update(func(tx *bbolt.Tx) error { return tx.DeleteBucket([]byte("members")) }))
	require.NoError(t, previous.Close())

	require.NoError(t, dbcheck.Verify(directory))
	require.Equal(t, expected, readRows(t, path))
}
