package reservedfile

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTornWriteLeavesThePreviousValue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "value")
	values := []string{"\n first", "", strings.Repeat("above the reserved size", 100), "short"}
	for _, value := range values {
		file, err := Open(path, 256)
		require.NoError(t, err)
		require.NoError(t, file.Write([]byte(value)))
		reopened, err := Open(path, 256)
		require.NoError(t, err)
		require.Equal(t, value, string(reopened.GetContent()))
	}
	require.NoError(t, os.Truncate(path+".0", int64(len("cirrus-reserved 1 4 5 00000000\nsh"))))
	file, err := Open(path, 256)
	require.NoError(t, err)
	require.Equal(t, values[2], string(file.GetContent()))

	require.NoError(t, os.Truncate(path+".1", 100))
	file, err = Open(path, 256)
	require.ErrorIs(t, err, ErrCorrupt)
	require.NoError(t, file.Write([]byte("repaired")))
	file, err = Open(path, 256)
	require.NoError(t, err)
	require.Equal(t, "repaired", string(file.GetContent()))
}
