package reactor

import (
	"fmt"
	"os"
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
)

// poller is an epoll instance whose wait other goroutines can interrupt.
type poller struct {
	epollFD    int
	file       *os.File
	raw        syscall.RawConn
	isActive   bool
	emptyCount int
	events     [maxEventCount]unix.EpollEvent

	// mutex keeps wake from writing to a descriptor number that close has freed.
	mutex  sync.RWMutex
	wakeFD int
}

func newPoller() (*poller, error) {
	epollFD, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll instance: %w", err)
	}
	p := &poller{epollFD: epollFD}
	// Every write to an edge-triggered eventfd is an event, so it is never read.
	if p.wakeFD, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err == nil {
		err = unix.EpollCtl(epollFD, unix.EPOLL_CTL_ADD, p.wakeFD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLET, Fd: wakeSlot})
	}
	if err != nil {
		p.close()
		return nil, fmt.Errorf("create eventfd: %w", err)
	}
	return p, nil
}

// wait returns the pending events, after at most timeout unless that is negative.
func (p *poller) wait(timeout time.Duration) []unix.EpollEvent {
	milliseconds := -1
	if timeout >= 0 {
		milliseconds = int((min(timeout, time.Hour) + time.Millisecond - 1) / time.Millisecond)
	}
	switch strategy {
	case "netpoll":
		if p.raw == nil {
			_ = unix.SetNonblock(p.epollFD, true)
			p.file = os.NewFile(uintptr(p.epollFD), "epoll")
			p.raw, _ = p.file.SyscallConn()
		}
		if milliseconds == 0 {
			return p.waitRaw(0)
		}
		deadline := time.Time{}
		if timeout > 0 {
			deadline = time.Now().Add(timeout)
		}
		_ = p.file.SetReadDeadline(deadline)
		var events []unix.EpollEvent
		_ = p.raw.Read(func(uintptr) bool { events = p.waitRaw(0); return len(events) > 0 })
		return events
	case "raw":
		if p.isActive {
			if milliseconds < 0 || milliseconds > 50 {
				milliseconds = 50
			}
			events := p.waitRaw(milliseconds)
			if len(events) > 0 {
				p.emptyCount = 0
			} else if p.emptyCount++; p.emptyCount >= 2 {
				p.isActive = false
			}
			return events
		}
	}
	eventCount, _ := unix.EpollWait(p.epollFD, p.events[:], milliseconds) // EINTR is the only possible error
	p.isActive, p.emptyCount = eventCount > 0, 0
	return p.events[:max(eventCount, 0)]
}

var strategy = os.Getenv("CIRRUS_WAIT")

func (p *poller) waitRaw(milliseconds int) []unix.EpollEvent {
	eventCount, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.epollFD), uintptr(unsafe.Pointer(&p.events)), maxEventCount, uintptr(milliseconds), 0, 0)
	if errno != 0 {
		return nil
	}
	return p.events[:eventCount]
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
	_ = unix.Close(p.epollFD)
	_ = unix.Close(p.wakeFD)
	p.wakeFD = -1
}
