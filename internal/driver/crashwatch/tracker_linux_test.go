package crashwatch

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sockdiag"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// responseSize is what the app has written at any crash, so no byte follows one.
const responseSize = 10

var client = netip.MustParseAddrPort("127.0.0.1:1")

// trackScript runs script, which has a listener as descriptor 3, as the main process of an app.
// exchangeLine sends it a line and returns the next one that it prints.
func trackScript(t *testing.T, script string) (tracker *Tracker, exchangeLine func() string) {
	monitor, err := StartMonitor()
	if err != nil {
		t.Skip("needs process events")
	}
	t.Cleanup(monitor.Close)
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	file, err := listener.File()
	require.NoError(t, err)
	defer file.Close()
	command := exec.Command("/usr/bin/python3", "-uc", "import ctypes, os, subprocess, sys, threading\ninput()\n"+script)
	command.ExtraFiles = []*os.File{file}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	require.NoError(t, inputError)
	require.NoError(t, outputError)
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	tracker = NewTracker(monitor, App{
		InitPID: os.Getpid(), Port: listener.Addr().(*net.TCPAddr).Port,
		ReadSocketState: func(netip.AddrPort) (sockdiag.State, error) {
			return sockdiag.State{WrittenBytes: responseSize, IsOpen: true}, nil
		},
	})
	t.Cleanup(tracker.Close)
	lines := bufio.NewScanner(output)
	return tracker, func() string {
		_, err := io.WriteString(input, "\n")
		require.NoError(t, err)
		require.True(t, lines.Scan())
		return lines.Text()
	}
}

func TestProcessOutlivesItsMainThread(t *testing.T) {
	for name, script := range map[string]string{
		"exec": `threading.Thread(target=os.execv, args=["/bin/sh", ["sh", "-c", "echo $$; read line"]]).start()`,
		"pthread_exit": `
def report():
    while ") Z " not in open("/proc/self/stat").read(): pass
    print(os.getpid())
    input()
threading.Thread(target=report).start()
ctypes.CDLL(None).pthread_exit(0)`,
	} {
		t.Run(name, func(t *testing.T) {
			tracker, exchangeLine := trackScript(t, script)
			var pid int
			_, err := fmt.Sscan(exchangeLine(), &pid)
			require.NoError(t, err)
			require.False(t, tracker.StartWatch(client).HasCrashed(responseSize))
			require.NoError(t, unix.Kill(pid, unix.SIGKILL))
			require.Eventually(t, func() bool { return !tracker.isTracked(pid) }, time.Minute, time.Millisecond)
		})
	}
}

func TestClosedWatchIgnoresAnEarlierCrashOfAChild(t *testing.T) {
	tracker, _ := trackScript(t, "")
	for _, isClosed := range []bool{false, true} {
		watch := tracker.StartWatch(client)
		tracker.mutex.Lock()
		watch.recordCrashLocked()
		tracker.mutex.Unlock()
		if isClosed {
			watch.Close()
		}
		require.Equal(t, !isClosed, watch.HasCrashed(responseSize))
	}
}

func TestKilledCommandOfAnEarlierRequestIsNoCrash(t *testing.T) {
	const script = `
%s
command = subprocess.Popen(["cat"], stdin=subprocess.PIPE)
print(command.pid)
input()
command.kill()
print(command.wait())
input()`
	// Without another listener, the process may be a server that is starting.
	for preparation, expectedCrash := range map[string]bool{"pass": false, "os.close(3)": true} {
		t.Run(preparation, func(t *testing.T) {
			tracker, exchangeLine := trackScript(t, fmt.Sprintf(script, preparation))
			earlier := tracker.StartWatch(client)
			defer earlier.Close()
			var pid int
			_, err := fmt.Sscan(exchangeLine(), &pid)
			require.NoError(t, err)
			startTime := time.Now()
			require.Eventually(t, func() bool {
				tracker.recordExec(pid)
				tracker.mutex.Lock()
				defer tracker.mutex.Unlock()
				return tracker.processes[pid] != nil && tracker.processes[pid].inspectionTime.After(startTime)
			}, time.Minute, time.Millisecond)
			later := tracker.StartWatch(client)
			require.Equal(t, "-9", exchangeLine())
			require.Equal(t, expectedCrash, later.HasCrashed(responseSize))
		})
	}
}

