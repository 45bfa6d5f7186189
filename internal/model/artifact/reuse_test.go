package artifact

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// extractDirectory uploads directory and extracts it again.
func extractDirectory(t *testing.T, directory, baseDirectory string) (output string, writtenPaths []string, blobCount int64) {
	store, output := &memoryStore{}, t.TempDir()
	source, _ := uploadDirectory(t, directory, store)
	var fetchCount atomic.Int64
	writtenPaths, err := Extract(t.Context(), func(ctx context.Context, digest string) ([]byte, error) {
		fetchCount.Add(1)
		return store.fetchBlob(ctx, digest)
	}, source.Digest, output, baseDirectory)
	require.NoError(t, err)
	return output, writtenPaths, fetchCount.Load() - 1
}

func statFile(t *testing.T, directory, path string) fs.FileInfo {
	info, err := os.Lstat(filepath.Join(directory, path))
	require.NoError(t, err)
	return info
}

func TestExtractionFromABaseEqualsAFullDownload(t *testing.T) {
	const changedPath = "modules/5/50.js"
	flipFirstByte := func(directory, path string) error {
		modified := statFile(t, directory, path).ModTime()
		path = filepath.Join(directory, path)
		content, err := os.ReadFile(path)
		content[0]++
		return errors.Join(err, os.WriteFile(path, content, 0), os.Chtimes(path, modified, modified))
	}
	touchFile := func(directory, path string) error {
		return os.Chtimes(filepath.Join(directory, path), time.Time{}, statFile(t, directory, path).ModTime().Add(time.Microsecond))
	}
	for name, test := range map[string]struct {
		change            func(source, base string) error
		expectedBlobCount int64
	}{
		"nothing":            {func(_, _ string) error { return nil }, 0},
		"content":            {func(source, _ string) error { return flipFirstByte(source, changedPath) }, 1},
		"start of two blobs": {func(source, _ string) error { return flipFirstByte(source, "large") }, 1},
		"mode":               {func(source, _ string) error { return os.Chmod(filepath.Join(source, changedPath), 0o755) }, 0},
		"time":               {func(source, _ string) error { return touchFile(source, changedPath) }, 0},
		"time of two blobs":  {func(source, _ string) error { return touchFile(source, "large") }, 0},
		"truncation":         {func(source, _ string) error { return os.Truncate(filepath.Join(source, "large"), maxChunkSize) }, 1},
		"removal":            {func(source, _ string) error { return os.Remove(filepath.Join(source, changedPath)) }, 0},
		"corrupt base":       {func(_, base string) error { return flipFirstByte(base, "large") }, 1},
		"truncated base":     {func(_, base string) error { return os.Truncate(filepath.Join(base, changedPath), 0) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			source := writeSmallFiles(t, 400)
			writeRandomFile(t, source, "large", maxChunkSize+1)
			base, _, _ := extractDirectory(t, source, "")
			require.NoError(t, test.change(source, base))
			expectedBase := describeTree(t, base)

			downloaded, _, _ := extractDirectory(t, source, "")
			output, writtenPaths, blobCount := extractDirectory(t, source, base)
			require.Equal(t, test.expectedBlobCount, blobCount)
			require.Equal(t, describeTree(t, source), describeTree(t, output))
			require.Equal(t, expectedBase, describeTree(t, base))
			for path, description := range describeTree(t, output) {
				info, previous := statFile(t, output, path), statFile(t, base, path)
				require.Equal(t, statFile(t, downloaded, path).ModTime(), info.ModTime(), path)
				require.NotEqual(t, os.SameFile(previous, info), slices.Contains(writtenPaths, filepath.Join(output, path)), path)
				if info.Mode().IsRegular() && blobCount == 0 {
					require.Equal(t, description == expectedBase[path], os.SameFile(previous, info), path)
				}
			}
		})
	}
}

func TestExtractionFollowsNoSymbolicLinkOfTheBase(t *testing.T) {
	source := t.TempDir()
	writeRandomFile(t, source, "outer/inner/file", 100)
	otherTenant, _, _ := extractDirectory(t, source, "")
	for _, linkPath := range []string{"outer", "outer/inner", "outer/inner/file"} {
		base := t.TempDir()
		require.NoError(t, os.MkdirAll(filepath.Dir(filepath.Join(base, linkPath)), 0o755))
		require.NoError(t, os.Symlink(filepath.Join(otherTenant, linkPath), filepath.Join(base, linkPath)))
		_, _, blobCount := extractDirectory(t, source, base)
		require.EqualValues(t, 1, blobCount, linkPath)
	}
}
