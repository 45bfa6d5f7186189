//go:build linux

package process

import (
	"os"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// exceedPipeLimit keeps the user above fs.pipe-user-pages-soft, with a margin for the pipes that the driver closes.
func exceedPipeLimit(t *testing.T) (closePipes func()) {
	const defaultCapacity, maxCapacity, excessPipeCount, maxPipeCount = 64 << 10, 1 << 20, 2000, 4000
	var readers []*os.File
	for smallPipeCount := 0; smallPipeCount < excessPipeCount; {
		if len(readers) == maxPipeCount {
			t.Skip("fs.pipe-user-pages-soft is too high")
		}
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		require.NoError(t, writer.Close())
		readers = append(readers, reader)
		_, _ = unix.FcntlInt(reader.Fd(), unix.F_SETPIPE_SZ, maxCapacity) // fails near the limit
		capacity, err := unix.FcntlInt(reader.Fd(), unix.F_GETPIPE_SZ, 0)
		require.NoError(t, err)
		if capacity < defaultCapacity {
			smallPipeCount++
		}
	}
	return func() {
		for _, reader := range readers {
			require.NoError(t, reader.Close())
		}
	}
}

func TestPipeLimitOfAnUnprivilegedHostLosesNoInstance(t *testing.T) {
	t.Parallel()
	if !sandboxtest.IsChild(t) {
		if os.Geteuid() != 0 {
			t.Skip("needs root to become a user that runs no other test")
		}
		userID := uint32(1<<30 + os.Getpid())
		command := sandboxtest.NewChildCommand(t)
		command.Dir, command.Env = "/", append(command.Env, "TMPDIR=/tmp")
		command.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: userID, Gid: userID}}
		sandboxtest.RunChild(t, command)
		return
	}
	d := startDriver(t, Config{})
	spec := buildInterpreter(t, d, driver.StartBoot)
	suspendWithPipe := func(byteCount int) driver.Suspended {
		app := restoreSnapshot(t, d, spec)
		require.Empty(t, callApp(t, app, "/", "reader, writer = os.pipe(); os.write(writer, bytes("+strconv.Itoa(byteCount)+"))"))
		return suspendInterpreter(t, app)
	}
	resumeAndRead := func(suspended driver.Suspended) string {
		resumed, err := suspended.Resume(t.Context(), spec)
		require.NoError(t, err)
		return callApp(t, resumed, "/", "print(len(os.read(reader, 65536)))")
	}
	fitting, oversized := suspendWithPipe(8192), suspendWithPipe(8193)

	closePipes := exceedPipeLimit(t)
	require.Equal(t, "8192", resumeAndRead(fitting))
	_, err := oversized.Resume(t.Context(), spec)
	knownbug.Expect(t, "without root, the pipes of other processes prevent a resume", err)
	require.ErrorIs(t, err, driver.ErrNoCapacity)
	closePipes()
	require.Equal(t, "8193", resumeAndRead(oversized))

	// The app's own small pipes are above the limit, and have lower descriptors than its large ones.
	const exceedOwnLimit = `
import fcntl, resource
resource.setrlimit(resource.RLIMIT_NOFILE, (4096, 4096))
large_pipes = []
try:
    while True:
        reader, writer = os.pipe()
        large_pipes.append(fcntl.fcntl(reader, fcntl.F_DUPFD, 2000))
        os.close(reader), os.close(writer)
        fcntl.fcntl(large_pipes[-1], fcntl.F_SETPIPE_SZ, 1 << 20)
except PermissionError:
    pass
for _ in range(1800):
    reader, writer = os.pipe()
    os.write(writer, b"x"), os.close(writer)
for descriptor in large_pipes[-9:]:  # a margin for the driver's pipes
    os.close(descriptor)`
	app := restoreSnapshot(t, d, spec)
	require.Empty(t, callApp(t, app, "/", exceedOwnLimit))
	require.Equal(t, "1", resumeAndRead(suspendInterpreter(t, app)))
}
