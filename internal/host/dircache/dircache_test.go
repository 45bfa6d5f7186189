package dircache

import (
	"context"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func openTestCache(t *testing.T) *Cache {
	cache, err := Open(t.TempDir())
	require.NoError(t, err)
	return cache
}

func writeContent(directory string) error {
	return os.WriteFile(filepath.Join(directory, "content"), nil, 0o644)
}

func TestCallersShareOneFillThatOutlivesTheFirst(t *testing.T) {
	cache := openTestCache(t)
	var fillCount atomic.Int32
	ctx, cancel := context.WithCancel(t.Context())
	mayFinish := make(chan struct{})
	fill := func(directory string) error {
		fillCount.Add(1)
		cancel()
		<-mayFinish
		return writeContent(directory)
	}
	_, err := cache.GetOrFill(ctx, "key", fill)
	require.ErrorIs(t, err, context.Canceled)

	var callers sync.WaitGroup
	for range 20 {
		callers.Go(func() {
			handle, err := cache.GetOrFill(t.Context(), "key", fill)
			assert.NoError(t, err)
			assert.FileExists(t, filepath.Join(handle.Path, "content"))
		})
	}
	close(mayFinish)
	callers.Wait()
	require.EqualValues(t, 1, fillCount.Load())
}

func TestFailedFillLeavesNoFiles(t *testing.T) {
	cache := openTestCache(t)
	_, err := cache.GetOrFill(t.Context(), "key", func(directory string) error {
		assert.NoError(t, writeContent(directory))
		return syscall.ENOSPC
	})
	require.ErrorIs(t, err, syscall.ENOSPC)
	paths, err := filepath.Glob(cache.root + "/*/*")
	require.NoError(t, err)
	require.Empty(t, paths)
}

func TestCollectSkipsOpenHandles(t *testing.T) {
	cache := openTestCache(t)
	handle, err := cache.GetOrFill(t.Context(), "key", writeContent)
	require.NoError(t, err)
	isGarbage := func(string, time.Time) bool { return true }
	require.NoError(t, cache.Collect(isGarbage))
	require.DirExists(t, handle.Path)
	handle.Release()
	require.NoError(t, cache.Collect(isGarbage))
	require.NoDirExists(t, handle.Path)
	require.Empty(t, cache.handleCounts)
}

func TestFillSucceedsAfterRootIsDeleted(t *testing.T) {
	cache := openTestCache(t)
	require.NoError(t, os.RemoveAll(cache.root))
	_, err := cache.GetOrFill(t.Context(), "key", writeContent)
	require.NoError(t, err)
}

func TestKeyMustBeAFileName(t *testing.T) {
	for _, key := range []string{"", "..", "a/b", temporaryName} {
		_, err := openTestCache(t).GetOrFill(t.Context(), key, writeContent)
		require.ErrorContains(t, err, "not a valid file name")
	}
}

func TestOpenKeepsTheTemporaryDirectory(t *testing.T) {
	root := t.TempDir()
	require.NoError(t, os.MkdirAll(filepath.Join(root, temporaryName, "unfinished"), 0o700))
	directory, err := os.Open(filepath.Join(root, temporaryName)) // keeps the inode number from being reused
	require.NoError(t, err)
	defer directory.Close()
	before, err := directory.Stat()
	require.NoError(t, err)

	_, err = Open(root)
	require.NoError(t, err)
	after, err := os.Stat(directory.Name())
	require.NoError(t, err)
	require.True(t, os.SameFile(before, after))
	require.NoDirExists(t, filepath.Join(directory.Name(), "unfinished"))
}
