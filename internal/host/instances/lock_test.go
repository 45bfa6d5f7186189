package instances

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCallerThatWasPausedAfterReadingTheClockGetsNoEarlierTime(t *testing.T) {
	var shell Shell
	shell.config.ReadClock = func() time.Duration {
		shell.config.ReadClock = func() time.Duration { return time.Hour }
		shell.lockCore() // another caller, during the pause
		shell.mutex.Unlock()
		return time.Second
	}
	require.Equal(t, time.Hour, shell.lockCore())
}

func TestCallerThatWaitedForTheMutexGetsTheTimeAfterTheWait(t *testing.T) {
	var shell Shell
	var readCount atomic.Int64
	var holder sync.WaitGroup
	defer holder.Wait()
	shell.config.ReadClock = func() time.Duration {
		switch count := readCount.Add(1); {
		case count < 3:
			return time.Second
		case count == 3:
			holder.Go(shell.mutex.Unlock)
		}
		return time.Hour
	}
	shell.mutex.Lock()
	require.Equal(t, time.Hour, shell.lockCore())
}
