package guard

import (
	"os"
	"os/exec"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallerIDsAreReadOnceUntilTheyExpire(t *testing.T) {
	child := exec.Command("sleep", "300")
	require.NoError(t, child.Start())
	pid := child.Process.Pid
	synctest.Test(t, func(t *testing.T) {
		var cache callerCache
		expected, err := cache.readIDs(pid)
		require.NoError(t, child.Process.Kill())
		require.Error(t, child.Wait())
		require.NoError(t, err)
		require.Equal(t, pid, expected.hostPID)

		actual, err := cache.readIDs(pid)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
		time.Sleep(time.Second)
		_, err = cache.readIDs(pid)
		require.ErrorIs(t, err, os.ErrNotExist)
	})
}
