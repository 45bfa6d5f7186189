package activator

import (
	"crypto/rand"
	"fmt"
	"sync"
	"sync/atomic"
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
	for index := range buffer.shards {
		require.Empty(t, buffer.shards[index].services)
	}
	require.Zero(t, buffer.total.load())
	require.Equal(t, Size{Requests: 4, Bytes: 295}, buffer.peak.load())
}

func TestFloodingServicesLeaveAShareFree(t *testing.T) {
	limit := Size{Requests: 1000, Bytes: 1 << 30}
	buffer := NewBuffer(Limits{Total: limit, PerService: limit})
	for index := range 9000 {
		buffer.Reserve(fmt.Sprint("flood-", index%9), 1)
	}
	for index := range buffer.shards {
		for _, held := range buffer.shards[index].services {
			require.InDelta(t, 100, held.Requests, 1)
		}
	}
	for index := range 99 {
		require.True(t, buffer.Reserve(fmt.Sprint("other-", index), 1))
	}
}

func TestConcurrentReservationsStayWithinTheLimit(t *testing.T) {
	limit := Size{Requests: 100, Bytes: 1 << 30}
	buffer := NewBuffer(Limits{Total: limit, PerService: limit})
	var reservedCount atomic.Int64
	var loops sync.WaitGroup
	for range 8 {
		loops.Go(func() {
			for range 1000 {
				if buffer.Reserve(rand.Text(), 1) {
					reservedCount.Add(1)
				}
			}
		})
	}
	loops.Wait()
	require.Equal(t, limit.Requests, reservedCount.Load())
	require.Equal(t, Size{Requests: 100, Bytes: 100}, buffer.total.load())
	require.Equal(t, limit.Requests, buffer.peak.load().Requests)
}

// BenchmarkReserve gives each CPU its own service, with batches as an event loop has them.
func BenchmarkReserve(b *testing.B) {
	const batchSize = 32
	buffer := NewBuffer(DefaultLimits)
	b.RunParallel(func(iterations *testing.PB) {
		service := rand.Text()
		for count := 1; iterations.Next(); count++ {
			if buffer.Reserve(service, 100); count%batchSize == 0 {
				for range batchSize {
					buffer.Release(service, 100)
				}
			}
		}
	})
}
