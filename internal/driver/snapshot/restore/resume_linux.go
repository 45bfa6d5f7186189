package restore

import (
	"os"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const (
	// maxThreadTicks is the CPU time, in ticks of 10 ms, after which a thread is no longer
	// awaited. Unlike a bound on elapsed time, it holds on a saturated machine.
	maxThreadTicks = 10
	// stageTimeout bounds the elapsed time of one stage.
	stageTimeout = 2 * time.Second

	minPollInterval = 50 * time.Microsecond
)

// Settled is closed when the app may receive its first request: the restore has failed, or
// the timers that expired while the app slept have run. It depends on a call of Wait.
func (t *Target) Settled() <-chan struct{} { return t.settled }

// Resumed is closed when the restore has failed or has released every process.
func (t *Target) Resumed() <-chan struct{} { return t.resumed }

// resumeStages releases each stage after the first once the app is idle. It closes releasePipe
// and procDirectory, which the restore program returned.
func (t *Target) resumeStages(releasePipe, procDirectory int) {
	defer close(t.resumed)
	defer unix.Close(procDirectory)
	defer unix.Close(releasePipe)
	stages := t.stages
	for stage := range max(stages.Last, stages.HeldCount) {
		waitUntilIdle(procDirectory)
		if stage+1 == stages.HeldCount {
			close(t.settled)
		}
		if stage < stages.Last {
			_, _ = unix.Write(releasePipe, []byte{0}) // fails if the app has exited
		}
	}
}

// waitUntilIdle returns when two consecutive scans find no busy thread, or at stageTimeout. One
// scan would miss a thread that is woken by another one which comes later in the scan.
func waitUntilIdle(procDirectory int) {
	start := time.Now()
	for idleScanCount := 0; idleScanCount < 2; idleScanCount++ {
		for _, path := range listThreadStatPaths(procDirectory) {
			for isThreadBusy(procDirectory, path) {
				elapsed := time.Since(start)
				if elapsed > stageTimeout {
					return
				}
				idleScanCount = -1
				interval := unix.NsecToTimespec(int64(max(elapsed/16, minPollInterval)))
				_ = unix.Nanosleep(&interval, nil) // time.Sleep rounds up to a millisecond
			}
		}
	}
}

func listThreadStatPaths(procDirectory int) (paths []string) {
	for _, pid := range listDirectory(procDirectory, ".") {
		if isNumber := pid[0] >= '1' && pid[0] <= '9'; isNumber && pid != "1" {
			for _, threadID := range listDirectory(procDirectory, pid+"/task") {
				paths = append(paths, pid+"/task/"+threadID+"/stat")
			}
		}
	}
	return paths
}

// listDirectory returns no names for a process that has exited.
func listDirectory(parent int, path string) []string {
	descriptor, err := unix.Openat(parent, path, unix.O_RDONLY|unix.O_DIRECTORY|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil
	}
	directory := os.NewFile(uintptr(descriptor), path)
	defer directory.Close()
	names, _ := directory.Readdirnames(-1)
	return names
}

// isThreadBusy reports whether a thread runs, or waits for a CPU, a disk or the guard.
func isThreadBusy(procDirectory int, statPath string) bool {
	const userTimeField, systemTimeField = 14, 15
	descriptor, err := unix.Openat(procDirectory, statPath, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(descriptor)
	var content [1024]byte
	size, _ := unix.Read(descriptor, content[:])
	stat, err := procfs.ParseStat(string(content[:max(size, 0)]))
	return err == nil && (stat.State == 'R' || stat.State == 'D' || stat.State == 't') &&
		stat.Numbers[userTimeField]+stat.Numbers[systemTimeField] < maxThreadTicks
}
