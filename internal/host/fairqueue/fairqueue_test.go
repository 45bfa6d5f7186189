package fairqueue

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestSlotsAlternateBetweenProjectsAndThenServices(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(1)
		require.NoError(t, queue.Acquire(t.Context(), "first"))
		var order []string
		for _, serviceKey := range []string{"a.big", "a.big", "a.big", "b.big", "c.small"} {
			go func() {
				assert.NoError(t, queue.Acquire(t.Context(), serviceKey))
				order = append(order, serviceKey)
				queue.Release()
			}()
			synctest.Wait()
		}
		require.Empty(t, order)
		queue.Release()
		synctest.Wait()
		require.Equal(t, []string{"a.big", "c.small", "b.big", "a.big", "a.big"}, order)
	})
}

func TestCanceledWaiterTakesNoSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := New(1)
		require.NoError(t, queue.Acquire(t.Context(), "a"))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		require.ErrorIs(t, queue.Acquire(ctx, "b"), context.DeadlineExceeded)
		queue.Release()
		require.NoError(t, queue.Acquire(t.Context(), "c"))
	})
}
