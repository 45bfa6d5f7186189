package pager

import (
	"bufio"
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/fusemount/fusemounttest"
	"cirrus.example/cirrus/internal/driver/snapshot/pagefile"
	"cirrus.example/cirrus/internal/driver/syscallvm/helpertest"
	"cirrus.example/cirrus/test/harness/knownbug"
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

func TestHostThatIsKilledWithItsSentinelDuringALookupExits(t *testing.T) {
	t.Parallel()
	fusemounttest.SkipWithoutMount(t, false)
	host := fusemounttest.StartHost(t, func() {
		f, isStalled := startPager(t, true).filesystem, make(chan struct{})
		f.firstLookup = sync.Once{}
		go f.firstLookup.Do(func() { // Each further lookup waits for this call.
			close(isStalled)
			select {}
		})
		<-isStalled
		go func() { _, _ = f.openNode(1 << 20) }()
		require.Eventually(t, func() bool {
			stacks := make([]byte, 1<<20)
			return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte(".answerLookup("))
		}, testTimeout, pollInterval)
		go f.removeNode(f.lastNodeID.Load())
	})
	require.NoError(t, fusemounttest.KillWithSentinel(t, host, fusemounttest.ExitTimeout))
}

func TestHostThatIsKilledWithItsSentinelWhileItWaitsForAPageExits(t *testing.T) {
	t.Parallel()
	fusemounttest.SkipWithoutMount(t, false)
	knownbug.ExpectInAnyAttempt(t, "a killed host does not exit", func() error {
		host, _, app := startStalledHost(t)
		violation := fusemounttest.KillWithSentinel(t, host, 2*time.Second)
		requireExit(t, app)
		return violation
	})
}

func TestAppOfAPausedHostCanBeKilled(t *testing.T) {
	t.Parallel()
	host, watched, app := startStalledHost(t)
	require.NoError(t, host.Signal(unix.SIGSTOP))
	require.NoError(t, unix.PidfdSendSignal(app, unix.SIGKILL, nil, 0))
	require.NoError(t, watched.Kill())
	requireExit(t, app)
}

// requireAbortAfterWatchedExit calls prepare with a running pager.
func requireAbortAfterWatchedExit(t *testing.T, isPrivileged bool, prepare func()) {
	watched, aborted := exec.CommandContext(t.Context(), "sleep", "300"), make(chan struct{})
	require.NoError(t, watched.Start())
	p := Start(Config{IsPrivileged: isPrivileged, WatchedPID: watched.Process.Pid, OnFailure: func() { close(aborted) }})
	defer p.Close()
	require.True(t, p.HasFUSE())
	prepare()
	require.NoError(t, watched.Process.Kill())
	require.Error(t, watched.Wait())
	select {
	case <-aborted:
	case <-time.After(testTimeout):
		t.Fatal("the FUSE connection was not aborted")
	}
}

func TestKilledSentinelIsReplaced(t *testing.T) {
	skipWithoutFUSE(t)
	for _, isPrivileged := range []bool{false, os.Geteuid() == 0} {
		requireAbortAfterWatchedExit(t, isPrivileged, func() { helpertest.KillAndWaitForReplacement(t, "cirrus-pager") })
	}
}

// A seccomp filter gives umount2 the result that it has in a user namespace on older kernels.
func TestKernelThatRefusesAForcedUnmount(t *testing.T) {
	const childVariable = "PAGER_TEST_HAS_MOUNT_NAMESPACE"
	if skipWithoutFUSE(t); os.Geteuid() != 0 {
		t.Skip("needs root to mount fusectl")
	}
	if os.Getenv(childVariable) == "" {
		t.Parallel()
		child := exec.Command(os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), childVariable+"=1"), &syscall.SysProcAttr{Unshareflags: unix.CLONE_NEWNS}
		output, err := child.CombinedOutput()
		require.NoError(t, err, "%s", output)
		return
	}
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS},
		{Code: unix.BPF_JMP | unix.BPF_JEQ, K: unix.SYS_UMOUNT2, Jf: 1},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(unix.EPERM)},
		{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	_, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_TSYNC, uintptr(unsafe.Pointer(&program)))
	require.Zero(t, errno)

	require.NoError(t, unix.Mount("empty", "/sys/fs/fuse/connections", "tmpfs", 0, ""))
	withoutAbort := Start(Config{WatchedPID: os.Getpid()})
	defer withoutAbort.Close()
	require.False(t, withoutAbort.HasFUSE())

	require.NoError(t, unix.Mount("fusectl", "/sys/fs/fuse/connections", "fusectl", 0, ""))
	requireAbortAfterWatchedExit(t, false, func() {})
}
