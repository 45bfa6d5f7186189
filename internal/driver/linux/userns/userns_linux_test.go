package userns

import (
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestConversionIsABijection(t *testing.T) {
	for _, ids := range []Range{firstHostID, firstHostID + (rangeCount-1)*IDCount} {
		for sandboxID := range uint32(IDCount) {
			hostID := ids.ConvertToHost(sandboxID)
			if FindRange(hostID) != ids || ids.ConvertToSandbox(hostID) != sandboxID {
				t.Fatalf("ID %d maps to %d in range %d", sandboxID, hostID, ids)
			}
		}
		require.EqualValues(t, ids, ids.ConvertToHost(DefaultID))
		require.EqualValues(t, 65534, ids.ConvertToSandbox(0))
	}
}

func TestAllocatorsWithOneFileShareNoRange(t *testing.T) {
	const testRangeCount = 8
	lockPath := filepath.Join(t.TempDir(), "lock")
	var allocators [2]*Allocator
	for index := range allocators {
		allocator, err := OpenAllocator(lockPath)
		require.NoError(t, err)
		allocator.rangeCount, allocators[index] = testRangeCount, allocator
	}
	defer allocators[1].Close()
	var ranges []Range
	for index := range testRangeCount {
		allocated, err := allocators[index%2].AllocateRange()
		require.NoError(t, err)
		require.NotContains(t, ranges, allocated)
		ranges = append(ranges, allocated)
	}
	_, err := allocators[1].AllocateRange()
	require.ErrorIs(t, err, unix.ENOSPC)

	allocators[0].ReleaseRange(ranges[0])
	reused, err := allocators[1].AllocateRange()
	require.NoError(t, err)
	require.Equal(t, ranges[0], reused)

	require.NoError(t, allocators[0].Close())
	reused, err = allocators[1].AllocateRange()
	require.NoError(t, err)
	require.Contains(t, []Range{ranges[2], ranges[4], ranges[6]}, reused)
}
