package intern

import (
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEqualValuesShareOneCopyUntilItIsUnreferenced(t *testing.T) {
	first := ShareValue([]int{1, 2})
	require.Same(t, first, ShareValue([]int{1, 2}))
	require.Equal(t, []int{12}, *ShareValue([]int{12}))
	require.Equal(t, []uint{1, 2}, *ShareValue([]uint{1, 2}))

	require.Eventually(t, func() bool {
		runtime.GC()
		for range pointers.Range {
			return false
		}
		return true
	}, time.Minute, time.Millisecond)
}
