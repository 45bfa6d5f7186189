package nodes

import (
	"context"
	"time"
)

// minReadInterval limits the linearizable reads to 100 a second, whatever the number of nodes.
const minReadInterval = 10 * time.Millisecond

// readBatcher lets concurrent callers share one linearizable read.
type readBatcher struct {
	read func(context.Context) (int64, error)
	// nextBatch hands out a batch whose read has not started yet.
	nextBatch chan *readBatch
}

type readBatch struct {
	done chan struct{}
	err  error
}

func newReadBatcher(read func(context.Context) (int64, error)) *readBatcher {
	return &readBatcher{read: read, nextBatch: make(chan *readBatch)}
}

// waitForRead returns the result of a read that started after the call.
func (b *readBatcher) waitForRead(ctx context.Context) error {
	select {
	case batch := <-b.nextBatch:
		select {
		case <-batch.done:
			return batch.err
		case <-ctx.Done():
		}
	case <-ctx.Done():
	}
	return ctx.Err()
}

func (b *readBatcher) run(ctx context.Context) {
	for {
		batch := &readBatch{done: make(chan struct{})}
		select {
		case b.nextBatch <- batch:
		case <-ctx.Done():
			return
		}
		for closing := time.After(minReadInterval); closing != nil; {
			select {
			case b.nextBatch <- batch:
			case <-closing:
				closing = nil
			}
		}
		_, batch.err = b.read(ctx)
		close(batch.done)
	}
}
