package pager

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

const (
	// mountPoint is any directory that exists. Only the sentinel's mount namespace has the mount.
	mountPoint = "/dev"
	// deviceDescriptor is where the sentinel has /dev/fuse, for the mount options.
	deviceDescriptor = 64
	// abortDelay lets SIGKILL reach every app before its page faults start to fail.
	abortDelay = 200 * time.Millisecond
)

// sentinel is a stub process that owns the FUSE mount, and aborts its connection when the
// host or the sandboxes die.
//
// SIGKILL does not end a thread whose request the server has already read. If the
// server is paused, that leaves an app's thread; if it is killed while one of its own threads
// reads an app's memory, that thread keeps /dev/fuse open forever. The abort ends both.
type sentinel struct {
	process *os.Process
	exited  chan struct{}
}

// mountFilesystem returns descriptors of /dev/fuse and of the root directory. The
// sentinel also aborts the connection when the process with the pid watchedPID exits.
func mountFilesystem(isPrivileged bool, watchedPID int) (s *sentinel, device, root int, err error) {
	channel, childEnd, err := syscallvm.NewChannel()
	if err != nil {
		return nil, -1, -1, err
	}
	defer channel.Close()
	s, err = startSentinel(isPrivileged, childEnd)
	childEnd.Close()
	if err != nil {
		return nil, -1, -1, fmt.Errorf("start the process that mounts FUSE: %w", err)
	}
	var descriptors []int
	if err = channel.Start(buildSentinelProgram(watchedPID)); err == nil {
		descriptors, err = channel.Wait(context.Background())
	}
	if err != nil {
		_ = s.process.Kill() // fails only if it has exited
		<-s.exited
		return nil, -1, -1, err
	}
	return s, descriptors[0], descriptors[1], nil
}

func startSentinel(isPrivileged bool, control *os.File) (*sentinel, error) {
	executable, err := syscallvm.OpenExecutable()
	if err != nil {
		return nil, err
	}
	defer executable.Close()
	attributes := &syscall.SysProcAttr{Setsid: true, Pdeathsig: unix.SIGTERM, Cloneflags: unix.CLONE_NEWNS}
	if !isPrivileged {
		attributes.Cloneflags |= unix.CLONE_NEWUSER
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	s, started := &sentinel{exited: make(chan struct{})}, make(chan error)
	go func() {
		// The kernel sends Pdeathsig when this thread ends, even if another thread of the host cannot.
		runtime.LockOSThread()
		defer runtime.UnlockOSThread()
		defer close(s.exited)
		var err error
		s.process, err = os.StartProcess("/proc/self/fd/4", []string{"cirrus-pager"}, &os.ProcAttr{
			Env: []string{}, Files: []*os.File{nil, nil, nil, control, executable}, Sys: attributes,
		})
		started <- err
		if err == nil {
			_, _ = s.process.Wait() // the status has no information
		}
	}()
	return s, <-started
}

func buildSentinelProgram(watchedPID int) *syscallvm.Program {
	program := syscallvm.NewProgram()
	signalSet := program.Words(1 << (unix.SIGTERM - 1))
	program.Call("block SIGTERM", unix.SYS_RT_SIGPROCMASK, unix.SIG_BLOCK, signalSet, 0, 8)
	program.Call("set the process name", unix.SYS_PRCTL, unix.PR_SET_NAME, "cirrus-pager")
	program.Call("close inherited descriptors", unix.SYS_CLOSE_RANGE, syscallvm.ControlDescriptor+1, ^uint32(0), 0)
	pollRequests := program.Words(unix.POLLIN<<32, unix.POLLIN<<32) // two of struct pollfd
	program.Store(pollRequests, program.CallResult("signalfd", unix.SYS_SIGNALFD4, -1, signalSet, 8, 0))
	program.Store(pollRequests.Add(8), program.CallResult("pidfd_open", unix.SYS_PIDFD_OPEN, watchedPID, 0))

	program.Call("stop the propagation of mounts", unix.SYS_MOUNT, 0, "/", 0, unix.MS_REC|unix.MS_SLAVE, 0)
	device := program.CallResult("open /dev/fuse", unix.SYS_OPEN, "/dev/fuse", unix.O_RDWR)
	program.Call("duplicate /dev/fuse", unix.SYS_DUP3, device, deviceDescriptor, 0)
	program.Call("mount FUSE", unix.SYS_MOUNT, "cirrus", mountPoint, "fuse", unix.MS_RDONLY|unix.MS_NOSUID|unix.MS_NODEV|unix.MS_NOATIME,
		fmt.Sprintf("fd=%d,rootmode=40000,user_id=0,group_id=0", deviceDescriptor))
	root := program.CallResult("open the FUSE mount", unix.SYS_OPEN, mountPoint, unix.O_PATH)
	program.Return(deviceDescriptor, root)
	for _, descriptor := range []any{device, deviceDescriptor, root} {
		program.Call("close", unix.SYS_CLOSE, descriptor)
	}
	program.Reply()

	program.Call("wait for SIGTERM or the watched process", unix.SYS_POLL, pollRequests, 2, -1)
	program.Call("wait for SIGTERM or abortDelay", unix.SYS_POLL, pollRequests, 1, abortDelay.Milliseconds())
	program.CallOptional("abort the FUSE connection", unix.SYS_UMOUNT2, mountPoint, unix.MNT_FORCE|unix.MNT_DETACH)
	program.Call("exit", unix.SYS_EXIT_GROUP, 0)
	return program
}

// abortConnection fails all requests, and returns when the sentinel has exited.
func (s *sentinel) abortConnection() {
	_ = s.process.Signal(unix.SIGTERM) // fails only if it has exited
	<-s.exited
}
