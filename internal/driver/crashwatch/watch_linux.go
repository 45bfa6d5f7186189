package crashwatch

import (
	"math"
	"net/netip"
	"sync"
	"time"
)

const (
	// anyOffset is a crashOffset that no response exceeds.
	anyOffset = math.MaxInt64
	// minDiscoveryInterval doubles with each search for the new processes of a response.
	minDiscoveryInterval = 5 * time.Millisecond
)

// Watch collects the crashes that may concern one request. It implements driver.CrashWatch.
type Watch struct {
	tracker   *Tracker
	client    netip.AddrPort
	startTime time.Time
	// offsetReads counts the goroutines of recordCrashLocked. None starts after Close.
	offsetReads sync.WaitGroup

	// Guarded by Tracker.mutex.
	bodyTime                      time.Time // zero before BeginBody
	discoveryTimer, baselineTimer *time.Timer
	// baseline and baselineExitCount are zero until recordBaseline succeeds.
	baseline          childFaults
	baselineExitCount int
	// crashOffset is at least the number of bytes that the app had written at the latest crash, or negative.
	crashOffset int64
}

// StartWatch must precede the request on the connection from client. It does not block.
func (t *Tracker) StartWatch(client netip.AddrPort) *Watch {
	watch := &Watch{tracker: t, client: client, startTime: time.Now(), crashOffset: -1}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.watches[watch] = struct{}{}
	return watch
}

// BeginBody implements driver.CrashWatch.
func (w *Watch) BeginBody() {
	t := w.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	w.bodyTime = time.Now()
	if t.monitor == nil || len(t.processes) > 1 {
		w.discoveryTimer = time.AfterFunc(0, w.findHolders)
	}
	if t.monitor != nil && t.exitCount > 0 {
		w.baselineTimer = time.AfterFunc(baselineDelay, w.recordBaseline)
	}
}

// findHolders has the processes inspected that may hold the connection.
func (w *Watch) findHolders() {
	t := w.tracker
	if state, err := t.app.ReadSocketState(w.client); err == nil && !state.IsOpen {
		return
	}
	if t.monitor == nil {
		t.DiscoverProcesses()
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isOpen := t.watches[w]; !isOpen {
		return
	}
	for _, candidate := range t.processes {
		if candidate.inspectionTime.Before(w.bodyTime) {
			t.queueInspectionLocked(candidate)
		}
	}
	if t.monitor == nil {
		w.discoveryTimer.Reset(max(minDiscoveryInterval, time.Since(w.bodyTime)))
	}
}

// HasCrashed implements driver.CrashWatch. Bytes that were written after a
// crash prove that another process has handled it and continued the response.
func (w *Watch) HasCrashed(receivedBytes int64) bool {
	t := w.tracker
	t.recordPendingExits()
	wasOpen := w.stopRecording()
	w.offsetReads.Wait()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.processes[t.rootPID] == nil || wasOpen && w.crashOffset >= max(receivedBytes, 0)
}

// Close implements driver.CrashWatch.
func (w *Watch) Close() { w.stopRecording() }

func (w *Watch) stopRecording() (wasOpen bool) {
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	_, wasOpen = w.tracker.watches[w]
	delete(w.tracker.watches, w)
	for _, timer := range []*time.Timer{w.discoveryTimer, w.baselineTimer} {
		if timer != nil {
			timer.Stop()
		}
	}
	return wasOpen
}

func (w *Watch) recordCrashLocked() {
	w.offsetReads.Go(func() { w.raiseCrashOffset(w.readWrittenBytes()) })
}

func (w *Watch) readWrittenBytes() int64 {
	state, err := w.tracker.app.ReadSocketState(w.client)
	if err != nil {
		return anyOffset
	}
	return state.WrittenBytes
}

func (w *Watch) raiseCrashOffset(offset int64) {
	w.tracker.mutex.Lock()
	defer w.tracker.mutex.Unlock()
	w.crashOffset = max(w.crashOffset, offset)
}
