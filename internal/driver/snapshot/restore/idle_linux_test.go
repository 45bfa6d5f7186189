package restore

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestWaitUntilIdleAwaitsUnfinishedThreads(t *testing.T) {
	for name, thread := range map[string]struct{ name, state, waitChannel string }{
		"JVM that polls for a safepoint": {"VM Thread", "S", "hrtimer_nanosleep"},
		"preempted before its sleep":     {"timer", "S", "0"},
		"waiting for a CPU":              {"timer", "R", "0"},
		"waiting for a page":             {"timer", "D", "folio_wait_bit_common"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			procPath := t.TempDir()
			threadPath := filepath.Join(procPath, "2/task/2")
			require.NoError(t, os.MkdirAll(threadPath, 0o700))
			for fileName, content := range map[string]string{
				"status": fmt.Sprintf("Name:\t%s\nState:\t%s (text)\nvoluntary_ctxt_switches:\t1\n", thread.name, thread.state),
				// The thread has used more than maxThreadTicks in the restore.
				"stat":  fmt.Sprintf("2 (%s) %s%s", thread.name, thread.state, strings.Repeat(" 50", 50)),
				"wchan": thread.waitChannel,
			} {
				require.NoError(t, os.WriteFile(filepath.Join(threadPath, fileName), []byte(content), 0o600))
			}
			procDirectory, err := unix.Open(procPath, unix.O_PATH|unix.O_CLOEXEC, 0)
			require.NoError(t, err)
			defer unix.Close(procDirectory)

			released := make(chan struct{})
			go func() {
				defer close(released)
				newIdleScanner(procDirectory, nil).waitUntilIdle(heldPollInterval)
			}()
			select {
			case <-released:
				require.Fail(t, "waitUntilIdle returned before the thread had finished")
			case <-time.After(stageTimeout + 200*time.Millisecond):
			}
			require.NoError(t, os.RemoveAll(threadPath))
			<-released
		})
	}
}
