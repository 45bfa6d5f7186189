package backup

import (
	"io/fs"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFailedWriteLeavesNoKeyFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "key")
	createWithFailingWrites := func() error {
		var limit syscall.Rlimit
		require.NoError(t, syscall.Getrlimit(syscall.RLIMIT_FSIZE, &limit))
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 10, Max: limit.Max}))
		err := CreateKeyFile(path)
		require.NoError(t, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &limit))
		return err
	}
	require.ErrorIs(t, createWithFailingWrites(), syscall.EFBIG)
	require.NoError(t, CreateKeyFile(path))

	require.ErrorIs(t, createWithFailingWrites(), fs.ErrExist)
	_, err := LoadKey(path)
	require.NoError(t, err)
}
