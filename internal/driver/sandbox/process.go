//go:build linux

package sandbox

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// pidfd refers to one process, even after its pid has been reused.
type pidfd int

const noProcess pidfd = -1

func (f pidfd) sendSignal(signal unix.Signal) {
	_ = unix.PidfdSendSignal(int(f), signal, nil, 0) // fails only if the process has ended
}

// readPID returns the process's pid in the host's namespace.
func (f pidfd) readPID() (int, error) {
	pid, err := readProcField("/proc/self/fdinfo/"+strconv.Itoa(int(f)), "Pid:")
	if err == nil && pid <= 0 {
		err = os.ErrProcessDone
	}
	return pid, err
}

// killAndWait blocks its thread until the process has ended.
func (f pidfd) killAndWait() {
	if f == noProcess {
		return
	}
	f.sendSignal(unix.SIGKILL)
	f.waitForExit(-time.Second)
}

// waitForExit reports whether the process ended within timeout; a negative one is infinite.
func (f pidfd) waitForExit(timeout time.Duration) bool {
	for {
		readyCount, err := unix.Poll([]unix.PollFd{{Fd: int32(f), Events: unix.POLLIN}}, int(timeout.Milliseconds()))
		if !errors.Is(err, unix.EINTR) {
			return readyCount > 0
		}
	}
}

// readProcField returns the integer that follows label on a line of a file.
func readProcField(path, label string) (int, error) {
	contents, err := os.ReadFile(path)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(contents)) {
		if value, found := strings.CutPrefix(line, label); found {
			return strconv.Atoi(strings.TrimSpace(value))
		}
	}
	return 0, fmt.Errorf("%s has no field %q", path, label)
}

func addClose(program *syscallvm.Program, descriptors ...any) {
	for _, descriptor := range descriptors {
		program.Call("close a descriptor", unix.SYS_CLOSE, descriptor)
	}
}

// addTransfer moves descriptors from the stub to the host.
func addTransfer(program *syscallvm.Program, descriptors ...any) {
	program.Return(descriptors...)
	addClose(program, descriptors...)
}

func addOpenOwnPidfd(program *syscallvm.Program) syscallvm.Value {
	return program.CallResult("pidfd_open", unix.SYS_PIDFD_OPEN, program.CallResult("getpid", unix.SYS_GETPID), 0)
}

func addWriteFile(program *syscallvm.Program, path, contents string) {
	file := program.CallResult("open "+path, unix.SYS_OPEN, path, unix.O_WRONLY)
	program.Call("write "+path, unix.SYS_WRITE, file, contents, len(contents))
	addClose(program, file)
}

func addSetName(program *syscallvm.Program, name string) {
	program.Call("set the process name", unix.SYS_PRCTL, unix.PR_SET_NAME, name)
}

func closeDescriptors(descriptors []int) {
	for _, descriptor := range descriptors {
		unix.Close(descriptor)
	}
}

// IsExhausted reports whether err means that the machine or this process has run
// out of memory, descriptors, processes or namespaces.
func IsExhausted(err error) bool {
	var errno unix.Errno
	if errors.As(err, &errno) {
		return errno == unix.EMFILE || errno == unix.ENFILE || errno == unix.ENOMEM || errno == unix.ENOSPC || errno == unix.EAGAIN
	}
	return errors.Is(err, errForkFailed)
}

var errForkFailed = errors.New("fork failed: the machine is out of processes, memory or namespaces")

// explainFirstReply converts the error of the first program of a forked stub.
func explainFirstReply(err error) error {
	if errors.Is(err, syscallvm.ErrClosed) {
		return errForkFailed
	}
	return err
}
