package nodes

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
)

// readResult is an error only so that it reaches the callers that shared the read.
type readResult struct{ startedAt time.Time }

func (readResult) Error() string { return "read result" }

func TestCallersShareOnlyReadsThatStartAfterTheirCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readCount := 0
		batcher := newReadBatcher(func(context.Context) (int64, error) {
			readCount++
			defer time.Sleep(15 * time.Millisecond)
			return 0, readResult{startedAt: time.Now()}
		})
		go batcher.run(t.Context())
		var callers sync.WaitGroup
		for range 1000 {
			callers.Go(func() {
				calledAt := time.Now()
				var result readResult
				assert.ErrorAs(t, batcher.waitForRead(t.Context()), &result)
				assert.False(t, result.startedAt.Before(calledAt))
			})
			time.Sleep(time.Millisecond)
		}
		callers.Wait()
		assert.LessOrEqual(t, readCount, 41)
	})
}
