package seal

import (
	"bytes"
	"math/rand/v2"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestKey(t testing.TB, fill byte) *Key {
	key, err := NewKey(bytes.Repeat([]byte{fill}, KeySize))
	require.NoError(t, err)
	return key
}

// convertBytes runs SealFile or OpenFile on content.
func convertBytes(t *testing.T, convert func(target, source *os.File, context string) error, content []byte, context string) ([]byte, error) {
	var files [2]*os.File
	for index := range files {
		file, err := os.CreateTemp(t.TempDir(), "")
		require.NoError(t, err)
		defer file.Close()
		files[index] = file
	}
	_, err := files[1].Write(content)
	require.NoError(t, err)
	if err := convert(files[0], files[1], context); err != nil {
		return nil, err
	}
	return os.ReadFile(files[0].Name())
}

func TestValueOpensOnlyWithItsKeyAndContext(t *testing.T) {
	key, context := newTestKey(t, 1), FormatSecretContext("shop", "TOKEN")
	sealed := key.Seal([]byte("hunter2"), context)
	require.NotContains(t, string(sealed), "hunter2")
	opened, err := key.Open(sealed, context)
	require.NoError(t, err)
	require.Equal(t, "hunter2", string(opened))

	_, err = key.Open(sealed, FormatSecretContext("other", "TOKEN"))
	require.Error(t, err)
	_, err = newTestKey(t, 2).Open(sealed, context)
	require.Error(t, err)
	for size := range sealed {
		_, err = key.Open(sealed[:size], context)
		require.Error(t, err)
	}
}

func TestFileRoundTripAtChunkBoundaries(t *testing.T) {
	key := newTestKey(t, 1)
	for _, size := range []int{0, 1, chunkSize - 1, chunkSize, chunkSize + 1, 9 * chunkSize} {
		plain := make([]byte, size)
		_, _ = rand.NewChaCha8([32]byte{}).Read(plain[:size/2]) // The second half tests holes.
		sealed, err := convertBytes(t, key.SealFile, plain, "context")
		require.NoError(t, err)
		opened, err := convertBytes(t, key.OpenFile, sealed, "context")
		require.NoError(t, err)
		require.True(t, bytes.Equal(plain, opened), "size %d", size)
	}
}

func TestDamagedFileIsRejected(t *testing.T) {
	key := newTestKey(t, 1)
	sealed, err := convertBytes(t, key.SealFile, bytes.Repeat([]byte("secret"), chunkSize/2), "context")
	require.NoError(t, err)
	require.False(t, bytes.Contains(sealed, []byte("secret")))
	flipByte := func(index int) []byte {
		damaged := bytes.Clone(sealed)
		damaged[index] ^= 0x80
		return damaged
	}
	duplicated := bytes.Clone(sealed)
	copy(duplicated[fileHeaderSize:], sealed[fileHeaderSize+chunkSize+tagSize:][:chunkSize+tagSize])
	for name, damaged := range map[string][]byte{
		"salt": flipByte(len(fileMagic)), "size": flipByte(fileHeaderSize - 8), "content": flipByte(len(sealed) / 2),
		"truncated": sealed[:len(sealed)-tagSize], "partial header": sealed[:10], "duplicated chunk": duplicated,
	} {
		_, err := convertBytes(t, key.OpenFile, damaged, "context")
		require.ErrorIs(t, err, ErrCorruptFile, name)
	}
	_, err = convertBytes(t, key.OpenFile, sealed, "other context")
	require.ErrorIs(t, err, ErrCorruptFile)
}
