//go:build linux

package process

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/internal/util/quota"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func suspendAndResume(t *testing.T, app driver.Instance, spec driver.RestoreSpec) driver.Instance {
	t.Helper()
	resumed, err := suspendInterpreter(t, app).Resume(t.Context(), spec)
	require.NoError(t, err)
	return resumed
}

func startDriverWithCgroups(t *testing.T) *Driver {
	d := startDriver(t, Config{})
	if d.poolConfig.Cgroups == nil {
		t.Skip("needs cgroups")
	}
	return d
}

func TestAppAtItsTaskLimitResumes(t *testing.T) {
	t.Parallel()
	// The restore gives temporary threads to processes that have a large working set and few threads.
	const fillTasks = `
import glob, threading
table, (requests, send_request), (replies, send_reply) = bytearray(8 << 20), os.pipe(), os.pipe()
for _ in range(8):
    if os.fork() == 0:
        os.closerange(3, requests)
        while os.read(requests, 1):
            table[::4096] = os.urandom(len(table) // 4096)
            os.write(send_reply, b"x")
            time.sleep(0.05)
threading.stack_size(1 << 16)
try:
    while True: threading.Thread(target=threading.Event().wait).start()
except RuntimeError: pass`
	const countTasks = `
os.write(send_request, bytes(8))
for _ in range(8): os.read(replies, 1)
print(len(glob.glob("/proc/[0-9]*/task/*")))`
	d := startDriverWithCgroups(t)
	spec := buildInterpreter(t, d, driver.StartBoot)
	app := restoreSnapshot(t, d, spec)
	require.Empty(t, callApp(t, app, "/", fillTasks))
	taskCount := callApp(t, app, "/", countTasks)
	require.Regexp(t, `^5\d\d$`, taskCount)
	for range 2 {
		app = suspendAndResume(t, app, spec)
		require.Equal(t, taskCount, callApp(t, app, "/", countTasks))
	}
}

func TestGrowthOfASavedBufferDoesNotDoubleItsMemory(t *testing.T) {
	t.Parallel()
	d := startDriverWithCgroups(t)
	spec := buildInterpreter(t, d, driver.StartBoot)
	spec.Limits.MemoryBytes = 128 << 20
	app := restoreSnapshot(t, d, spec)
	require.Empty(t, callApp(t, app, "/", `table = bytearray(b"x") * (70 << 20)`))
	const code = `
table[::4096] = bytes(len(table) // 4096)
table.extend(b"y" * 100)
print(table.count(b"x") == (70 << 20) // 4096 * 4095)`
	require.Equal(t, "True", callApp(t, suspendAndResume(t, app, spec), "/", code))
}

func TestSnapshotPagesCountAgainstTheMemoryLimit(t *testing.T) {
	t.Parallel()
	d := startDriverWithCgroups(t)
	spec := buildInterpreter(t, d, driver.StartBoot)
	spec.Limits.MemoryBytes = 128 << 20
	app := restoreSnapshot(t, d, spec)
	require.Empty(t, callApp(t, app, "/", `table = b"x" * (70 << 20)`))
	var violation error
	if body, _ := fetchBody(suspendAndResume(t, app, spec), "/", "print(len(table.upper()) >> 20)"); body == "70" {
		violation = errors.New("a restored instance uses 140 MiB with a limit of 128 MiB")
	}
	knownbug.Expect(t, "unmodified pages of a snapshot do not count against the memory limit", violation)
}

func TestUnnamedFileInTheAppDirectoryStaysMapped(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	spec := buildInterpreter(t, d, driver.StartBoot)
	app := restoreSnapshot(t, d, spec)
	require.Empty(t, callApp(t, app, "/", "import mmap, tempfile; file = tempfile.TemporaryFile(dir='.'); file.truncate(1); mapping = mmap.mmap(file.fileno(), 1)"))
	require.Equal(t, "42", callApp(t, suspendAndResume(t, app, spec), "/", "os.pwrite(file.fileno(), bytes([42]), 0); print(mapping[0])"))
}

