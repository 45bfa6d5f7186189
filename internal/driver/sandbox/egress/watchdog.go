//go:build linux

package egress

import (
	"context"
	"fmt"
	"math"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// The host process owns the remote sockets, so while it is paused their servers would keep
// the apps' sessions and locks. A stub process therefore shuts them down. It finds them in the
// host's descriptor table by a socketTag, so a connection costs no message and no second descriptor.

const (
	heartbeatInterval = time.Second
	// heartbeatTimeout exceeds the admission lease, so a host that
	// misses it has lost its lease, and stops its suspended instances when it continues.
	heartbeatTimeout = 6 * time.Second
	// maxScannedDescriptorCount bounds the scan if RLIMIT_NOFILE is huge. The kernel allocates the lowest free descriptor.
	maxScannedDescriptorCount = 1 << 22
)

// socketTag is a value of SO_RCVTIMEO in seconds, which has no effect on a non-blocking socket.
type socketTag int32

var socketTagCount atomic.Int32

// newSocketTag returns a tag that no other Proxy of this process has.
func newSocketTag() socketTag { return socketTag(math.MaxInt32 - socketTagCount.Add(1)) }

func (t socketTag) applyTo(connection *net.TCPConn) {
	controlSocket(connection, func(descriptor int) {
		_ = unix.SetsockoptTimeval(descriptor, unix.SOL_SOCKET, unix.SO_RCVTIMEO, &unix.Timeval{Sec: int64(t)}) // the value is valid
	})
}

// heartbeat postpones the expiry of a timerfd while any kept connection exists.
type heartbeat struct {
	mutex           sync.Mutex
	timerFile       *os.File // nil while no watchdog runs
	connectionCount int
	isRunning       bool // a call of renewLocked is scheduled
}

// replaceTimer closes the previous timer.
func (h *heartbeat) replaceTimer(timerFile *os.File) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.timerFile.Close()
	h.timerFile = timerFile
	h.armTimerLocked()
}

func (h *heartbeat) addConnections(delta int) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.connectionCount += delta
	if !h.isRunning {
		h.renewLocked()
	}
}

func (h *heartbeat) renewLocked() {
	h.isRunning = h.connectionCount > 0
	if h.isRunning {
		time.AfterFunc(heartbeatInterval, func() {
			h.mutex.Lock()
			defer h.mutex.Unlock()
			h.renewLocked()
		})
	}
	h.armTimerLocked()
}

func (h *heartbeat) armTimerLocked() {
	var setting unix.ItimerSpec // The zero value disarms the timer.
	if h.isRunning {
		setting.Value = unix.NsecToTimespec((heartbeatInterval + heartbeatTimeout).Nanoseconds()) // a pause can begin just before a renewal
	}
	_ = unix.TimerfdSettime(int(h.timerFile.Fd()), 0, &setting, nil) // fails only if timerFile is nil
}

