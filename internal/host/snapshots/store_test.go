package snapshots

import (
	"bytes"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/model/artifact"
)

const testSnapshotSize = 10_000

var (
	keyA = artifact.ComputeDigest([]byte("a"))
	keyB = artifact.ComputeDigest([]byte("b"))
)

func openTestStore(t *testing.T, directory string, verifier *fakedriver.Driver) *Store {
	dataKey, err := seal.NewKey(make([]byte, seal.KeySize))
	require.NoError(t, err)
	store, err := Open(Config{Directory: directory, Verifier: verifier, DataKey: dataKey})
	require.NoError(t, err)
	return store
}

func createSnapshot(t *testing.T, store *Store, key string, secrets ...string) {
	require.NoError(t, store.Create(key, func(outputPath string, encryptionKey driver.EncryptionKey) error {
		spec := driver.BuildSpec{OutputPath: outputPath, EncryptionKey: encryptionKey, Environment: []string{strings.Repeat(".", testSnapshotSize)}, Secrets: secrets}
		return store.config.Verifier.(*fakedriver.Driver).BuildSnapshot(t.Context(), spec)
	}))
}

func acquireSnapshot(t *testing.T, store *Store, key string) *Handle {
	handle, err := store.Acquire(t.Context(), key)
	require.NoError(t, err)
	return handle
}

func TestSnapshotIsVerifiedOnceUntilItsFileChanges(t *testing.T) {
	for _, secrets := range [][]string{nil, {"hunter2"}} {
		verifier := &fakedriver.Driver{}
		store := openTestStore(t, t.TempDir(), verifier)
		createSnapshot(t, store, keyA, secrets...)
		acquireSnapshot(t, store, keyA).Release()
		acquireSnapshot(t, store, keyA).Release()
		require.EqualValues(t, 1, verifier.VerifyCount.Load())

		require.NoError(t, os.Truncate(store.formatPath(keyA), testSnapshotSize/2))
		_, err := store.Acquire(t.Context(), keyA)
		require.ErrorIs(t, err, ErrNotFound)
		require.NoFileExists(t, store.formatPath(keyA))
	}
}

func TestLateLoadKeepsTheVerifiedEntry(t *testing.T) {
	verifier := &fakedriver.Driver{}
	store := openTestStore(t, t.TempDir(), verifier)
	createSnapshot(t, store, keyA)
	first := acquireSnapshot(t, store, keyA)
	first.HasLastRestoreFailed.Store(true)
	first.Release()

	// A concurrent Acquire found no entry before the first load ended, and starts its own afterwards.
	require.NoError(t, store.load(keyA, first.binaryKey))
	require.True(t, acquireSnapshot(t, store, keyA).HasLastRestoreFailed.Load())
	require.EqualValues(t, 1, verifier.VerifyCount.Load())
}

func TestSnapshotSurvivesTransferOnlyUnderItsOwnKey(t *testing.T) {
	source, target := openTestStore(t, t.TempDir(), &fakedriver.Driver{}), openTestStore(t, t.TempDir(), &fakedriver.Driver{})
	createSnapshot(t, source, keyA, "hunter2", "line 1\nline 2")
	var exported bytes.Buffer
	require.NoError(t, source.Export(keyA, &exported))
	for _, key := range []string{keyA, keyB} {
		require.NoError(t, target.Import(key, bytes.NewReader(exported.Bytes())))
	}
	require.Equal(t, []string{"hunter2", "line 1\nline 2"}, acquireSnapshot(t, target, keyA).Snapshot.ListSecrets())
	_, err := target.Acquire(t.Context(), keyB)
	require.ErrorIs(t, err, ErrNotFound)
}

func TestWorkingSetSurvivesRestartAndIsCollectedWithItsSnapshot(t *testing.T) {
	directory := t.TempDir()
	store := openTestStore(t, directory, &fakedriver.Driver{})
	for _, key := range []string{keyA, keyB} {
		createSnapshot(t, store, key)
		require.NoError(t, os.WriteFile(acquireSnapshot(t, store, key).WorkingSetPath, nil, 0o600))
	}
	store = openTestStore(t, directory, &fakedriver.Driver{})
	require.False(t, store.HasClassChanged())
	require.NoError(t, store.Collect(func(key string, _ time.Time) bool { return key == keyB }))
	require.FileExists(t, store.formatWorkingSetPath(keyA))
	require.NoFileExists(t, store.formatWorkingSetPath(keyB))
}

func TestCollectSkipsSnapshotsInUse(t *testing.T) {
	store := openTestStore(t, t.TempDir(), &fakedriver.Driver{})
	createSnapshot(t, store, keyA)
	createSnapshot(t, store, keyB)
	acquireSnapshot(t, store, keyA)
	require.NoError(t, store.Collect(func(string, time.Time) bool { return true }))
	require.FileExists(t, store.formatPath(keyA))
	require.NoFileExists(t, store.formatPath(keyB))
}

func TestChangeOfCompatibilityClassDiscardsSnapshots(t *testing.T) {
	directory := t.TempDir()
	before := openTestStore(t, directory, &fakedriver.Driver{Class: "1"})
	createSnapshot(t, before, keyA)
	acquireSnapshot(t, openTestStore(t, directory, &fakedriver.Driver{Class: "1"}), keyA)
	_, err := openTestStore(t, directory, &fakedriver.Driver{Class: "2"}).Acquire(t.Context(), keyA)
	require.ErrorIs(t, err, ErrNotFound)
	require.NoFileExists(t, before.formatPath(keyA))
}

func TestKeyCannotNameAnotherFile(t *testing.T) {
	store := openTestStore(t, t.TempDir(), &fakedriver.Driver{})
	for _, key := range []string{"", "../a", "a/../b"} {
		require.ErrorContains(t, store.Export(key, &bytes.Buffer{}), "lowercase hexadecimal")
		require.ErrorContains(t, store.Import(key, &bytes.Buffer{}), "lowercase hexadecimal")
	}
}

func TestClassChangeOutlastsRestartsUntilItIsComplete(t *testing.T) {
	directory := t.TempDir()
	openTestStore(t, directory, &fakedriver.Driver{Class: "1"})
	openTestStore(t, directory, &fakedriver.Driver{Class: "2"})
	restarted := openTestStore(t, directory, &fakedriver.Driver{Class: "2"})
	require.True(t, restarted.HasClassChanged())
	restarted.CompleteClassChange()
	require.False(t, openTestStore(t, directory, &fakedriver.Driver{Class: "2"}).HasClassChanged())
}
