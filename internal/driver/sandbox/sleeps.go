//go:build linux

package sandbox

import (
	"os"
	"path/filepath"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// ListSleeps returns the timeout of each thread of pids that is in a procfs.SleepCall, by its ID
// inside the sandbox, and their threads that are in no wait. monotonicTime is the app's clock at the call.
func (s *Sandbox) ListSleeps(pids []int, monotonicTime time.Duration) (timeouts map[int]time.Duration, runningThreadIDs []int) {
	startTime := time.Now()
	timeouts = map[int]time.Duration{}
	var directories []string
	for _, pid := range pids {
		directories = append(directories, s.listTaskDirectories(strconv.Itoa(pid)+"/task/*")...)
	}
	for _, directory := range directories {
		threadID, _ := strconv.Atoi(filepath.Base(directory))
		text, _ := os.ReadFile(directory + "/syscall") // This and the reads below fail after the thread's exit.
		if string(text) == "running\n" {
			runningThreadIDs = append(runningThreadIDs, threadID)
		}
		call, isSleep := procfs.ParseSleepCall(string(text))
		if !isSleep {
			continue
		}
		if memory, err := os.Open(directory + "/mem"); err == nil {
			if timeout, err := call.ReadTimeout(memory, monotonicTime+time.Since(startTime)); err == nil {
				timeouts[threadID] = timeout
			}
			memory.Close()
		}
	}
	return timeouts, runningThreadIDs
}
