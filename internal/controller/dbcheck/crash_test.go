package dbcheck_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.uber.org/zap"

	"cirrus.example/cirrus/internal/controller/dbcheck"
	"cirrus.example/cirrus/internal/controller/quorum"
)

const lastKey = "usage-cursors/last"

// writeLastRecord adds lastKey to the stopped store in directory, and then reverts the given subdirectory.
func writeLastRecord(t *testing.T, directory, revertedDirectory string) {
	image := filepath.Join(t.TempDir(), "image")
	require.NoError(t, os.CopyFS(image, os.DirFS(revertedDirectory)))
	server, err := quorum.StartStandalone(t.Context(), filepath.Dir(directory), "test")
	require.NoError(t, err)
	_, err = server.Client.Put(t.Context(), lastKey, "\x12\x04last")
	server.Close()
	require.NoError(t, err)
	require.NoError(t, os.RemoveAll(revertedDirectory))
	require.NoError(t, os.Rename(image, revertedDirectory))
}

func requireRecoveredLastRecord(t *testing.T, directory string) {
	server, err := quorum.StartStandalone(t.Context(), filepath.Dir(directory), "test")
	require.NoError(t, err)
	defer server.Close()
	response, err := server.Client.Get(t.Context(), lastKey)
	require.NoError(t, err)
	require.Len(t, response.Kvs, 1)
}

func TestDatabaseAheadOfLogIsNotCorrupt(t *testing.T) {
	t.Parallel()
	directory := createStore(t, 20)
	writeLastRecord(t, directory, datadir.ToWALDir(directory))
	require.ErrorIs(t, dbcheck.Verify(directory), dbcheck.ErrLogBehind)
	require.NoError(t, dbcheck.RebuildLog(directory, directory+"-discarded"))
	require.NoError(t, dbcheck.Verify(directory))
	requireRecoveredLastRecord(t, directory)
}

// etcd syncs neither the commit index nor the database before it answers a write.
func TestRecoveryKeepsEntriesAboveStoredCommitIndex(t *testing.T) {
	t.Parallel()
	directory := createStore(t, 20)
	writeLastRecord(t, directory, datadir.ToSnapDir(directory))
	log, err := wal.Open(zap.NewNop(), datadir.ToWALDir(directory), &walpb.Snapshot{})
	require.NoError(t, err)
	_, state, _, err := log.ReadAll()
	require.NoError(t, err)
	state.Commit = new(state.GetCommit() - 1)
	require.NoError(t, log.Save(state, nil))
	require.NoError(t, log.Close())
	requireRecoveredLastRecord(t, directory)
}
