package restore

import (
	"os"
	"strconv"
	"strings"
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
	// maxUnprovenScanCount bounds the scans of an app that wakes more often than it can be scanned.
	maxUnprovenScanCount = 8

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
		t.waitUntilIdle(procDirectory)
		if stage+1 == stages.HeldCount {
			close(t.settled)
		}
		if stage < stages.Last {
			_, _ = unix.Write(releasePipe, []byte{0}) // fails if the app has exited
		}
	}
}

// waitUntilIdle returns when two consecutive scans find no busy thread and equal
// counts of events, or at stageTimeout. A scan is not atomic, so only the counts
// prove that no thread woke another one in between.
func (t *Target) waitUntilIdle(procDirectory int) {
	startTime, previousEventCount := time.Now(), -1
	for unprovenCount := 0; unprovenCount < maxUnprovenScanCount && time.Since(startTime) < stageTimeout; {
		eventCount, isBusy := t.scanThreads(procDirectory)
		switch {
		case isBusy != nil:
			for isBusy() && time.Since(startTime) < stageTimeout {
				interval := unix.NsecToTimespec(int64(max(time.Since(startTime)/16, minPollInterval)))
				_ = unix.Nanosleep(&interval, nil) // time.Sleep rounds up to a millisecond
			}
			previousEventCount, unprovenCount = -1, 0
		case eventCount == previousEventCount:
			return
		default:
			previousEventCount = eventCount
			unprovenCount++
		}
	}
}

// scanThreads returns a function that polls the first busy thread. If there is
// none, it returns a count that changes whenever a sleeping thread runs.
func (t *Target) scanThreads(procDirectory int) (eventCount int, isBusy func() bool) {
	for _, pid := range listDirectory(procDirectory, ".") {
		if isNumber := pid[0] >= '1' && pid[0] <= '9'; !isNumber || pid == "1" {
			continue
		}
		for _, threadID := range listDirectory(procDirectory, pid+"/task") {
			thread := threadDirectory{procDirectory, pid + "/task/" + threadID}
			status := thread.readFile("status")
			if findValue(status, "State") == "S (sleeping)" && !thread.isOnRunQueue() {
				switchCount, _ := strconv.Atoi(findValue(status, "voluntary_ctxt_switches"))
				eventCount += switchCount
			} else if thread.isBusy() {
				return 0, thread.isBusy
			}
		}
	}
	// A thread whose call the guard has not yet received appears to sleep.
	if t.isGuardBusy != nil && t.isGuardBusy() {
		return 0, t.isGuardBusy
	}
	return eventCount, nil
}

// findValue reads one line of a status file. procfs.ParseFields is too slow for the wake path.
func findValue(status, key string) string {
	_, rest, _ := strings.Cut(status, "\n"+key+":\t")
	value, _, _ := strings.Cut(rest, "\n")
	return value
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

type threadDirectory struct {
	parent int
	path   string
}

// readFile returns "" for a thread that has exited.
func (d threadDirectory) readFile(name string) string {
	descriptor, err := unix.Openat(d.parent, d.path+"/"+name, unix.O_RDONLY|unix.O_CLOEXEC, 0)
	if err != nil {
		return ""
	}
	defer unix.Close(descriptor)
	var content [4096]byte
	size, _ := unix.Read(descriptor, content[:])
	return string(content[:max(size, 0)])
}

// isBusy reports whether the thread runs, or waits for a CPU, a disk or the guard, and is below maxThreadTicks.
func (d threadDirectory) isBusy() bool {
	const userTimeField, systemTimeField = 14, 15
	stat, err := procfs.ParseStat(d.readFile("stat"))
	return err == nil && (stat.State == 'R' || stat.State == 'D' || stat.State == 't' || d.isOnRunQueue()) &&
		stat.Numbers[userTimeField]+stat.Numbers[systemTimeField] < maxThreadTicks
}

// isOnRunQueue recognizes a thread that has the state S, but was preempted before it slept, and so
// before it found its timeout expired. wchan is also 0 if it is unreadable, and then that of init is too.
func (d threadDirectory) isOnRunQueue() bool {
	return d.readFile("wchan") == "0" && threadDirectory{d.parent, "1"}.readFile("wchan") != "0"
}
