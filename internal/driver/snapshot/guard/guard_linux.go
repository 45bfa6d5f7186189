// Package guard makes memory that is mapped from an image behave like the
// anonymous memory that it replaces, and keeps CPU time from running backwards.
//
// On a private file mapping, MADV_DONTNEED brings back the file's bytes instead
// of zeros, MADV_FREE and MADV_WIPEONFORK fail, and mremap growth exposes the
// following bytes of the file. A seccomp filter reports those calls to the host,
// which first converts the affected range to anonymous memory. The guard
// protects an app's correctness and is not a security boundary: an app that
// evades it can read only its own image.
//
// The kernel starts the CPU time of a restored process at zero. The filter therefore
// also reports the calls that read it, and the host adds the time at the checkpoint.
//
// A reported call waits for the host, and a signal can interrupt that wait. So a booted app gets a
// smaller filter, which has only what every app needs: see Machine, FailureObserver and reserveGaps.
package guard

import (
	"context"
	"errors"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// Guard serves one seccomp filter, and so every descendant of the stub in which
// it was installed. It keeps no state about them.
type Guard struct {
	listener *os.File
	done     chan struct{}
	budget   *rate.Limiter
	machine  Machine

	failureObserver atomic.Pointer[FailureObserver]

	mutex               sync.Mutex // held from the receipt of a call until its completion
	lastReservingThread uint32
	callers             callerCache
}

// Config describes the app of a Guard.
type Config struct {
	// IsRestored is false if the stub will execute a program instead of restoring an image.
	IsRestored bool
	// QueuesNewThreads makes the creation of a thread wait behind the app's earlier calls. Go's runtime starts
	// a thread for each call that waits, so a slow guard would otherwise drive it to the sandbox's task limit.
	// No signal interrupts that wait, because the runtime blocks them all meanwhile. It requires IsRestored.
	QueuesNewThreads bool
	// Machine may be nil, in which case the kernel answers its calls.
	Machine Machine
	// CoreCount is the app's CPU limit, which also limits the guard.
	CoreCount float64
	// RedirectsInitSignals delivers the signals that the app sends to process 1 to its root process.
	RedirectsInitSignals bool
	// UnavailableCalls are the numbers of system calls that fail with ENOSYS.
	UnavailableCalls []uint32
}

// Install adds the filter to a stub that has no_new_privs or CAP_SYS_ADMIN, and
// starts a goroutine that serves it.
func Install(ctx context.Context, channel *syscallvm.Channel, config Config) (*Guard, error) {
	filter, err := assembleFilter(listRules(config), config.UnavailableCalls)
	if err != nil {
		return nil, err
	}
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV
	program := syscallvm.NewProgram()
	listener := program.CallResult("install the memory guard (needs Linux 5.19 or later)",
		unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, program.Words(len(filter)/unix.SizeofSockFilter, filter))
	program.Call("set O_NONBLOCK", unix.SYS_FCNTL, listener, unix.F_SETFL, unix.O_NONBLOCK)
	program.Return(listener)
	program.Call("close", unix.SYS_CLOSE, listener)
	descriptors, err := channel.Run(ctx, program)
	if err != nil {
		return nil, err
	}
	// From Linux 6.6, this switches between the two sides without changing CPU.
	_ = unix.IoctlSetInt(descriptors[0], unix.SECCOMP_IOCTL_NOTIF_SET_FLAGS, unix.SECCOMP_USER_NOTIF_FD_SYNC_WAKE_UP)
	guard := &Guard{
		listener: os.NewFile(uintptr(descriptors[0]), "seccomp listener"), done: make(chan struct{}),
		budget: newCPUBudget(config.CoreCount), machine: config.Machine,
	}
	poller, err := guard.listener.SyscallConn()
	if err != nil {
		return nil, errors.Join(err, guard.listener.Close())
	}
	go guard.serveNotifications(poller)
	return guard, nil
}

// Close stops the guard. Every process that has the filter must be dead, because
// the guarded calls fail from now on.
func (g *Guard) Close() error {
	err := g.listener.Close()
	<-g.done
	return err
}

// Pause waits for the call in progress, and keeps the guard from using ptrace until resume is called.
func (g *Guard) Pause() (resume func()) {
	g.mutex.Lock()
	return g.mutex.Unlock
}

// IsBusy reports whether a call of the app is waiting for the guard or being served.
func (g *Guard) IsBusy() (isBusy bool) {
	if !g.mutex.TryLock() {
		return true
	}
	defer g.mutex.Unlock()
	if poller, err := g.listener.SyscallConn(); err == nil { // both calls fail only after Close
		_ = poller.Control(func(listener uintptr) { isBusy = pollListener(listener)&(unix.POLLIN|unix.POLLERR) != 0 })
	}
	return isBusy
}

// pollListener returns the listener's events, in which POLLERR means that a signal interrupted the poll.
func pollListener(listener uintptr) int16 {
	request := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}
	if _, err := unix.Poll(request, 0); err != nil {
		return unix.POLLERR
	}
	return request[0].Revents
}

func (g *Guard) serveNotifications(poller syscall.RawConn) {
	defer close(g.done)
	_ = poller.Read(func(listener uintptr) (finished bool) {
		for {
			var events int16
			runWithinBudget(g.budget, func() { events = g.serveNextCall(listener) })
			if events&(unix.POLLIN|unix.POLLERR) == 0 {
				return events&unix.POLLHUP != 0
			}
		}
	})
}

// serveNextCall completes a call if one is waiting. It returns the result of pollListener.
func (g *Guard) serveNextCall(listener uintptr) (events int16) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	events = pollListener(listener) // the receive ioctl ignores O_NONBLOCK
	call := &blockedCall{listener: listener, callers: &g.callers}
	// The ioctl fails if a signal has interrupted the app's call.
	if events&unix.POLLIN == 0 || issueRequest(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&call.notification)) != nil {
		return events
	}
	if call.number == unix.SYS_EXIT_GROUP {
		g.reportFailure(call)
		return events
	}
	if call.number == unix.SYS_EXIT {
		call.handleThreadExit()
		return events
	}
	if call.number == unix.SYS_CLONE || call.number == unix.SYS_CLONE3 {
		_ = call.sendResponse(response{flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}) // fails if the thread was killed
		return events
	}
	if call.number == unix.SYS_KILL {
		call.redirectInitSignal()
		return events
	}
	if call.isMachineQuery() {
		g.answerMachineQuery(call)
		return events
	}
	call.mayReserve = call.threadID != g.lastReservingThread
	if err := call.handle(); err != nil {
		slog.Warn("memory guard killed a process", "thread_id", call.threadID, "syscall", call.number, "error", err)
	}
	if len(call.gaps) > 0 {
		g.lastReservingThread = call.threadID
	}
	return events
}

// notification is the kernel's struct seccomp_notif.
type notification struct {
	id                 uint64
	threadID, _        uint32
	number, _          uint32
	instructionAddress uint64
	arguments          [6]uint64
}

// response is the kernel's struct seccomp_notif_resp.
type response struct {
	id, value uint64
	errno     int32
	flags     uint32
}

func issueRequest(listener, request uintptr, argument unsafe.Pointer) error {
	for {
		switch _, _, errno := unix.Syscall(unix.SYS_IOCTL, listener, request, uintptr(argument)); errno {
		case 0:
			return nil
		case unix.EINTR:
		default:
			return errno
		}
	}
}
