package crashwatch

import (
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/sockdiag"
)

const (
	// exitReportTimeout bounds the wait for the status of a process that is exiting.
	exitReportTimeout = 5 * time.Second
	// unknownStatus stands for a wait status that the kernel no longer has.
	unknownStatus = unix.WaitStatus(1 << 30)
)

// App is the instance whose processes a Tracker follows.
type App struct {
	// InitPID is the init of the app's PID namespace.
	InitPID int
	Port    int
	// ReadSocketState describes the app's end of the connection from client.
	ReadSocketState func(client netip.AddrPort) (sockdiag.State, error)
}

// Tracker follows the processes of one App. It is safe for concurrent use.
type Tracker struct {
	app     App
	monitor *Monitor // may be nil
	// discoveryMutex keeps a verdict from overtaking the repair after lost events. It precedes Monitor.mutex.
	discoveryMutex sync.Mutex

	mutex     sync.Mutex
	processes map[int]*process // those whose exit has not been recorded, without init
	watches   map[*Watch]struct{}
	// rootPID is the app's main process, with which the instance ends. It is zero until that is known.
	rootPID                 int
	exitCount               int
	hasLostEvents, isClosed bool
	inspections             inspectionQueue
}

// NewTracker starts to follow app. monitor may be nil.
func NewTracker(monitor *Monitor, app App) *Tracker {
	t := &Tracker{app: app, monitor: monitor, processes: map[int]*process{}, watches: map[*Watch]struct{}{}}
	if monitor != nil {
		monitor.receiveEvents() // The fork of init itself would otherwise remove its entry.
		monitor.mutex.Lock()
		monitor.trackers[app.InitPID] = t
		monitor.mutex.Unlock()
	}
	t.DiscoverProcesses()
	return t
}

// SeesEveryProcess reports whether the Tracker learns of a process however short its life is.
func (t *Tracker) SeesEveryProcess() bool { return t.monitor != nil }

// Close must follow the end of the app.
func (t *Tracker) Close() {
	if t.monitor != nil {
		t.monitor.mutex.Lock()
		defer t.monitor.mutex.Unlock()
		maps.DeleteFunc(t.monitor.trackers, func(_ int, owner *Tracker) bool { return owner == t })
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isClosed = true
	clear(t.processes)
}

// DiscoverProcesses adds the live processes that no event has announced.
func (t *Tracker) DiscoverProcesses() {
	t.discoveryMutex.Lock()
	defer t.discoveryMutex.Unlock()
	t.discoverChildrenLocked(t.app.InitPID)
}

func (t *Tracker) discoverChildrenLocked(parentPID int) {
	children, _ := procfs.ListChildren(parentPID) // fails if the process has ended
	for _, pid := range children {
		t.adoptProcess(pid, parentPID)
		t.discoverChildrenLocked(pid)
	}
}

func (t *Tracker) adoptProcess(pid, parentPID int) {
	if t.monitor != nil {
		t.monitor.mutex.Lock()
		defer t.monitor.mutex.Unlock()
	}
	t.mutex.Lock()
	isNew := t.processes[pid] == nil && !t.isClosed
	t.mutex.Unlock()
	if !isNew || isExiting(pid) {
		return
	}
	t.addProcess(&process{pid: pid, parentPID: parentPID})
	if t.monitor != nil {
		t.monitor.trackers[pid] = t
	} else {
		watchExit(pid, func(pid int, status unix.WaitStatus) { t.recordExit(pid, status, time.Time{}) })
	}
}

func (t *Tracker) recordFork(pid, parentPID int) {
	t.addProcess(&process{pid: pid, parentPID: parentPID, isForkObserved: true})
}

func (t *Tracker) addProcess(added *process) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	added.discoveryTime = time.Now()
	t.processes[added.pid] = added
	if t.rootPID == 0 {
		t.rootPID = added.pid
	}
	t.queueInspectionLocked(added)
}

// recordExec inspects the process again, because exec closes descriptors.
func (t *Tracker) recordExec(pid int) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if changed := t.processes[pid]; changed != nil {
		changed.hasExecuted, changed.hasLostMainThread = true, false
		t.queueInspectionLocked(changed)
	}
}

// mayHaveEnded takes the exit of a thread, and reports whether the process's main thread has ever exited.
func (t *Tracker) mayHaveEnded(pid, threadID int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	changed := t.processes[pid]
	if changed == nil {
		return threadID == pid
	}
	changed.hasLostMainThread = changed.hasLostMainThread || threadID == pid
	return changed.hasLostMainThread
}

// recordExit ignores a non-zero exit status, which RecordFailure has seen. exitTime is zero if it is unknown.
func (t *Tracker) recordExit(pid int, status unix.WaitStatus, exitTime time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	ended := t.processes[pid]
	delete(t.processes, pid)
	delete(t.inspections.processes, ended)
	t.exitCount++
	if ended != nil && t.processes[ended.parentPID] != nil {
		t.processes[ended.parentPID].hasEndedChild = true
	}
	if ended == nil || status != unknownStatus && !status.Signaled() {
		return
	}
	for watch := range t.watches {
		if ended.mayHaveTruncated(watch, status, exitTime) {
			watch.recordCrashLocked()
		}
	}
}

func (t *Tracker) listProcesses() []int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Keys(t.processes))
}

func (t *Tracker) listExitingProcesses() []int {
	return slices.DeleteFunc(t.listProcesses(), func(pid int) bool { return !isExiting(pid) })
}

// recordPendingExits returns once the exit of every process that has begun to exit is
// recorded. A process closes its descriptors before the kernel reports its status.
func (t *Tracker) recordPendingExits() {
	if t.monitor != nil {
		t.monitor.receiveEvents()
		t.repairAfterLostEvents()
	} else {
		t.DiscoverProcesses()
	}
	deadline := time.Now().Add(exitReportTimeout)
	for _, pid := range t.listExitingProcesses() {
		for interval := 50 * time.Microsecond; t.isTracked(pid); interval += interval / 2 {
			if status, isKnown := readExitStatus(pid); isKnown {
				t.recordExit(pid, status, time.Time{})
			} else if time.Now().After(deadline) {
				t.recordExit(pid, unknownStatus, time.Time{})
			} else {
				time.Sleep(interval)
			}
		}
	}
}

func (t *Tracker) isTracked(pid int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.processes[pid] != nil
}

// RecordFailure is the guard.FailureObserver of the app. It blocks briefly.
func (t *Tracker) RecordFailure(threadID int, stopOtherThreads func() error) {
	t.mutex.Lock()
	watches := slices.Collect(maps.Keys(t.watches))
	t.mutex.Unlock()
	if len(watches) == 0 {
		return
	}
	writer, err := inspectWriter(threadID, t.app.Port)
	watches = slices.DeleteFunc(watches, func(watch *Watch) bool { return err == nil && !writer.ports[watch.client.Port()] })
	mayStillWrite := len(watches) > 0 && (err != nil || writer.hasOtherThreads) && stopOtherThreads() != nil
	for _, watch := range watches {
		if mayStillWrite {
			watch.raiseCrashOffset(anyOffset)
		} else {
			watch.raiseCrashOffset(watch.readWrittenBytes())
		}
	}
}
