//go:build linux

package process

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func runPython(t *testing.T, target driver.Instance, program string) string {
	t.Helper()
	return callApp(t, target, "/shell", "python3 - <<'END'\n"+program+"\nEND")
}

func TestEachInstanceHasItsOwnPseudoterminals(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartClone})
	exhausting, neighbor := restoreSnapshot(t, d, spec), restoreSnapshot(t, d, spec)
	require.Equal(t, "64 No space left on device", runPython(t, exhausting, `
import os, time
terminals = []
try:
    while True:
        terminals.append(os.openpty())
except OSError as error:
    print(len(terminals), error.strerror)
if os.fork() == 0:
    os.closerange(0, 3)
    time.sleep(600)`))
	require.Equal(t, "ptmx", callApp(t, neighbor, "/shell", "ls /dev/pts"))
	require.Contains(t, callApp(t, neighbor, "/shell", "echo > /dev/tty"), "No such device or address")
	require.Equal(t, "/dev/pts/0", runPython(t, neighbor, `import pty; pty.spawn(["sh", "-c", "tty > /dev/tty"])`))

	_, err := exhausting.(driver.Suspender).Suspend(t.Context(), driver.SuspendSpec{})
	require.ErrorContains(t, err, "an open terminal cannot be saved")
	require.Equal(t, "65", callApp(t, exhausting, "/shell", "ls /dev/pts | wc -l"))
}

func TestEachInstanceHasItsOwnInotifyQuota(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	if !d.poolConfig.IsPrivileged {
		t.Skip("needs root")
	}
	spec := buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartClone})
	for range 2 {
		restored := restoreSnapshot(t, d, spec)
		limit := callApp(t, restored, "/shell", "cat /proc/sys/fs/inotify/max_user_instances")
		require.Equal(t, fmt.Sprint(limit, " instances"), runPython(t, restored, `
import ctypes, os, time
count = 0
while ctypes.CDLL(None).inotify_init() >= 0:
    count += 1
print(count, "instances")
if os.fork() == 0:
    os.closerange(0, 3)
    time.sleep(600)`))
	}
}

func TestProgramOfTheHostFindsItsPackagedConfiguration(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	restored := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{StartMode: driver.StartClone}))
	require.Regexp(t, `Chromium \d+`, callApp(t, restored, "/shell", "/usr/bin/chromium --version"))
}
