package snapshots

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/fakedriver"
)

func TestScrubReadsUnchangedFileAndDeletesCorruptOne(t *testing.T) {
	for _, secrets := range [][]string{nil, {"hunter2"}} {
		verifier := &fakedriver.Driver{}
		store := openTestStore(t, t.TempDir(), verifier)
		createSnapshot(t, store, keyA, secrets...)
		acquireSnapshot(t, store, keyA).Release()
		require.NoError(t, store.Scrub(keyA))
		acquireSnapshot(t, store, keyA).Release()
		require.EqualValues(t, 2, verifier.VerifyCount.Load(), "the scrub verifies the file, and the wake after it does not")

		require.NoError(t, os.Truncate(store.formatPath(keyA), testSnapshotSize/2))
		require.ErrorIs(t, store.Scrub(keyA), ErrNotFound)
		require.NoFileExists(t, store.formatPath(keyA))
		require.NoError(t, store.Scrub(keyA))
	}
}

type historySnapshot struct {
	driver.Snapshot
	history string
}

func (s *historySnapshot) CopyHistory(previous driver.Snapshot) {
	s.history = previous.(*historySnapshot).history
}

type historyVerifier struct{ Verifier }

func (v historyVerifier) OpenSnapshot(path string, key driver.EncryptionKey) (driver.Snapshot, error) {
	opened, err := v.Verifier.OpenSnapshot(path, key)
	return &historySnapshot{Snapshot: opened}, err
}

func TestScrubKeepsTheHistoryOfWakes(t *testing.T) {
	store := openTestStore(t, t.TempDir(), &fakedriver.Driver{})
	createSnapshot(t, store, keyA)
	store.config.Verifier = historyVerifier{store.config.Verifier}
	handle := acquireSnapshot(t, store, keyA)
	original := handle.Snapshot.(*historySnapshot)
	original.history = "status 503"
	handle.Release()

	require.NoError(t, store.Scrub(keyA))
	renewed := acquireSnapshot(t, store, keyA).Snapshot.(*historySnapshot)
	require.NotSame(t, original, renewed)
	require.Equal(t, original.history, renewed.history)
}
