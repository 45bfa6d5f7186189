package checkedfile

import (
	"bytes"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

const token = "MFRGGZDFMZTWQ2LK\n"

// listCorruptions returns data zeroed, emptied, halved, and with one bit flipped in each byte.
func listCorruptions(data []byte) [][]byte {
	corruptions := [][]byte{make([]byte, len(data)), nil, data[:len(data)/2]}
	for index := range data {
		flipped := bytes.Clone(data)
		flipped[index] ^= 1 << (index % 8)
		corruptions = append(corruptions, flipped)
	}
	return corruptions
}

func requireContent(t *testing.T, read func(string) ([]byte, error), path, expected string) {
	t.Helper()
	content, err := read(path)
	require.NoError(t, err)
	require.Equal(t, expected, string(content))
}

func TestReadDetectsCorruption(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	require.NoError(t, Write(path, []byte(token)))
	requireContent(t, Read, path, token)
	stored, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, corrupt := range listCorruptions(stored) {
		require.NoError(t, os.WriteFile(path, corrupt, 0o600))
		_, err := Read(path)
		require.ErrorIs(t, err, ErrCorrupt)
	}
}

func TestReadTextRepairsEitherCopy(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	require.NoError(t, WriteText(path, []byte(token)))
	for _, corrupt := range listCorruptions([]byte(token)) {
		for _, corruptPath := range []string{getSparePath(path), path} {
			require.NoError(t, os.WriteFile(corruptPath, corrupt, 0o600))
			requireContent(t, ReadText, path, token)
			requireContent(t, os.ReadFile, path, token)
		}
	}
}

func TestReadTextAcceptsChangesByOperator(t *testing.T) {
	path := filepath.Join(t.TempDir(), "token")
	for _, content := range []string{token, "ONSWG33OMQQHI33L\n", "a token of another length"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		requireContent(t, ReadText, path, content)
		requireContent(t, Read, getSparePath(path), content)
	}
	require.NoError(t, os.Remove(path))
	_, err := ReadText(path)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestScrubberRepairsUnreadFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "token")
		require.NoError(t, WriteText(path, []byte(token)))
		require.NoError(t, os.Truncate(path, 3))
		go RunScrubber(t.Context(), filepath.Dir(path))
		time.Sleep(scrubInterval)
		synctest.Wait()
		requireContent(t, os.ReadFile, path, token)
	})
}

func TestScrubberRewritesTheSpareCopyAfterAnOverwrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		path := filepath.Join(t.TempDir(), "token")
		require.NoError(t, WriteText(path, []byte("old")))
		require.NoError(t, OverwriteText(path, []byte(token)))
		go RunScrubber(t.Context(), filepath.Dir(path))
		time.Sleep(scrubInterval)
		synctest.Wait()
		require.NoError(t, os.Truncate(path, 3))
		requireContent(t, ReadText, path, token)
	})
}
