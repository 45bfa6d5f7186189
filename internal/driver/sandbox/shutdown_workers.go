//go:build linux

package sandbox

import (
	"maps"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// workerPauseDivisor bounds each pause of a worker to a share of the remaining time, since another process may need that worker.
const workerPauseDivisor = 16

// workerObservation finds the workers that a wrapper signals in its first reaction to SIGTERM, as an EXIT trap does.
type workerObservation struct {
	paused         processTree
	wrappers       processTree
	signaledPIDs   []int
	idleCount      int
	nextSampleTime time.Time
	deadline       time.Time
}

func (d *signalDelivery) computeWorkerDeadline() time.Time {
	return time.Now().Add(time.Until(d.killTime) / workerPauseDivisor)
}

func (d *signalDelivery) startWorkerObservation(workers, wrappers processTree) {
	d.pauseProcesses(workers)
	d.workers = workerObservation{paused: workers, wrappers: wrappers, deadline: d.computeWorkerDeadline()}
}

// observeWorkers resumes each worker that has a shutdown signal, and all of them once the wrappers are idle or gone.
func (d *signalDelivery) observeWorkers() {
	workers := &d.workers
	if len(workers.paused) == 0 {
		return
	}
	if time.Now().After(workers.nextSampleTime) {
		workers.nextSampleTime = time.Now().Add(shutdownPollInterval)
		workers.idleCount++
		if !d.listPossibleSenders().isIdle() {
			workers.idleCount = 0
		}
	}
	hasEnded := workers.idleCount == blockedWrapperSampleCount || time.Now().After(workers.deadline)
	for pid, worker := range workers.paused {
		if !hasEnded && !worker.hasPendingSignal(shutdownSignals...) && !worker.hasExited() {
			continue
		}
		if worker.hasPendingSignal(unix.SIGTERM) {
			workers.signaledPIDs = append(workers.signaledPIDs, pid)
		}
		delete(workers.paused, pid)
		d.resumeProcess(pid)
	}
}

// listPossibleSenders returns the wrappers, the running parents of paused workers, and new processes, such as a trap's kill.
func (d *signalDelivery) listPossibleSenders() processTree {
	senders := maps.Clone(d.workers.wrappers)
	current, _ := readProcessTree(filepath.Dir(d.initDirectory)) // A failure only shortens the observation.
	for pid, process := range current {
		if !d.tree.hasProcess(pid) {
			senders[pid] = process
		} else if d.workers.paused.hasProcess(pid) && !d.workers.paused.hasProcess(process.parentPID) {
			senders[process.parentPID] = current[process.parentPID]
		}
	}
	return senders
}

func (d *signalDelivery) finishWorkerObservation() {
	for len(d.workers.paused) > 0 {
		time.Sleep(time.Millisecond)
		d.observeWorkers()
	}
}

// terminateOthers takes the handlers among others, which caught SIGTERM before the shutdown. A wrapper that outlives
// the servers may be waiting for a shutdown of others that it has started with a signal, a message, a file or EOF.
func (d *signalDelivery) terminateOthers(others, handlers, wrappers processTree) {
	for _, pid := range d.workers.signaledPIDs {
		delete(others, pid)
	}
	d.renewDeadline()
	d.pollUntil(shutdownPollInterval, func() bool { return !others.hasThreadOutside("Z", "X") || !wrappers.hasThreadOutside("Z", "X") })
	for pid, process := range handlers {
		if !others.hasProcess(pid) || !process.catchesSIGTERM() { // A one-shot handler has run, and a further signal would kill it.
			delete(others, pid)
			delete(handlers, pid)
		}
	}
	launched := maps.Clone(handlers)
	maps.DeleteFunc(launched, func(pid int, _ appProcess) bool {
		return !slices.ContainsFunc(d.tree.listAncestors(pid), handlers.hasProcess)
	})
	maps.DeleteFunc(others, func(pid int, _ appProcess) bool { return launched.hasProcess(pid) })
	d.pauseProcesses(launched)
	others.sendSignal(unix.SIGTERM)
	d.terminateLaunchedWorkers(launched, handlers)
}

// terminateLaunchedWorkers resumes each of the paused workers with one signal, once its launchers have forwarded theirs or exited.
func (d *signalDelivery) terminateLaunchedWorkers(workers, launchers processTree) {
	isRunningLauncher := func(pid int) bool { return launchers.hasProcess(pid) && !launchers[pid].hasExited() }
	for deadline := d.computeWorkerDeadline(); len(workers) > 0; time.Sleep(time.Millisecond) {
		for pid, worker := range workers {
			if !worker.hasPendingSignal(shutdownSignals...) {
				if time.Now().Before(deadline) && !worker.hasExited() && slices.ContainsFunc(d.tree.listAncestors(pid), isRunningLauncher) {
					continue
				}
				processTree{pid: worker}.sendSignal(unix.SIGTERM)
			}
			delete(workers, pid)
			d.resumeProcess(pid)
		}
	}
}