// StartWatchdog starts the stub. It shuts down the kept connections whenever this process is paused for
// heartbeatTimeout. When the process watchedPID exits, which must kill every app, it shuts down the relayed ones and exits.
// Only one stub may run at a time. If it is killed, another replaces it.
func (p *Proxy) StartWatchdog(watchedPID, descriptorLimit int) (stop func(), err error) {
	timer, err := unix.TimerfdCreate(unix.CLOCK_BOOTTIME, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, fmt.Errorf("timerfd_create: %w", err)
	}
	p.heartbeat.replaceTimer(os.NewFile(uintptr(timer), "heartbeat timer"))
	startHelper := func() (*syscallvm.Helper, error) {
		helper, err := syscallvm.StartHelper("cirrus-egress", &syscall.SysProcAttr{Setsid: true})
		if err != nil {
			return nil, err
		}
		// Yama denies an unprivileged child the descriptors of its parent. Without Yama the call fails.
		_ = unix.Prctl(unix.PR_SET_PTRACER, uintptr(helper.Process.Pid), 0, 0, 0)
		return helper, helper.RunFinalProgram(p.buildWatchdogProgram(watchedPID, min(descriptorLimit, maxScannedDescriptorCount)), timer)
	}
	helper, err := startHelper()
	if err != nil {
		p.heartbeat.replaceTimer(nil)
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var supervisor sync.WaitGroup
	supervisor.Go(func() { syscallvm.Supervise(ctx, helper, unix.SIGKILL, startHelper) })
	return func() {
		cancel()
		supervisor.Wait()
		p.heartbeat.replaceTimer(nil)
	}, nil
}

func (p *Proxy) buildWatchdogProgram(watchedPID, descriptorCount int) *syscallvm.Program {
	program := syscallvm.NewProgram()
	timer := syscallvm.Received(0)
	host := program.CallResult("pidfd_open", unix.SYS_PIDFD_OPEN, os.Getpid(), 0)
	pollRequests := program.Words(unix.POLLIN<<32, unix.POLLIN<<32) // two of struct pollfd
	timerRequest, exitRequest := pollRequests, pollRequests.Add(8)
	program.Store(timerRequest, timer)
	program.Store(exitRequest, program.CallResult("pidfd_open", unix.SYS_PIDFD_OPEN, watchedPID, 0))
	program.Reply()

	wait, exit := program.NewLabel(), program.NewLabel()
	program.Bind(wait)
	program.Call("wait for the timer or the watched process", unix.SYS_POLL, pollRequests, 2, -1)
	program.JumpIfEqual(program.Try("test the watched process", unix.SYS_POLL, exitRequest, 1, 0), 1, exit)
	addShutdownLoop(program, host, descriptorCount, p.keptTag, timerRequest)
	program.CallOptional("clear the expiry", unix.SYS_READ, timer, program.Buffer(8), 8)
	program.Jump(wait)

	program.Bind(exit)
	addShutdownLoop(program, host, descriptorCount, p.relayedTag, exitRequest)
	program.Call("exit", unix.SYS_EXIT_GROUP, 0)
	return program
}

// addShutdownLoop shuts down the sockets with tag of the process whose pidfd is host. It ends
// early if that process has exited, or if the descriptor in pollRequest is no longer ready.
// What a peer has already sent stays readable.
func addShutdownLoop(program *syscallvm.Program, host syscallvm.Value, descriptorCount int, tag socketTag, pollRequest syscallvm.Value) {
	const timevalSize = 16
	number, timeout := program.Buffer(4), program.Buffer(timevalSize)
	loop, abort, closeCopy, next, done := program.NewLabel(), program.NewLabel(), program.NewLabel(), program.NewLabel(), program.NewLabel()
	program.Store(number, 0)
	program.Bind(loop)
	socket := program.Try("copy a descriptor of the host", unix.SYS_PIDFD_GETFD, host, number.Load(), 0)
	program.JumpIfEqual(socket, -int(unix.EBADF), next)
	program.JumpIfEqual(socket, -int(unix.ESRCH), done)
	program.JumpIfNotEqual(program.Try("read the tag", unix.SYS_GETSOCKOPT, socket, unix.SOL_SOCKET, unix.SO_RCVTIMEO, timeout, program.Words(timevalSize)), 0, closeCopy)
	program.JumpIfNotEqual(timeout.Load(), int(tag), closeCopy)
	program.JumpIfNotEqual(program.Try("test the cause", unix.SYS_POLL, pollRequest, 1, 0), 1, abort)
	program.CallOptional("shutdown", unix.SYS_SHUTDOWN, socket, unix.SHUT_RDWR)
	program.Jump(closeCopy)
	program.Bind(abort)
	program.Store(number, descriptorCount-1)
	program.Bind(closeCopy)
	program.CallOptional("close the copy", unix.SYS_CLOSE, socket)
	program.Bind(next)
	program.StoreSum(number, number.Load(), 1)
	program.JumpIfNotEqual(number.Load(), descriptorCount, loop)
	program.Bind(done)
}