func TestLostEventsCountOnlyIfAProcessMayHaveEnded(t *testing.T) {
	const script = `
import signal
def start_worker():
    pid = os.fork()
    if pid == 0:
        ctypes.CDLL(None).prctl(1, signal.SIGKILL)  # PR_SET_PDEATHSIG
        signal.pause()
    return pid
%s
print()
input()
for _ in range(100):
    thread = threading.Thread()
    thread.start()
    thread.join()
%s
print()
input()`
	const killWorker = "pid = start_worker(); os.kill(pid, 9); "
	const setNoChildWait = "ctypes.CDLL(None).sigaction(signal.SIGCHLD, bytes(136) + bytes([2]) + bytes(15), None); "
	for name, test := range map[string]struct {
		preparation, unobservedAction string
		expectedCrash                 bool
	}{
		"one process":                {"", "", false},
		"surviving worker":           {"start_worker()", "", false},
		"killed worker":              {"pid = start_worker()", "os.kill(pid, 9); os.waitpid(pid, 0)", true},
		"killed first worker":        {"", killWorker + "os.waitpid(pid, 0)", true},
		"zombie":                     {"", killWorker + "os.waitid(os.P_PID, pid, os.WEXITED | os.WNOWAIT)", true},
		"finished helper":            {"os.system('true')", "", false},
		"helper, then killed worker": {"os.system('true')", killWorker + "os.waitpid(pid, 0)", true},
		"SA_NOCLDWAIT":               {setNoChildWait + "os.system('true')", killWorker + "ctypes.CDLL(None).wait(None)", true},
		"helper during the loss":     {"", "os.system('true')", false},
		"ignored SIGCHLD":            {"signal.signal(signal.SIGCHLD, signal.SIG_IGN)", killWorker + "ctypes.CDLL(None).wait(None)", true},
	} {
		t.Run(name, func(t *testing.T) {
			tracker, exchangeLine := trackScript(t, fmt.Sprintf(script, test.preparation, test.unobservedAction))
			exchangeLine()
			monitor, watch := tracker.monitor, tracker.StartWatch(client)
			tracker.recordPendingExits()
			watch.BeginBody()
			if name == "finished helper" || name == "helper, then killed worker" {
				require.Eventually(t, func() bool {
					tracker.mutex.Lock()
					defer tracker.mutex.Unlock()
					return watch.baseline != nil
				}, time.Minute, time.Millisecond)
			} else {
				watch.recordBaseline()
			}
			func() { // The host pauses, and the events of the threads fill the socket's buffer.
				monitor.mutex.Lock()
				defer monitor.mutex.Unlock()
				require.NoError(t, unix.SetsockoptInt(monitor.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, 1))
				exchangeLine()
				require.NoError(t, unix.SetsockoptInt(monitor.descriptor, unix.SOL_SOCKET, unix.SO_RCVBUF, receiveBufferSize))
			}()
			hasCrashed := watch.HasCrashed(responseSize)
			if name != "helper during the loss" {
				require.Equal(t, test.expectedCrash, hasCrashed)
				return
			}
			var violation error
			if hasCrashed {
				violation = errors.New("the response counts as truncated although no process has crashed")
			}
			knownbug.Expect(t, "a helper whose exit event is lost resets a complete response", violation)
		})
	}
}

func TestSIGTERMAfterTheHeadNeedsNoNewInspection(t *testing.T) {
	startTime := time.Now()
	watch := &Watch{client: client, startTime: startTime, bodyTime: startTime.Add(time.Second)}
	holder := process{inspectionTime: startTime, sockets: appSockets{descriptors: map[uint16]int{client.Port(): 4}}}
	for name, test := range map[string]struct {
		ended         process
		exitDelay     time.Duration
		expectedCrash bool
	}{
		"holder":                 {holder, 2 * time.Second, true},
		"uninspected fork":       {process{}, 2 * time.Second, true},
		"uninspected command":    {process{hasExecuted: true}, 2 * time.Second, false},
		"holder before the head": {holder, time.Millisecond, false},
	} {
		require.Equal(t, test.expectedCrash, test.ended.mayHaveTruncated(watch, unix.WaitStatus(unix.SIGTERM), startTime.Add(test.exitDelay)), name)
	}
}