func TestResumeKeepsAListenerOnTheDestinationPortOfAConnection(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	accept, d := acceptRemoteConnections(t), startDriver(t, Config{})
	spec := buildInterpreter(t, d, driver.StartBoot)
	app := restoreSnapshot(t, d, spec)
	const code = `
placeholder, listener = os.dup(0), socket.socket()
listener.bind(("", 7000))
listener.listen()
os.close(placeholder)
connection = connect()
assert connection.fileno() < listener.fileno()`
	require.Empty(t, callApp(t, app, "/", code))
	remote := accept()
	require.Empty(t, callApp(t, suspendAndResume(t, app, spec), "/", `connection.send(b"kept"); connection.close(); socket.create_connection(("127.0.0.1", 7000))`))
	received, err := io.ReadAll(remote)
	require.NoError(t, err)
	require.Equal(t, "kept", string(received))
}

func TestCheckpointChargesItsDescriptorsToTheProject(t *testing.T) {
	t.Parallel()
	descriptors := quota.NewPool(200)
	d := startDriver(t, Config{Descriptors: descriptors})
	spec := buildInterpreter(t, d, driver.StartBoot)
	app := suspendAndResume(t, restoreSnapshot(t, d, spec), spec)
	require.Empty(t, callApp(t, app, "/", "events = [os.eventfd(0) for _ in range(300)]"))
	_, err := app.(driver.Suspender).Suspend(t.Context(), driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }, OnPeerEvent: func(string) {}})
	require.ErrorContains(t, err, "share of the host's descriptors")
	require.Equal(t, "300", callApp(t, app, "/", "print(len(events))"))
	require.True(t, descriptors.TryAcquire(spec.Project, 150), "the whole share is free again")
}

func TestAppCannotLeaveAFlowLabelInItsNetworkNamespace(t *testing.T) {
	t.Parallel()
	const code = `
import struct
if not os.path.exists("/proc/net/ip6_flowlabel"): raise NotImplementedError
request = socket.inet_pton(socket.AF_INET6, "::1") + struct.pack("!I", 0x12345) + struct.pack("BBHHHI", 0, 255, 1, 0, 60, 0)
try: socket.socket(socket.AF_INET6, socket.SOCK_DGRAM).setsockopt(socket.IPPROTO_IPV6, 32, request)
except OSError as error: print(error.errno, "12345" in open("/proc/net/ip6_flowlabel").read())`
	d := startDriver(t, Config{})
	result := callApp(t, restoreSnapshot(t, d, buildInterpreter(t, d, driver.StartBoot)), "/", code)
	if result == "NotImplementedError()" {
		t.Skip("the kernel has no IPv6")
	}
	require.Equal(t, fmt.Sprintf("%d False", unix.ENOPROTOOPT), result)
}

func TestSecretThatSpansARepeatedResumeIsRedacted(t *testing.T) {
	t.Parallel()
	d, output := startDriverWithCgroups(t), &outputTail{}
	spec := buildSnapshot(t, d, driver.BuildSpec{
		ArtifactDirectory: writeArtifact(t, "python3", map[string]string{"server.py": interpreterServer}),
		Command:           []string{"python3", "server.py"}, StartMode: driver.StartBoot, Secrets: []string{"zebra-crossing"},
	})
	spec.Log = output.writeChunk
	app := restoreSnapshot(t, d, spec)
	require.Empty(t, callApp(t, app, "/", `import sys, threading; threading.Thread(target=threading.Event().wait).start(); sys.stderr = io.StringIO()`))
	require.Empty(t, callApp(t, app, "/", `os.write(1, b"first zebra-cr")`))
	suspended, limitedSpec := suspendInterpreter(t, app), spec
	limitedSpec.Limits.MaxTasks = 3
	_, err := suspended.Resume(t.Context(), limitedSpec)
	require.ErrorIs(t, err, driver.ErrNoCapacity)
	resumed, err := suspended.Resume(t.Context(), spec)
	require.NoError(t, err)
	require.Empty(t, callApp(t, resumed, "/", `os.write(1, b"ossing last\n")`))
	require.Eventually(t, func() bool { return strings.Contains(output.String(), " last") }, testTimeout, pollInterval)
	require.NotContains(t, output.String(), "zebra")
	require.NotContains(t, output.String(), "ossing")
}
