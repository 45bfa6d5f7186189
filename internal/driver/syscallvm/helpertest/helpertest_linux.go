// Package helpertest kills the helpers of a test process.
package helpertest

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// KillAndWaitForReplacement kills this process's only child named name, and returns when another waits in poll.
func KillAndWaitForReplacement(t *testing.T, name string) {
	t.Helper()
	killedPID := 0
	for range 2 {
		var pids []int
		require.Eventually(t, func() bool {
			pids = listPollingChildren(name)
			return len(pids) == 1 && pids[0] != killedPID
		}, 20*time.Second, 5*time.Millisecond, "no process %s other than %d", name, killedPID)
		if killedPID == 0 {
			killedPID = pids[0]
			require.NoError(t, unix.Kill(killedPID, unix.SIGKILL))
		}
	}
}

func listPollingChildren(name string) (pids []int) {
	readText := func(path string) string {
		content, _ := os.ReadFile(path) // fails if the process has exited
		return string(content)
	}
	paths, _ := filepath.Glob("/proc/self/task/*/children")
	for _, path := range paths {
		for _, child := range strings.Fields(readText(path)) {
			isPolling := strings.HasPrefix(readText("/proc/"+child+"/syscall"), strconv.Itoa(unix.SYS_POLL)+" ")
			if pid, _ := strconv.Atoi(child); isPolling && readText("/proc/"+child+"/comm") == name+"\n" {
				pids = append(pids, pid)
			}
		}
	}
	return pids
}
