package restore

import (
	"maps"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const (
	// maxThreadTicks is the CPU time, in ticks of 10 ms, after which a busy thread is no longer
	// awaited. Unlike a bound on elapsed time, it holds on an overloaded machine.
	maxThreadTicks = 10
	// An app that is never idle is released after both stageTimeout and minScanCount scans. A scan
	// follows progress of the app, so a slow disk or an overloaded CPU does not release it early.
	stageTimeout = 2 * time.Second
	minScanCount = 100
	// stalledStageTimeout bounds a stage in which a thread makes no progress.
	stalledStageTimeout = 30 * time.Second
	// maxUnprovenScanCount bounds the scans of an app that wakes more often than it can be scanned.
	maxUnprovenScanCount = 8
)

// idleScanner observes the threads of a restored app.
type idleScanner struct {
	procDirectory int
	isGuardBusy   func() bool     // may be nil
	listPIDs      func() []string // in procDirectory
	// initialTicks is the CPU time of each thread when it was first busy, which includes its share of the restore.
	initialTicks map[threadDirectory]uint64

	startTime       time.Time     // of the current stage
	minPollInterval time.Duration // of the current stage
	hasWaited       bool          // in the current scan
}

func newIdleScanner(procDirectory int, isGuardBusy func() bool) *idleScanner {
	return &idleScanner{
		procDirectory: procDirectory, isGuardBusy: isGuardBusy, initialTicks: map[threadDirectory]uint64{},
		listPIDs: func() []string { return listDirectory(procDirectory, ".") },
	}
}

// WaitUntilIdle waits for processes of the caller's pid namespace as a restore waits for a stage.
// It returns at once if it cannot open /proc. isGuardBusy may be nil.
func WaitUntilIdle(pids []int, isGuardBusy func() bool) {
	procDirectory, err := unix.Open("/proc", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return
	}
	defer unix.Close(procDirectory)
	var names []string
	for _, pid := range pids {
		names = append(names, strconv.Itoa(pid))
	}
	scanner := newIdleScanner(procDirectory, isGuardBusy)
	scanner.listPIDs = func() []string { return names }
	scanner.waitUntilIdle(backgroundPollInterval)
}

// waitUntilIdle returns when two consecutive scans have equal results, or at a timeout. A scan
// is not atomic, so only the switch counts prove that no thread woke another one in between.
func (s *idleScanner) waitUntilIdle(minPollInterval time.Duration) {
	s.startTime, s.minPollInterval = time.Now(), minPollInterval
	previous := s.scanApp()
	for scanCount, unprovenCount := 1, 0; unprovenCount < maxUnprovenScanCount; scanCount++ {
		if elapsed := time.Since(s.startTime); elapsed >= stalledStageTimeout || elapsed >= stageTimeout && scanCount >= minScanCount {
			return
		}
		current := s.scanApp()
		switch {
		case s.hasWaited:
			unprovenCount = 0
		case maps.Equal(current, previous):
			return
		default:
			unprovenCount++
		}
		previous = current
	}
}

// scanApp waits for each busy thread in turn, and returns the samples of the sleeping threads.
func (s *idleScanner) scanApp() map[threadDirectory]threadSample {
	s.hasWaited = false
	sleeping := map[threadDirectory]threadSample{}
	for _, pid := range s.listPIDs() {
		if isNumber := pid[0] >= '1' && pid[0] <= '9'; !isNumber || pid == "1" {
			continue
		}
		for _, threadID := range listDirectory(s.procDirectory, pid+"/task") {
			thread := threadDirectory{s.procDirectory, pid + "/task/" + threadID}
			if sample := s.waitForThread(thread); !sample.isBusy {
				sleeping[thread] = sample
			}
		}
	}
	if s.isGuardBusy != nil {
		s.waitWhile(s.isGuardBusy) // A thread whose call the guard has not yet received appears to sleep.
	}
	return sleeping
}

// waitForThread returns the last sample of thread. While the thread runs, it reads only its stat file, which is the cheapest.
func (s *idleScanner) waitForThread(thread threadDirectory) threadSample {
	sample := thread.readSample()
	s.hasWaited = s.hasWaited || sample.isBusy && s.isWithinCPULimit(thread, thread.readStat())
	s.waitWhile(func() bool {
		if !sample.isBusy {
			return false
		}
		stat := thread.readStat()
		if !isBusyState(string(stat.State)) {
			sample = thread.readSample()
		}
		return sample.isBusy && s.isWithinCPULimit(thread, stat)
	})
	return sample
}

// waitWhile polls isBusy until it is false, or until stalledStageTimeout.
func (s *idleScanner) waitWhile(isBusy func() bool) {
	for pollStartTime := time.Now(); isBusy() && time.Since(s.startTime) < stalledStageTimeout; {
		s.hasWaited = true
		interval := unix.NsecToTimespec(int64(max(time.Since(pollStartTime)/8, s.minPollInterval)))
		_ = unix.Nanosleep(&interval, nil) // time.Sleep rounds up to a millisecond
	}
}

// isWithinCPULimit reports whether thread has used less than maxThreadTicks since the first call for it.
func (s *idleScanner) isWithinCPULimit(thread threadDirectory, stat *procfs.Stat) bool {
	const userTimeField, systemTimeField = 14, 15
	ticks := stat.Numbers[userTimeField] + stat.Numbers[systemTimeField]
	if _, isKnown := s.initialTicks[thread]; !isKnown {
		s.initialTicks[thread] = ticks
	}
	return ticks < s.initialTicks[thread]+maxThreadTicks
}
