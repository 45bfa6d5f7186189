package reactor

import (
	"fmt"
	"sync"
"runtime"
"syscall"
"unsafe"
	"time"

	"golang.org/x/sys/unix"
)

// ReadSize is the most that one connection reads from its socket in one
// iteration, so that a bulk transfer cannot delay other connections for long.
const ReadSize = 64 << 10

var clockOrigin = time.Now()

// ReadClock returns the current time on the clock of Loop.Now.
func ReadClock() time.Duration { return time.Since(clockOrigin) }

// eventSource is a descriptor registered with a loop.
type eventSource interface{ handleEvents(events uint32) }

// registration is one entry of a loop's descriptor table. The generation
// discards an event that the kernel reported for an earlier user of the slot.
type registration struct {
	source     eventSource
	generation int32
}

// Loop is one event loop. An iteration runs I/O callbacks, posted functions,
// timers and deferred functions, and then flushes what they wrote.
type Loop struct {
	group  *Group
	index  int
	load   loopLoad
	lag    lagMonitor
	poller *poller
	done   chan struct{}

	now           time.Duration
	registrations []registration
	freeSlots     []int32
	timers        []timerEntry
	deferred      queue[func()]
	readable      queue[*Conn] // connections with input that no new event will report
	unflushed     queue[*Conn]
	readBuffer    []byte
	plainBuffer   []byte // decrypted input; allocated for the first TLS connection
	isStopping    bool

	mutex      sync.Mutex
	posted     queue[func()]
	isSleeping bool
	isStopped  bool
}

// Index returns the loop's position in its Group. It is safe for concurrent use.
func (l *Loop) Index() int { return l.index }

// Now returns the monotonic time at the start of this iteration. All loops share its origin.
func (l *Loop) Now() time.Duration { return l.now }

// MeasureIteration returns the time since Now.
func (l *Loop) MeasureIteration() time.Duration { return time.Since(clockOrigin) - l.now }

// Post runs task on the loop, after the tasks posted before it. It is safe for
// concurrent use and never blocks. It returns false if the loop has stopped.
func (l *Loop) Post(task func()) bool {
	l.mutex.Lock()
	if l.isStopped {
		l.mutex.Unlock()
		return false
	}
	l.posted.push(task)
	needsWake := l.isSleeping
	l.isSleeping = false
	l.mutex.Unlock()
	if needsWake {
		l.poller.wake()
	}
	return true
}

// Call is Post, and waits until task has returned. It must not be called on a loop.
func (l *Loop) Call(task func()) bool {
	done := make(chan struct{})
	if !l.Post(func() { defer close(done); task() }) {
		return false
	}
	<-done
	return true
}

// Defer runs task later in this iteration, before the output is flushed.
func (l *Loop) Defer(task func()) { l.deferred.push(task) }

func (l *Loop) run() {
if xLock > 0 { runtime.LockOSThread() }
	for !l.isStopping {
		var events []unix.EpollEvent
		events, l.now = l.poller.wait(l.prepareToSleep())
		l.lag.recordPoll(len(events), l.now)
		tasks := l.takePosted(false)
		for _, event := range events {
			if event.Fd == wakeSlot {
				continue
			}
			if entry := l.registrations[event.Fd]; entry.generation == event.Pad {
				entry.source.handleEvents(event.Events)
				l.RecordProgress()
			}
		}
		runEach(l, l.readable.take(), l.continueReading)
		runEach(l, tasks, callTask)
		l.runExpiredTimers()
		for !l.deferred.isEmpty() || !l.unflushed.isEmpty() {
			runEach(l, l.deferred.take(), callTask)
			runEach(l, l.unflushed.take(), l.flushQueued)
		}
		l.recordIteration()
if xMod > 0 && len(events) > 0 { if d := xMod - l.MeasureIteration(); d > 0 { ts := unix.NsecToTimespec(int64(d)); syscall.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&ts)), 0, 0) } }
	}
	l.shutDown()
}

// prepareToSleep returns how long the loop may wait for events; negative means without limit.
func (l *Loop) prepareToSleep() time.Duration {
	if !l.readable.isEmpty() {
		return 0
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.posted.isEmpty() {
		return 0
	}
	l.isSleeping = true
	if len(l.timers) == 0 {
		return -1
	}
	return max(l.timers[0].deadline-l.now, 0)
}

func (l *Loop) takePosted(isStopped bool) []func() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isSleeping, l.isStopped = false, isStopped
	return l.posted.take()
}

func (l *Loop) shutDown() {
	runEach(l, l.takePosted(true), callTask)
	for slot := range l.registrations {
		switch source := l.registrations[slot].source.(type) {
		case *Conn:
			source.fail(ErrStopped)
		case *Listener:
			source.Close()
		}
	}
	for !l.deferred.isEmpty() {
		runEach(l, l.deferred.take(), callTask)
	}
	l.poller.close()
	close(l.done)
}

func (l *Loop) register(fd int, events uint32, source eventSource) (slot int32, err error) {
	if l.isStopping {
		return 0, ErrStopped
	}
	if len(l.freeSlots) == 0 {
		l.freeSlots = append(l.freeSlots, int32(len(l.registrations)))
		l.registrations = append(l.registrations, registration{})
	}
	slot = l.freeSlots[len(l.freeSlots)-1]
	event := unix.EpollEvent{Events: events | unix.EPOLLET, Fd: slot, Pad: l.registrations[slot].generation}
	if err := unix.EpollCtl(l.poller.epollFD, unix.EPOLL_CTL_ADD, fd, &event); err != nil {
		return 0, fmt.Errorf("add descriptor %d to epoll: %w", fd, err)
	}
	l.freeSlots = l.freeSlots[:len(l.freeSlots)-1]
	l.registrations[slot].source = source
	l.load.connectionCount.Add(1)
	return slot, nil
}

// unregister removes a descriptor that stays open, or that has a duplicate.
func (l *Loop) unregister(fd int, slot int32) {
	_ = unix.EpollCtl(l.poller.epollFD, unix.EPOLL_CTL_DEL, fd, nil) // fails only if fd is not registered
	l.releaseSlot(slot)
}

func (l *Loop) releaseSlot(slot int32) {
	l.registrations[slot] = registration{generation: l.registrations[slot].generation + 1}
	l.freeSlots = append(l.freeSlots, slot)
	l.load.connectionCount.Add(-1)
}

// queue is a double-buffered list: items pushed while a taken batch is
// processed go to the next batch.
type queue[T any] struct{ items, spare []T }

func (q *queue[T]) push(item T)   { q.items = append(q.items, item) }
func (q *queue[T]) isEmpty() bool { return len(q.items) == 0 }

// take returns the queued items, which are valid until the next call.
func (q *queue[T]) take() []T {
	q.items, q.spare = q.spare[:0], q.items
	return q.spare
}

func runEach[T any](loop *Loop, batch []T, process func(T)) {
	for _, item := range batch {
		process(item)
		loop.RecordProgress()
	}
	clear(batch)
}

func callTask(task func()) { task() }
