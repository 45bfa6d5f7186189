package artifactcheck

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// downloadTimeout bounds the time that a read waits for the downloads of a repair. Not even SIGKILL ends that wait of an app's thread.
	downloadTimeout        = 10 * time.Second
	downloadSampleInterval = 100 * time.Millisecond
)

var errTooManyWaitingReads = errors.New("too many later reads wait for a repair")

// waitForRepair is Check for a read. Its timeout omits the work on the disk, which takes long for a large artifact that is intact.
func (c *Checker) waitForRepair(ctx context.Context, key string) error {
	results, ticks := c.startCheck(key), time.Tick(downloadSampleInterval)
	for downloadTime := time.Duration(0); downloadTime < downloadTimeout; {
		select {
		case result := <-results:
			return result.Err
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-ticks:
			if _, isDownloading := c.downloadingKeys.Load(key); isDownloading {
				downloadTime += downloadSampleInterval
			}
		}
	}
	return fmt.Errorf("the repair of artifact %s has waited %v for downloads", key, downloadTimeout)
}

// waitingReads enforces driver.MaxWaitingReads. It fails the oldest read and not the newest, because
// the kernel repeats a failed readahead when the app needs its data, and reports only a second failure.
type waitingReads struct {
	mutex     sync.Mutex
	cancels   [driver.MaxWaitingReads]context.CancelCauseFunc
	nextIndex int
}

func (w *waitingReads) addRead(cancel context.CancelCauseFunc) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if cancelOldest := w.cancels[w.nextIndex]; cancelOldest != nil {
		cancelOldest(errTooManyWaitingReads)
	}
	w.cancels[w.nextIndex], w.nextIndex = cancel, (w.nextIndex+1)%len(w.cancels)
}
