package snapshots

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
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
	keyC = artifact.ComputeDigest([]byte("c"))
	keyD = artifact.ComputeDigest([]byte("d"))
)

func openTestStore(t *testing.T, directory string, verifier *fakedriver.Driver) *Store {
	dataKey, err := seal.NewKey(make([]byte, seal.KeySize))
	require.NoError(t, err)
	store, err := Open(Config{Directory: directory, Verifier: verifier, DataKey: dataKey, MaxDecryptedBytes: 2.5 * testSnapshotSize})
	require.NoError(t, err)
	return store
}

func createSnapshot(t *testing.T, store *Store, key string, secrets ...string) {
	require.NoError(t, store.Create(key, secrets, func(outputPath string) error {
		environment := append([]string{strings.Repeat(".", testSnapshotSize)}, secrets...)
		return store.config.Verifier.(*fakedriver.Driver).BuildSnapshot(t.Context(), driver.BuildSpec{OutputPath: outputPath, Environment: environment})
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

func TestSecretsAreEncryptedOnDiskAndSurviveTransfer(t *testing.T) {
	source, target := openTestStore(t, t.TempDir(), &fakedriver.Driver{}), openTestStore(t, t.TempDir(), &fakedriver.Driver{})
	createSnapshot(t, source, keyA, "hunter2", "line 1\nline 2")
	var exported bytes.Buffer
	require.NoError(t, source.Export(keyA, &exported))
	require.NoError(t, target.Import(keyA, &exported))
	for _, store := range []*Store{source, target} {
		require.Equal(t, []string{"hunter2", "line 1\nline 2"}, acquireSnapshot(t, store, keyA).Secrets)
		paths, err := filepath.Glob(store.config.Directory + "/*/*")
		require.NoError(t, err)
		require.Len(t, paths, 1)
		content, err := os.ReadFile(paths[0])
		require.NoError(t, err)
		require.NotContains(t, string(content), "hunter2")
	}
}

func TestUnusedDecryptedSnapshotsAreEvictedInOrderOfUse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		verifier := &fakedriver.Driver{}
		store := openTestStore(t, t.TempDir(), verifier)
		for _, key := range []string{keyA, keyB, keyC, keyD} {
			createSnapshot(t, store, key, "hunter2")
		}
		defer acquireSnapshot(t, store, keyA).Release()
		for _, key := range []string{keyB, keyC, keyB, keyD} {
			acquireSnapshot(t, store, key).Release()
		}
		synctest.Wait()
		require.EqualValues(t, 3, verifier.OpenCount.Load())
		evictedKey, err := parseKey(keyC)
		require.NoError(t, err)
		require.NotContains(t, store.verified, evictedKey)

		acquireSnapshot(t, store, keyC).ReleaseForEviction()
		require.NotContains(t, store.verified, evictedKey)

		store.ShrinkDecrypted()
		synctest.Wait()
		require.EqualValues(t, 2, verifier.OpenCount.Load())
	})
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

func BenchmarkDecryptIntoMemory(b *testing.B) {
	const size = 200 << 20
	dataKey, keyError := seal.NewKey(make([]byte, seal.KeySize))
	plain, plainError := createMemoryFile()
	sealed, sealedError := os.CreateTemp(b.TempDir(), "")
	require.NoError(b, errors.Join(keyError, plainError, sealedError))
	defer sealed.Close()
	_, err := plain.Write(bytes.Repeat([]byte{1}, size))
	require.NoError(b, errors.Join(err, dataKey.SealFile(sealed, plain, ""), plain.Close()))
	b.SetBytes(size)
	for b.Loop() {
		target, err := createMemoryFile()
		require.NoError(b, err)
		require.NoError(b, dataKey.OpenFile(target, sealed, ""))
		b.StopTimer()
		target.Close()
		b.StartTimer()
	}
}
