package fusemount

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const (
	// abortDelay lets SIGKILL reach every app before its page faults start to fail.
	abortDelay  = 200 * time.Millisecond
	processName = "cirrus-pager"
)

// sentinel is a stub process that aborts the FUSE connection when the
// host or the sandboxes die. If it is killed, another replaces it.
//
// SIGKILL does not end a thread whose request the server has already read. If the
// server is paused, that leaves an app's thread; if it is killed while one of its own threads
// reads an app's memory, that thread keeps /dev/fuse open forever. The abort ends both.
type sentinel struct {
	namespaces []int // of the mount, in the order in which to enter them
	abortFile  int   // -1 if MNT_FORCE is permitted
	watched    int   // a pidfd

	requestAbort context.CancelFunc
	exited       chan struct{}
}

func (s *sentinel) start(watchedPID int) (err error) {
	if s.watched, err = unix.PidfdOpen(watchedPID, 0); err != nil {
		return fmt.Errorf("open the watched process %d: %w", watchedPID, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	s.requestAbort, s.exited = cancel, make(chan struct{})
	started := make(chan error)
	go func() {
		// The kernel sends Pdeathsig when this thread ends, even if another thread of the host cannot.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		helper, err := s.startProcess()
		started <- err
		if err == nil {
			syscallvm.Supervise(ctx, helper, unix.SIGTERM, s.startProcess)
			s.closeDescriptors()
			close(s.exited)
		}
	}()
	return <-started
}

func (s *sentinel) startProcess() (*syscallvm.Helper, error) {
	helper, err := syscallvm.StartHelper(processName, &syscall.SysProcAttr{Setsid: true})
	if err != nil {
		return nil, err
	}
	return helper, helper.RunFinalProgram(s.buildProgram(), s.listDescriptors()...)
}

func (s *sentinel) listDescriptors() []int {
	return slices.DeleteFunc(slices.Concat(s.namespaces, []int{s.watched, s.abortFile}), func(descriptor int) bool { return descriptor < 0 })
}

func (s *sentinel) closeDescriptors() {
	for _, descriptor := range s.listDescriptors() {
		unix.Close(descriptor)
	}
}

// buildProgram receives the result of listDescriptors.
func (s *sentinel) buildProgram() *syscallvm.Program {
	program := syscallvm.NewProgram()
	signalSet := program.Words(1 << (unix.SIGTERM - 1))
	program.Call("block SIGTERM", unix.SYS_RT_SIGPROCMASK, unix.SIG_BLOCK, signalSet, 0, 8)
	for index := range s.namespaces {
		program.Call("enter a namespace of the FUSE mount", unix.SYS_SETNS, syscallvm.Received(index), 0)
		program.Call("close", unix.SYS_CLOSE, syscallvm.Received(index))
	}
	program.Call("set the parent-death signal", unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, unix.SIGTERM)
	pollRequests := program.Words(unix.POLLIN<<32, unix.POLLIN<<32) // two of struct pollfd
	program.Store(pollRequests, program.CallResult("signalfd", unix.SYS_SIGNALFD4, -1, signalSet, 8, 0))
	program.Store(pollRequests.Add(8), syscallvm.Received(len(s.namespaces)))
	program.Reply()

	program.Call("wait for SIGTERM or the watched process", unix.SYS_POLL, pollRequests, 2, -1)
	program.Call("wait for SIGTERM or abortDelay", unix.SYS_POLL, pollRequests, 1, abortDelay.Milliseconds())
	if s.abortFile >= 0 {
		program.Call("abort the FUSE connection", unix.SYS_WRITE, syscallvm.Received(len(s.namespaces)+1), "1", 1)
	} else {
		program.Call("abort the FUSE connection", unix.SYS_UMOUNT2, mountPoint, unix.MNT_FORCE|unix.MNT_DETACH)
	}
	program.Call("exit", unix.SYS_EXIT_GROUP, 0)
	return program
}

// abortConnection fails all requests, and returns when the sentinel has exited.
func (s *sentinel) abortConnection() {
	s.requestAbort()
	<-s.exited
}
