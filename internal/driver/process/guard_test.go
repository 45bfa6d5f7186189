//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
	"cirrus.example/cirrus/internal/driver/sockdiag"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestGoAppThatReadsCPUTimeSurvivesAStallOfTheGuard(t *testing.T) {
	t.Parallel()
	const stallDuration = 5 * time.Second
	d := startDriverWithCgroups(t)
	cgoDirectory := t.TempDir()
	build := exec.Command("go", "build", "-o", cgoDirectory, "./testdata/probe")
	build.Env = append(os.Environ(), "CGO_ENABLED=1")
	output, err := build.CombinedOutput()
	require.NoError(t, err, "%s", output)
	for name, spec := range map[string]driver.BuildSpec{
		"boot":          {StartMode: driver.StartBoot},
		"clone":         {},
		"cgo":           {ArtifactDirectory: cgoDirectory},
		"low CPU limit": {Limits: driver.Limits{CPUMillicores: 250}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app := restoreSnapshot(t, d, buildSnapshot(t, d, spec)).(*instance)
			require.Equal(t, "ok", callApp(t, app, "/read-cpu-time", "100"))
			resumeGuard := sync.OnceFunc(app.sandbox.PauseGuard())
			defer resumeGuard()
			time.AfterFunc(stallDuration, resumeGuard)
			require.Equal(t, "ok", callApp(t, app, "/read-cpu-time", "2000"))
		})
	}
}

func TestGoChildOfARestoredAppSurvivesAStallOfTheGuard(t *testing.T) {
	t.Parallel()
	const stallDuration = 5 * time.Second
	const startChild = `
import subprocess
child = subprocess.Popen("./probe", env={"PORT": "9000"}, stdout=subprocess.DEVNULL, stderr=open("/tmp/errors", "w"))
while True:
    with socket.socket() as client:
        if client.connect_ex(("127.0.0.1", 9000)) == 0: break
    time.sleep(0.01)`
	const readCPUTime = `
with socket.create_connection(("127.0.0.1", 9000)) as client:
    client.sendall(b"GET /read-cpu-time?argument=2000 HTTP/1.0\r\n\r\n")
    print("ok" if client.recv(4096) else open("/tmp/errors").read(200))`
	d := startDriverWithCgroups(t)
	directory := writeArtifact(t, "python3", map[string]string{"server.py": interpreterServer})
	require.NoError(t, exec.Command("install", os.Getenv(artifactVariable)+"/probe", directory).Run())
	spec := driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"python3", "server.py"}, StartMode: driver.StartClone}
	app := restoreSnapshot(t, d, buildSnapshot(t, d, spec)).(*instance)
	require.Empty(t, callApp(t, app, "/", startChild))
	resumeGuard := sync.OnceFunc(app.sandbox.PauseGuard())
	defer resumeGuard()
	time.AfterFunc(stallDuration, resumeGuard)
	var violation error
	if output := callApp(t, app, "/", readCPUTime); output != "ok" {
		require.Contains(t, output, "failed to create new OS thread")
		violation = errors.New(output)
	}
	knownbug.Expect(t, "a Go program that a restored Python app starts exceeds the limit of tasks", violation)
}

func TestBootedAppReadsCPUTimeAndMovesMemoryWithoutTheGuard(t *testing.T) {
	t.Parallel()
	const code = `
import mmap, resource
memory = mmap.mmap(-1, 4096, mmap.MAP_PRIVATE)
memory.madvise(mmap.MADV_DONTFORK)
memory.resize(1 << 20)
os.times()
print(min(time.process_time(), time.thread_time(), sum(resource.getrusage(resource.RUSAGE_SELF)[:2])) > 0)`
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildInterpreter(t, d, driver.StartBoot)).(*instance)
	require.Empty(t, callApp(t, app, "/", "pass"))
	defer app.sandbox.PauseGuard()()
	require.Equal(t, "True", callApp(t, app, "/", code))
}

func TestAppThatWaitsForTheGuardIsBusy(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildInterpreter(t, d, driver.StartBoot)).(*instance)
	require.Empty(t, callApp(t, app, "/", "pass"))
	require.Eventually(t, func() bool { return !app.IsBusy() }, testTimeout, pollInterval)
	defer app.sandbox.PauseGuard()()
	require.True(t, app.IsBusy())
}

func TestSleepTrialWaitsForAStalledGuard(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildInterpreter(t, d, driver.StartBoot)).(*instance)
	defer app.sandbox.PauseGuard()()
	ctx, cancel := context.WithTimeout(t.Context(), maxCatchUpTime)
	defer cancel()
	require.NoError(t, app.waitForCatchUp(ctx))
	require.Error(t, ctx.Err(), "the app counted as idle while the guard was paused")
}

func TestSignalDoesNotInterruptAGuardedCall(t *testing.T) {
	t.Parallel()
	const code = `
import signal
signal.signal(signal.SIGALRM, lambda *_: None)
signal.setitimer(signal.ITIMER_REAL, 0.0002, 0.0002)
try:
    for _ in range(20000): os.sched_getaffinity(0)
finally: signal.setitimer(signal.ITIMER_REAL, 0)`
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildInterpreter(t, d, driver.StartBoot))
	knownbug.ExpectInAnyAttempt(t, "a call that the guard serves fails with EINTR", func() error {
		if output := callApp(t, app, "/", code); output != "" {
			require.Contains(t, output, "InterruptedError")
			return fmt.Errorf("sched_getaffinity raised %s", output)
		}
		return nil
	})
}

