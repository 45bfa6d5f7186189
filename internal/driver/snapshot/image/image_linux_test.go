package image

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func writeSampleImage(tb testing.TB, data string) (path string, content []byte) {
	tb.Helper()
	path = filepath.Join(tb.TempDir(), "image")
	writer, err := Create(path)
	require.NoError(tb, err)
	_, err = writer.Write([]byte(data))
	require.NoError(tb, err)
	require.NoError(tb, writer.Finish(&State{Files: []File{{Kind: FileSocket}}}, []byte("program")))
	content, err = os.ReadFile(path)
	require.NoError(tb, err)
	return path, content
}

func verifyBytes(content []byte) error {
	_, err := verifyContent(bytes.NewReader(content), int64(len(content)))
	return err
}

func TestEveryDamagedByteAndTruncationIsDetected(t *testing.T) {
	_, content := writeSampleImage(t, "data")
	require.NoError(t, verifyBytes(content))
	for index := range content {
		require.ErrorIs(t, verifyBytes(content[:index]), ErrCorrupt)
		content[index] ^= 0x10
		require.ErrorIs(t, verifyBytes(content), ErrCorrupt, "byte %d", index)
		content[index] ^= 0x10
	}
	require.ErrorIs(t, verifyBytes(append(content, 0)), ErrCorrupt)
}

func TestOtherVersionsAndClassesAreIncompatible(t *testing.T) {
	_, content := writeSampleImage(t, "data")
	original, err := readHeader(bytes.NewReader(content), int64(len(content)))
	require.NoError(t, err)
	for expected, modify := range map[string]func(*header){
		"format version": func(fields *header) { fields.Version++ },
		"kernel class":   func(fields *header) { copy(fields.Class[:], "other") },
	} {
		fields := original
		modify(&fields)
		page, err := encodeHeader(fields)
		require.NoError(t, err)
		err = verifyBytes(append(page, content[headerSize:]...))
		require.ErrorIs(t, err, ErrIncompatible)
		require.ErrorContains(t, err, expected)
	}
}

func TestReplacedFileMustHaveTheSameContent(t *testing.T) {
	path, _ := writeSampleImage(t, "data")
	opened, err := Open(path)
	require.NoError(t, err)

	identical, _ := writeSampleImage(t, "data")
	require.NoError(t, os.Rename(identical, path))
	file, err := opened.OpenFile()
	require.NoError(t, err)
	defer file.Close()

	different, _ := writeSampleImage(t, "else")
	require.NoError(t, os.Rename(different, path))
	_, err = opened.OpenFile()
	require.ErrorIs(t, err, ErrCorrupt)
}

func FuzzOnlyTheOriginalImageVerifies(f *testing.F) {
	_, original := writeSampleImage(f, "data")
	f.Add(original)
	f.Fuzz(func(t *testing.T, content []byte) {
		require.Equal(t, bytes.Equal(content, original), verifyBytes(content) == nil)
	})
}
