//go:build linux

package sandbox

import (
	"maps"
	"os"
	"path/filepath"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// workerPauseDivisor bounds the pause of a worker to a share of the remaining time, since another process may need that worker.
const workerPauseDivisor = 16

// pipeReaderWaitDivisor bounds waitForPipeReaders to a share of the remaining time.
const pipeReaderWaitDivisor = 64

// workerObservation finds the workers that a wrapper signals in its first reaction to SIGTERM, as an EXIT trap does.
type workerObservation struct {
	paused         processTree
	wrappers       processTree
	signaledPIDs   []int
	idleCount      int
	nextSampleTime time.Time
	deadline       time.Time
}

// selectPausableWorkers returns the handlers that are neither below a server nor above or below another handler.
// A launcher may time its child: tsx kills one that does not confirm a signal within 30 ms.
func (t processTree) selectPausableWorkers(handlers, servers processTree) processTree {
	workers := maps.Clone(handlers)
	for pid := range handlers {
		for _, ancestor := range t.listAncestors(pid) {
			if servers.hasProcess(ancestor) || handlers.hasProcess(ancestor) {
				delete(workers, pid)
				delete(workers, ancestor)
			}
		}
	}
	return workers
}

func (d *signalDelivery) startWorkerObservation(workers, wrappers processTree) {
	d.pauseProcesses(workers)
	d.workers = workerObservation{paused: workers, wrappers: wrappers, deadline: time.Now().Add(time.Until(d.killTime) / workerPauseDivisor)}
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

// shortenWorkerPause follows each resume of the servers, whose shutdown may need a worker.
func (d *signalDelivery) shortenWorkerPause() {
	const maxOverlap = 50 * time.Millisecond
	d.workers.deadline = time.Now().Add(min(time.Until(d.workers.deadline), maxOverlap))
}

func (d *signalDelivery) finishWorkerObservation() {
	d.shortenWorkerPause()
	for len(d.workers.paused) > 0 {
		time.Sleep(time.Millisecond)
		d.observeWorkers()
	}
}

// terminateOthers takes the handlers among others, which caught SIGTERM before the shutdown. A wrapper that outlives the servers
// may be waiting for their shutdown. A process without a handler causes no wait: the wrapper's own cleanup may follow its exit, as with tee.
func (d *signalDelivery) terminateOthers(others, handlers, wrappers processTree) {
	for _, pid := range d.workers.signaledPIDs {
		delete(others, pid)
	}
	d.renewDeadline()
	d.pollUntil(shutdownPollInterval, func() bool { return !handlers.hasThreadOutside("Z", "X") || !wrappers.hasThreadOutside("Z", "X") })
	d.waitForPipeReaders(others)
	for pid, process := range handlers {
		if !process.catchesSIGTERM() { // A one-shot handler has run, and a further signal would kill it.
			delete(others, pid)
		}
	}
	others.sendSignal(unix.SIGTERM)
}

// waitForPipeReaders lets a filter without a handler, such as tee, copy the server's last output. It ends once none is runnable.
func (d *signalDelivery) waitForPipeReaders(others processTree) {
	readers := maps.Clone(others)
	maps.DeleteFunc(readers, func(_ int, process appProcess) bool {
		input, _ := os.Readlink(process.directory + "/fd/0") // fails after the exit
		return !strings.HasPrefix(input, "pipe:") || process.catchesSIGTERM()
	})
	d.deadline = time.Now().Add(time.Until(d.killTime) / pipeReaderWaitDivisor)
	d.pollUntil(time.Millisecond, readers.isIdle)
}
