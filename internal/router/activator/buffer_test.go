package activator

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReserveEnforcesEachLimit(t *testing.T) {
	buffer := NewBuffer(Limits{Total: Size{Requests: 4, Bytes: 300}, PerService: Size{Requests: 2, Bytes: 100}})
	for index, step := range []struct {
		service   string
		byteCount int64
		expected  bool
	}{
		{"a", 101, false}, {"a", 90, true}, {"a", 11, false}, {"a", 5, true}, {"a", 1, false},
		{"b", 100, true}, {"c", 100, true}, {"d", 1, false},
	} {
		require.Equal(t, step.expected, buffer.Reserve(step.service, step.byteCount), "step %d", index)
	}
	buffer.Release("a", 5)
	require.False(t, buffer.Reserve("d", 11))
	buffer.Release("a", 90)
	buffer.Release("b", 100)
	buffer.Release("c", 100)
	require.Empty(t, buffer.services)
	require.Zero(t, buffer.total)
	require.Equal(t, Size{Requests: 4, Bytes: 295}, buffer.peak)
}

func TestFloodingServicesLeaveAShareFree(t *testing.T) {
	limit := Size{Requests: 1000, Bytes: 1 << 30}
	buffer := NewBuffer(Limits{Total: limit, PerService: limit})
	for index := range 9000 {
		buffer.Reserve(fmt.Sprint("flood-", index%9), 1)
	}
	for _, held := range buffer.services {
		require.InDelta(t, 100, held.Requests, 1)
	}
	for index := range 99 {
		require.True(t, buffer.Reserve(fmt.Sprint("other-", index), 1))
	}
}
