package quota

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachProjectLeavesAQuarterOfWhatWasFree(t *testing.T) {
	pool := NewPool(1024)
	acquireAll := func(project string) (count int64) {
		for pool.TryAcquire(project, 1) {
			count++
		}
		return count
	}
	require.Equal(t, []int64{768, 192, 48}, []int64{acquireAll("a"), acquireAll("b"), acquireAll("c")})
	pool.Release("a", 768)
	pool.Release("c", 48)
	require.EqualValues(t, 576, acquireAll("b"))
	require.Len(t, pool.accounts, 1)
}

func TestExcessStopsOnlyItsProject(t *testing.T) {
	pool := NewPool(1024)
	pool.AddUsage("large", 5000)
	pool.AddUsage("small", 10)
	require.True(t, pool.IsExceeded("large"))
	require.False(t, pool.IsExceeded("small"))
}
