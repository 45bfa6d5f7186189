package pager

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
)

// watchedPIDVariable makes the test binary a host whose pager has read requests that it never answers.
const watchedPIDVariable = "PAGER_TEST_WATCHED_PID"

// appScript faults on a Cold page. MADV_RANDOM makes the kernel wait for it unkillably.
const appScript = `
import mmap, sys
memory = mmap.mmap(3, int(sys.argv[1]) + 1, flags=mmap.MAP_PRIVATE, prot=mmap.PROT_READ)
memory.madvise(mmap.MADV_RANDOM)
memory[-1]`

func TestStalledHostProcess(t *testing.T) {
	watchedPID, err := strconv.Atoi(os.Getenv(watchedPIDVariable))
	if err != nil {
		t.Skip("runs only as a child process")
	}
	source, _ := writeImage(t, 1)
	memory := openMemory(t, Start(Config{IsPrivileged: os.Geteuid() == 0, WatchedPID: watchedPID}), source, func() {})
	received := make(chan struct{})
	memory.session.closeMutex.Lock()
	memory.session.openReader = func() (*pagefile.Reader, error) {
		received <- struct{}{}
		select {}
	}
	memory.session.closeMutex.Unlock()

	app := exec.Command("/usr/bin/python3", "-c", appScript, strconv.Itoa(firstColdPage*pageSize))
	app.ExtraFiles = []*os.File{os.NewFile(uintptr(memory.Descriptor()), "memory")}
	require.NoError(t, app.Start())
	<-received

	// The store waits for the page that the app's request has locked.
	go func() {
		_ = memory.session.pager.filesystem.storePages(memory.session.nodeID, firstColdPage*pageSize, make([]byte, pageSize))
	}()
	time.Sleep(100 * time.Millisecond)
	fmt.Println(app.Process.Pid)
	_ = app.Wait()
	time.Sleep(2 * testTimeout)
}

// startStalledHost returns the host, the process that its pager watches, and a pidfd of its app.
func startStalledHost(t *testing.T) (host, watched *os.Process, app int) {
	skipWithoutFUSE(t)
	startProcess := func(command *exec.Cmd) *os.Process {
		require.NoError(t, command.Start())
		t.Cleanup(func() {
			_ = command.Process.Kill()
			go func() { _ = command.Wait() }() // It would block if the test has failed.
		})
		return command.Process
	}
	watched = startProcess(exec.Command("sleep", "300"))
	command := exec.Command(os.Args[0], "-test.run=^TestStalledHostProcess$")
	command.Env = append(os.Environ(), fmt.Sprintf("%s=%d", watchedPIDVariable, watched.Pid), "TMPDIR="+t.TempDir())
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	host = startProcess(command)
	var appPID int
	_, err = fmt.Fscan(bufio.NewReader(output), &appPID)
	require.NoError(t, err)
	return host, watched, openPidfd(t, appPID)
}

func openPidfd(t *testing.T, pid int) int {
	descriptor, err := unix.PidfdOpen(pid, 0)
	require.NoError(t, err)
	t.Cleanup(func() { unix.Close(descriptor) })
	return descriptor
}

func requireExit(t *testing.T, pidfd int) {
	require.Eventually(t, func() bool {
		readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(pidfd), Events: unix.POLLIN}}, 0)
		return readyCount > 0
	}, testTimeout, pollInterval)
}

func TestKilledHostExitsAlthoughItsOwnThreadWaitsForThePager(t *testing.T) {
	t.Parallel()
	host, _, app := startStalledHost(t)
	hostPidfd := openPidfd(t, host.Pid)
	require.NoError(t, host.Kill())
	requireExit(t, hostPidfd)
	requireExit(t, app)
}

func TestAppOfAPausedHostCanBeKilled(t *testing.T) {
	t.Parallel()
	host, watched, app := startStalledHost(t)
	require.NoError(t, host.Signal(unix.SIGSTOP))
	require.NoError(t, unix.PidfdSendSignal(app, unix.SIGKILL, nil, 0))
	require.NoError(t, watched.Kill())
	requireExit(t, app)
}
