// Package fusemounttest kills a FUSE server together with its sentinel, as the end of a PID namespace or a cgroup does.
package fusemounttest

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/fusemount"
)

const (
	hostVariable = "FUSEMOUNT_TEST_IS_HOST"
	// ExitTimeout is for a host that is expected to exit.
	ExitTimeout = 30 * time.Second
)

// StartHost runs the test t again in a child process, which calls stall. That must create one mount,
// and return when its server has read a request that it never answers.
func StartHost(t *testing.T, stall func()) *os.Process {
	if os.Getenv(hostVariable) != "" {
		stall()
		time.Sleep(100 * time.Millisecond) // lets the goroutines of stall enter their system calls
		fmt.Println("stalled")
		time.Sleep(2 * ExitTimeout)
		t.FailNow()
	}
	command := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), hostVariable+"=1")
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.Equal(t, "stalled\n", line)
	return command.Process
}

// KillWithSentinel returns an error if host, which has one mount, has not exited after timeout.
// It then aborts the connection, so that no process remains.
func KillWithSentinel(t *testing.T, host *os.Process, timeout time.Duration) error {
	roots := fusemount.ListRoots(host.Pid)
	require.Len(t, roots, 1)
	abortFile := openAbortFile(t, roots[0])
	defer unix.Close(abortFile)
	sentinelPID, err := strconv.Atoi(strings.Split(roots[0], "/")[2])
	require.NoError(t, err)
	sentinel, err := unix.PidfdOpen(sentinelPID, 0)
	require.NoError(t, err)
	defer unix.Close(sentinel)
	hostPidfd, err := unix.PidfdOpen(host.Pid, 0)
	require.NoError(t, err)
	defer unix.Close(hostPidfd)

	require.NoError(t, unix.PidfdSendSignal(sentinel, unix.SIGSTOP, nil, 0))
	require.NoError(t, host.Kill())
	_ = unix.PidfdSendSignal(sentinel, unix.SIGKILL, nil, 0) // fails only if it has exited
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); {
		if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(hostPidfd), Events: unix.POLLIN}}, 100); readyCount > 0 {
			return nil
		}
	}
	_, err = unix.Write(abortFile, []byte("1"))
	require.NoError(t, err)
	return fmt.Errorf("the host %d still exists %s after SIGKILL", host.Pid, timeout)
}

// openAbortFile opens the file in fusectl that aborts the connection of the mount at rootPath.
func openAbortFile(t *testing.T, rootPath string) int {
	var status unix.Statx_t
	require.NoError(t, unix.Statx(unix.AT_FDCWD, rootPath, unix.AT_STATX_DONT_SYNC, 0, &status))
	filesystem, err := unix.Fsopen("fusectl", unix.FSOPEN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(filesystem)
	require.NoError(t, unix.FsconfigCreate(filesystem))
	root, err := unix.Fsmount(filesystem, unix.FSMOUNT_CLOEXEC, 0)
	require.NoError(t, err)
	defer unix.Close(root)
	descriptor, err := unix.Openat(root, fmt.Sprintf("%d/abort", status.Dev_minor), unix.O_WRONLY|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	return descriptor
}

// SkipWithoutMount skips t unless this process can mount FUSE and fusectl. isDetached is as in fusemount.Config.
func SkipWithoutMount(t *testing.T, isDetached bool) {
	if os.Geteuid() != 0 {
		t.Skip("needs root to mount fusectl")
	}
	mount, err := fusemount.Start(fusemount.Config{IsPrivileged: true, WatchedPID: os.Getpid(), IsDetached: isDetached})
	if err != nil {
		t.Skipf("cannot mount FUSE: %v", err)
	}
	mount.AbortConnection()
	unix.Close(mount.Device)
	unix.Close(mount.Root)
}
