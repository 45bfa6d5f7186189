//go:build linux

package sandbox

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// supervisor controls the watchdog and supervisor processes. They are two
// because the init of a PID namespace ignores a SIGKILL from its own timer.
type supervisor struct {
	watchdogProcess *os.Process
	watchdogExited  chan struct{}
	process         pidfd
	timerID         uint32

	watchdogMutex sync.Mutex
	watchdog      *syscallvm.Channel

	channelMutex sync.Mutex
	channel      *syscallvm.Channel
}

// startSupervisor starts both processes, with rootDirectory as the supervisor's
// root. An unprivileged host puts them in a user namespace.
func startSupervisor(ctx context.Context, isPrivileged bool, rootDirectory string, bindPaths []string) (*supervisor, error) {
	s := &supervisor{process: noProcess, watchdogExited: make(chan struct{})}
	if err := s.startWatchdog(isPrivileged); err != nil {
		return nil, err
	}
	if err := s.initialize(ctx, buildSupervisorProgram(isPrivileged, rootDirectory, bindPaths)); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *supervisor) startWatchdog(isPrivileged bool) error {
	executable, err := syscallvm.OpenExecutable()
	if err != nil {
		return err
	}
	defer executable.Close()
	null, err := os.OpenFile(os.DevNull, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer null.Close()
	channel, childEnd, err := syscallvm.NewChannel()
	if err != nil {
		return err
	}
	defer childEnd.Close()

	step, attributes := stepExecuteStub, &syscall.SysProcAttr{Setsid: true}
	if !isPrivileged {
		step = stepCreateUserNamespace
		attributes.Cloneflags = unix.CLONE_NEWUSER | unix.CLONE_NEWNS
		attributes.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		attributes.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	s.watchdogProcess, err = os.StartProcess("/proc/self/fd/4", []string{"cirrus-sandbox"}, &os.ProcAttr{
		Env:   []string{},
		Files: []*os.File{null, null, null, childEnd, executable},
		Sys:   attributes,
	})
	if err != nil {
		channel.Close()
		return fmt.Errorf("%s: %w", step, err)
	}
	s.watchdog = channel
	go func() {
		_, _ = s.watchdogProcess.Wait() // the status adds nothing: every sandbox is lost
		close(s.watchdogExited)
	}()
	return nil
}

func (s *supervisor) initialize(ctx context.Context, supervisorProgram *syscallvm.Program) (err error) {
	program := syscallvm.NewProgram()
	program.Call("close inherited descriptors", unix.SYS_CLOSE_RANGE, syscallvm.ControlDescriptor+1, ^uint32(0), 0)
	timerID := program.Buffer(4)
	event := program.Words(0, unix.SIGKILL, 0, 0, 0, 0, 0, 0) // struct sigevent with SIGEV_SIGNAL
	program.Call("create the survival timer", unix.SYS_TIMER_CREATE, unix.CLOCK_BOOTTIME, event, timerID)
	program.ReturnBytes(timerID, 4)
	if _, err := s.watchdog.Run(ctx, program); err != nil {
		return err
	}
	s.timerID = binary.NativeEndian.Uint32(s.watchdog.Output())

	s.channel, err = s.watchdog.Fork(syscallvm.NewForkProgram(unix.CLONE_NEWPID|unix.CLONE_NEWNS|unix.CLONE_NEWUTS|unix.CLONE_NEWIPC, nil, nil))
	if err != nil {
		return err
	}
	descriptors, err := s.channel.Run(ctx, supervisorProgram)
	if errors.Is(err, syscallvm.ErrClosed) {
		return fmt.Errorf("%s: %w", stepCreateNamespaces, err)
	} else if err != nil {
		return err
	}
	s.process = pidfd(descriptors[0])
	return nil
}

func buildSupervisorProgram(isPrivileged bool, rootDirectory string, bindPaths []string) *syscallvm.Program {
	program := syscallvm.NewProgram()
	program.Call("exit with the watchdog", unix.SYS_PRCTL, unix.PR_SET_PDEATHSIG, unix.SIGKILL)
	addSetName(program, "cirrus-super")
	const signalIgnore = 1 // SIG_IGN
	program.Call("let the kernel reap the slot parents", unix.SYS_RT_SIGACTION, unix.SIGCHLD, program.Words(signalIgnore, 0, 0, 0), 0, 8)
	program.Call("set the umask", unix.SYS_UMASK, 0o022)
	program.Call("set the host name", unix.SYS_SETHOSTNAME, rootfs.Hostname, len(rootfs.Hostname))
	if isPrivileged {
		program.Call("drop supplementary groups", unix.SYS_SETGROUPS, 0, 0)
	}

	program.Call(stepIsolateMounts, unix.SYS_MOUNT, 0, "/", 0, unix.MS_REC|unix.MS_PRIVATE, 0)
	program.Call("bind "+rootDirectory, unix.SYS_MOUNT, rootDirectory, rootDirectory, 0, unix.MS_BIND, 0)
	program.Call("enter the root", unix.SYS_CHDIR, rootDirectory)
	for _, path := range bindPaths {
		program.Call("bind "+path, unix.SYS_MOUNT, path, filepath.Join(".", path), 0, unix.MS_BIND|unix.MS_REC, 0)
	}
	addSetMountAttributes(program, unix.AT_FDCWD, ".", unix.AT_RECURSIVE, unix.MOUNT_ATTR_RDONLY|unix.MOUNT_ATTR_NOSUID)
	// A sandbox may mount its own procfs only over one that is already visible.
	addMountProc(program, "proc")
	program.Call(stepPivotRoot, unix.SYS_PIVOT_ROOT, ".", ".")
	program.Call("detach the host's root", unix.SYS_UMOUNT2, ".", unix.MNT_DETACH)
	program.Call("enter the new root", unix.SYS_CHDIR, "/")
	addPrivateTCPTables(program)
	addClose(program, 0) // refers to a mount of the host
	program.CallExpect("open stdin", 0, unix.SYS_OPEN, os.DevNull, unix.O_RDONLY)
	addTransfer(program, addOpenOwnPidfd(program))
	return program
}

// addPrivateTCPTables gives each slot its own hash table of TCP connections, on Linux 6.1 and later. Reading
// its /proc/net/tcp would otherwise scan the machine's table, for 20 ms. The parent namespace has the setting.
func addPrivateTCPTables(program *syscallvm.Program) {
	const bucketCount = "4096"
	program.Call(stepCreateNetworkNamespace, unix.SYS_UNSHARE, unix.CLONE_NEWNET)
	file := program.Try("open a sysctl", unix.SYS_OPEN, "/proc/sys/net/ipv4/tcp_child_ehash_entries", unix.O_WRONLY)
	program.Try("write the sysctl", unix.SYS_WRITE, file, bucketCount, len(bucketCount))
	program.Try("close the sysctl", unix.SYS_CLOSE, file)
}

func (s *supervisor) hasExited() bool {
	select {
	case <-s.watchdogExited:
		return true
	default:
		return false
	}
}

func (s *supervisor) forkSlotParent() (*syscallvm.Channel, error) {
	s.channelMutex.Lock()
	defer s.channelMutex.Unlock()
	slotParent, err := s.channel.Fork(syscallvm.NewForkProgram(0, nil, nil))
	if errors.Is(err, syscallvm.ErrClosed) {
		s.killWatchdog() // the supervisor was killed, which hasExited must report
	}
	return slotParent, err
}

func (s *supervisor) setDeadline(bootTime time.Duration) error {
	program := syscallvm.NewProgram()
	expiry := program.Words(0, 0, bootTime/time.Second, bootTime%time.Second) // struct itimerspec
	program.Call("set the survival timer", unix.SYS_TIMER_SETTIME, s.timerID, unix.TIMER_ABSTIME, expiry, 0)
	s.watchdogMutex.Lock()
	defer s.watchdogMutex.Unlock()
	_, err := s.watchdog.Run(context.Background(), program)
	return err
}

// openInWatchdog runs program, in which descriptor is the result of a Try, and
// returns a copy of that descriptor. addSteps, if not nil, adds steps that use it.
func (s *supervisor) openInWatchdog(program *syscallvm.Program, descriptor syscallvm.Value, addSteps func(), inputs ...int) (int, error) {
	result, done := program.Buffer(4), program.NewLabel()
	program.Store(result, descriptor)
	program.JumpIfEqual(program.Try("test the descriptor", unix.SYS_FCNTL, descriptor, unix.F_GETFD), -int(unix.EBADF), done)
	if addSteps != nil {
		addSteps()
	}
	addTransfer(program, descriptor)
	program.Reply()
	program.Serve()
	program.Bind(done)
	program.ReturnBytes(result, 4)

	s.watchdogMutex.Lock()
	defer s.watchdogMutex.Unlock()
	descriptors, err := s.watchdog.Run(context.Background(), program, inputs...)
	if errors.Is(err, unix.EMFILE) {
		_, _ = s.watchdog.Wait(context.Background()) // consume the reply that follows the lost descriptor
	}
	if err != nil {
		return -1, err
	}
	if len(descriptors) == 0 {
		return -1, unix.Errno(-int32(binary.NativeEndian.Uint32(s.watchdog.Output())))
	}
	return descriptors[0], nil
}

func (s *supervisor) killWatchdog() {
	_ = s.watchdogProcess.Kill() // fails only if it has exited
	<-s.watchdogExited
}

// close returns when every process of every sandbox has ended.
func (s *supervisor) close() {
	s.process.killAndWait()
	unix.Close(int(s.process))
	program := syscallvm.NewProgram()
	program.Try("reap the supervisor", unix.SYS_WAIT4, -1, 0, unix.WNOHANG, 0)
	s.watchdogMutex.Lock()
	_, _ = s.watchdog.Run(context.Background(), program) // if the watchdog is dead, the machine's init reaps
	s.watchdogMutex.Unlock()
	s.killWatchdog()
	s.watchdog.Close()
	if s.channel != nil {
		s.channel.Close()
	}
}
