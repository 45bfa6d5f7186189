package image

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

var testKey = pagefile.Key{1}

func writeSampleImage(t *testing.T, modifyHeader func(*header)) (path string) {
	t.Helper()
	path = filepath.Join(t.TempDir(), "image")
	writer, err := Create(path, testKey)
	require.NoError(t, err)
	modifyHeader(&writer.header)
	require.NoError(t, writer.Finish(&State{Files: []File{{Kind: FileSocket}}}, []byte("program")))
	return path
}

func TestOtherVersionsAndClassesAreIncompatible(t *testing.T) {
	for expected, modify := range map[string]func(*header){
		"format version": func(fields *header) { fields.Version++ },
		"kernel class":   func(fields *header) { copy(fields.Class[:], "other") },
	} {
		_, err := Open(writeSampleImage(t, modify), testKey)
		require.ErrorIs(t, err, ErrIncompatible)
		require.ErrorContains(t, err, expected)
	}
}

func TestReplacedFileMustBeACopy(t *testing.T) {
	path := writeSampleImage(t, func(*header) {})
	opened, err := Open(path, testKey)
	require.NoError(t, err)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path, content, 0o600))
	reader, err := opened.OpenReader()
	require.NoError(t, err)
	defer reader.Close()

	require.NoError(t, os.Rename(writeSampleImage(t, func(*header) {}), path))
	_, err = opened.OpenReader()
	require.ErrorIs(t, err, ErrCorrupt)
}
