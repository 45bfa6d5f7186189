package seal

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"
)

func newTestKey(t testing.TB, fill byte) *Key {
	key, err := NewKey(bytes.Repeat([]byte{fill}, KeySize))
	require.NoError(t, err)
	return key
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

func TestSnapshotKeyDependsOnDataKeyAndName(t *testing.T) {
	derived := newTestKey(t, 1).DeriveSnapshotKey("a")
	require.Equal(t, derived, newTestKey(t, 1).DeriveSnapshotKey("a"))
	require.NotEqual(t, derived, newTestKey(t, 1).DeriveSnapshotKey("b"))
	require.NotEqual(t, derived, newTestKey(t, 2).DeriveSnapshotKey("a"))
}
