package snapshots

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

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
