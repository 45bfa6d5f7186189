package reactor

import (
	"errors"
	"fmt"
	"os"
	"runtime"
	"sync"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	maxEventCount = 256
	// wakeSlot marks the event of the eventfd that interrupts a wait.
	wakeSlot = -1

	// A loop is busy after busyWakeCount wake-ups with gaps below maxBusyGap.
	busyWakeCount = 8
	maxBusyGap    = 20 * time.Millisecond
)

// poller is an epoll instance whose wait other goroutines can interrupt.
//
// A busy loop waits in a raw system call and keeps its scheduler P, so that an
// event wakes exactly one thread. A quiet loop parks in Go's network poller, so
// that the runtime can become idle. An ordinary blocking call is worse than both,
// since it keeps the runtime's monitor thread polling. See journal/033-event-loop-wake-ups.md.
type poller struct {
	epollFD int
	buffer  [maxEventCount]unix.EpollEvent
	events  []unix.EpollEvent

	// parking is an epoll instance that Go's network poller watches, and that
	// watches epollFD only while the loop is quiet.
	parking     *os.File
	parkingFD   int
	parkingConn syscall.RawConn
	pollOnce    func(uintptr) bool

	lastEventTime time.Duration
	wakeCount     int // consecutive wake-ups with gaps below maxBusyGap
	isBusy        bool

	// mutex keeps wake from writing to a descriptor number that close has freed.
	mutex  sync.RWMutex
	wakeFD int
}

func newPoller() (*poller, error) {
	epollFD, epollErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	parkingFD, parkingErr := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	wakeFD, wakeErr := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	setupErr := errors.Join(epollErr, parkingErr, wakeErr,
		// Every write to an edge-triggered eventfd is an event, so it is never read.
		unix.EpollCtl(epollFD, unix.EPOLL_CTL_ADD, wakeFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: wakeSlot}),
		unix.EpollCtl(parkingFD, unix.EPOLL_CTL_ADD, epollFD, &unix.EpollEvent{Events: unix.EPOLLIN}),
		unix.SetNonblock(parkingFD, true))
	p := &poller{epollFD: epollFD, parkingFD: parkingFD, wakeFD: wakeFD, parking: os.NewFile(uintptr(parkingFD), "epoll")}
	p.pollOnce = func(uintptr) bool { return p.poll(0) }
	var err error
	if p.parkingConn, err = p.parking.SyscallConn(); err != nil || setupErr != nil {
		p.close()
		return nil, fmt.Errorf("create epoll instance: %w", errors.Join(setupErr, err))
	}
	return p, nil
}

// wait returns the pending events and the time, after at most timeout unless that is negative.
func (p *poller) wait(timeout time.Duration) (events []unix.EpollEvent, now time.Duration) {
	switch {
	case timeout == 0, p.isBusy && timeout > 0:
		p.poll(min(timeout, maxBusyGap))
	case p.isBusy:
		p.poll(maxBusyGap)
	default:
		p.park(timeout)
	}
	now = time.Since(clockOrigin)
	if now-p.lastEventTime >= maxBusyGap {
		p.wakeCount = 0
	}
	if len(p.events) > 0 {
		p.lastEventTime = now
		p.wakeCount++
	}
	p.setBusy(p.wakeCount >= busyWakeCount)
	return p.events, now
}

// poll waits without telling the scheduler. The runtime's preemption signal
// interrupts it, so it does not delay garbage collection.
func (p *poller) poll(timeout time.Duration) (hasEvents bool) {
	milliseconds := (timeout + time.Millisecond - 1) / time.Millisecond
	eventCount, _, _ := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollFD), uintptr(unsafe.Pointer(&p.buffer)), maxEventCount, uintptr(milliseconds), 0, 0)
	p.events = p.buffer[:max(int(eventCount), 0)] // EINTR is the only possible error
	return len(p.events) > 0
}

func (p *poller) park(timeout time.Duration) {
	var deadline time.Time
	if timeout > 0 {
		deadline = time.Now().Add(timeout)
	}
	_ = p.parking.SetReadDeadline(deadline) // fails only after close
	if err := p.parkingConn.Read(p.pollOnce); err != nil {
		p.poll(0) // input that arrived during a pause must precede the timers
	}
}

func (p *poller) setBusy(isBusy bool) {
	if p.isBusy == isBusy {
		return
	}
	p.isBusy = isBusy
	event := unix.EpollEvent{Events: unix.EPOLLIN}
	if isBusy {
		event.Events = 0
		// This thread may have been the one in Go's network poller. Yielding starts
		// another, which then serves the process's other sockets and timers.
		defer runtime.Gosched()
	}
	_ = unix.EpollCtl(p.parkingFD, unix.EPOLL_CTL_MOD, p.epollFD, &event) // allocates nothing, so it cannot fail
}

func (p *poller) wake() {
	p.mutex.RLock()
	defer p.mutex.RUnlock()
	increment := [8]byte{1}
	_, _ = transfer(unix.SYS_WRITE, p.wakeFD, increment[:], 0) // fails only after close
}

func (p *poller) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	_ = p.parking.Close()
	_ = unix.Close(p.epollFD)
	_ = unix.Close(p.wakeFD)
	p.wakeFD = -1
}
