package blobdisk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestSweepKeepsLiveYoungAndConcurrentlyRetainedBlobs(t *testing.T) {
	disk, err := Open(t.TempDir(), 0)
	require.NoError(t, err)
	for _, name := range []string{"live", "retained", "garbage"} {
		require.NoError(t, disk.Put("project", name, []byte("x")))
	}
	findLive := func() (func(project, digest string) bool, error) {
		// A deploy counts this blob after the sweep has read the artifact records.
		require.True(t, disk.Retain("project", "retained"))
		return func(_, digest string) bool { return digest == "live" }, nil
	}
	require.NoError(t, disk.Sweep(time.Hour, findLive))
	require.EqualValues(t, 3, disk.GetSize("project"))
	// A negative age stands for a wall clock that jumps forward during the sweep.
	require.NoError(t, disk.Sweep(-time.Hour, findLive))
	require.False(t, disk.Contains("project", "garbage"))
	require.EqualValues(t, 2, disk.GetSize("project"))
}