// interruptFailingExit sends signalCount signals to a worker with two threads whose _exit(3) waits for the guard.
// hasFallback reports whether the C library has called exit after the first.
func interruptFailingExit(t *testing.T, signalCount int) (exitCode string, hasFallback bool) {
	const startWorker = `
import select, signal, threading
reader, writer = os.pipe()
if (worker := os.fork()) == 0:
    os.closerange(3, reader)
    threading.Thread(target=time.sleep, args=[3600]).start()
    signal.signal(signal.SIGUSR1, lambda *_: None)
    signal.signal(signal.SIGUSR2, lambda *_: os._exit(3))
    os.write(writer, b"x")
    while True: time.sleep(0.01)
os.read(reader, 1)`
	const waitForWorker = `print(os.waitstatus_to_exitcode(os.wait()[1]) if select.select([os.pidfd_open(worker)], [], [], 30)[0] else "running")`
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildInterpreter(t, d, driver.StartBoot)).(*instance)
	require.Empty(t, callApp(t, app, "/", startWorker))
	var workerPID int
	visitProcesses(app.sandbox, func(newest appProcess) bool {
		workerPID = newest.pid
		return false
	})
	isInCall := func(number int) bool {
		call, _ := procfs.ReadText(workerPID, "syscall") // fails after the exit
		return strings.HasPrefix(call, fmt.Sprint(number, " "))
	}
	hasExited := func() bool {
		stat, err := procfs.ReadStat(workerPID)
		return err != nil || stat.HasExited()
	}
	func() {
		defer app.sandbox.PauseGuard()()
		require.NoError(t, unix.Tgkill(workerPID, workerPID, unix.SIGUSR2))
		require.Eventually(t, func() bool { return isInCall(unix.SYS_EXIT_GROUP) }, testTimeout, pollInterval)
		require.NoError(t, unix.Tgkill(workerPID, workerPID, unix.SIGUSR1))
		require.Eventually(t, func() bool { return isInCall(unix.SYS_EXIT) || hasExited() }, testTimeout, pollInterval)
		hasFallback = isInCall(unix.SYS_EXIT)
		if signalCount > 1 && !hasExited() {
			require.NoError(t, unix.Tgkill(workerPID, workerPID, unix.SIGUSR1))
			require.Eventually(t, hasExited, testTimeout, pollInterval)
		}
	}()
	return callApp(t, app, "/", waitForWorker), hasFallback
}

// crashWatchedInstance watches each connection, as the forwarder does.
type crashWatchedInstance struct {
	driver.Instance
	t *testing.T
}

func (i crashWatchedInstance) Connect() (int, error) {
	descriptor, err := i.Instance.Connect()
	if err == nil {
		i.t.Cleanup(i.WatchForCrash(sockdiag.ReadLocalAddress(descriptor)).Close)
	}
	return descriptor, err
}

func TestFailingExitDoesNotWaitForAThreadInVfork(t *testing.T) {
	t.Parallel()
	// The worker has the request's connection. Its spawned child blocks before exec, in the open of a FIFO.
	const code = `
import ctypes, os, threading, time
os.mkfifo("/tmp/fifo")
if (worker := os.fork()) == 0:
    libc, actions = ctypes.CDLL(None), ctypes.create_string_buffer(256)
    libc.posix_spawn_file_actions_init(actions)
    libc.posix_spawn_file_actions_addopen(actions, 0, b"/tmp/fifo", os.O_RDONLY, 0)
    arguments = (ctypes.c_char_p * 2)(b"true", None)
    thread = threading.Thread(target=libc.posix_spawn, args=[None, b"/bin/true", actions, None, arguments, None])
    thread.start()
    while not open(f"/proc/self/task/{thread.native_id}/children").read(): time.sleep(0.01)
    os._exit(3)
print(os.waitstatus_to_exitcode(os.waitpid(worker, 0)[1]))
os.close(os.open("/tmp/fifo", os.O_RDWR))`
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildInterpreter(t, d, driver.StartBoot))
	require.Equal(t, "3", callApp(t, crashWatchedInstance{app, t}, "/", code))
}

func TestInterruptedExitEndsEveryThread(t *testing.T) {
	t.Parallel()
	exitCode, hasFallback := interruptFailingExit(t, 1)
	require.NotEqual(t, "running", exitCode)
	if hasFallback {
		require.Equal(t, "3", exitCode)
	}
}

func TestInterruptedExitKeepsItsStatus(t *testing.T) {
	t.Parallel()
	exitCode, _ := interruptFailingExit(t, 2)
	require.Contains(t, []string{"3", "-11"}, exitCode)
	var violation error
	if exitCode != "3" {
		violation = fmt.Errorf("_exit(3) ended with %s", exitCode)
	}
	knownbug.Expect(t, "signals turn an exit that waits for the guard into SIGSEGV", violation)
}

func TestReadOfCPUTimeDoesNotWaitForTheHost(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{})).(*instance)
	require.Equal(t, "ok", callApp(t, app, "/read-cpu-time", "1"))
	resumeGuard := app.sandbox.PauseGuard()
	resumeTimer := time.AfterFunc(2*time.Second, resumeGuard)
	require.Equal(t, "ok", callApp(t, app, "/read-cpu-time", "1"))
	var violation error
	if resumeTimer.Stop() {
		resumeGuard()
	} else {
		violation = errors.New("the app answered only after the guard had resumed")
	}
	knownbug.Expect(t, "each read of CPU time waits for the host", violation)
}
