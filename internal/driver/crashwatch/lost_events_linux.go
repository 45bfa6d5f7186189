package crashwatch

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// baselineDelay spares a short response the cost of Watch.recordBaseline.
const baselineDelay = 50 * time.Millisecond

// childFaults has the page faults of the reaped children of each process, by pid. Every child has some,
// so a process whose count is unchanged has reaped none.
type childFaults map[int]uint64

func (t *Tracker) recordLostEvents() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.hasLostEvents = true
	go t.repairAfterLostEvents()
}

// repairAfterLostEvents assumes that a worker of a connection has crashed unobserved,
// unless no process has ended since the baseline of its Watch, or ever.
func (t *Tracker) repairAfterLostEvents() {
	t.discoveryMutex.Lock()
	defer t.discoveryMutex.Unlock()
	t.mutex.Lock()
	isNeeded := t.hasLostEvents
	t.hasLostEvents = false
	t.mutex.Unlock()
	if !isNeeded {
		return
	}
	counts, isConclusive := t.readChildFaults()
	for _, pid := range t.listExitingProcesses() {
		isConclusive = false
		t.recordExit(pid, unknownStatus, time.Time{})
	}
	t.mutex.Lock()
	for watch := range t.watches {
		hasNoExit := isConclusive && watch.baselineExitCount == t.exitCount
		for pid, count := range counts {
			hasNoExit = hasNoExit && count == watch.baseline[pid]
		}
		if !hasNoExit {
			watch.recordCrashLocked()
		}
	}
	t.mutex.Unlock()
	t.discoverChildrenLocked(t.app.InitPID)
}

// readChildFaults is inconclusive if a process has an unknown child, or lets the kernel reap its children.
// /proc does not show SA_NOCLDWAIT, so that is assumed of a process whose ended children have left no count.
func (t *Tracker) readChildFaults() (counts childFaults, isConclusive bool) {
	counts = childFaults{}
	for _, pid := range t.listProcesses() {
		children, err := procfs.ListChildren(pid)
		if err != nil || slices.ContainsFunc(children, func(child int) bool { return !t.isTracked(child) }) {
			return nil, false
		}
		stat, err := procfs.ReadStat(pid)
		if err != nil || stat.Numbers[ignoredSignalsField]&(1<<(unix.SIGCHLD-1)) != 0 {
			return nil, false
		}
		counts[pid] = stat.Numbers[childFaultsField]
		if counts[pid] == 0 && t.hasEndedChild(pid) {
			return nil, false
		}
	}
	return counts, true
}

func (t *Tracker) hasEndedChild(pid int) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.processes[pid] != nil && t.processes[pid].hasEndedChild
}

// recordBaseline lets a later loss of events disregard the processes that have ended by now.
func (w *Watch) recordBaseline() {
	t := w.tracker
	t.discoveryMutex.Lock()
	defer t.discoveryMutex.Unlock()
	counts, isConclusive := t.readChildFaults()
	t.monitor.receiveEvents() // After it, every exit in counts has been recorded or is known to be lost.
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if isConclusive && !t.hasLostEvents {
		w.baseline, w.baselineExitCount = counts, t.exitCount
	}
}
