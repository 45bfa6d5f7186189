//go:build linux

package process

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/model/artifact"
)

func TestSystemVObjectsOfAnImageArePrivateAndPreventASuspension(t *testing.T) {
	t.Parallel()
	const key, createFlags = 7, unix.IPC_CREAT | unix.IPC_EXCL | 0o666
	host := startImageHost(t)
	root := host.addImageOnBase(artifact.ImageConfig{})
	host.forEachStart(driver.BuildSpec{Image: root}, func(app *instance) {
		if isRestored := app.sandbox.Memory() != nil; isRestored { // An object would prevent the suspension of the booted one.
			require.Equal(t, "0", callApp(t, app, "/syscall", fmt.Sprint(unix.SYS_SEMGET, key, 1, createFlags)))
		}
	})
	spec := host.buildImageSnapshot(driver.BuildSpec{Image: root, StartMode: driver.StartBoot})
	for name, call := range map[string]string{
		"System V shared memory":   fmt.Sprint(unix.SYS_SHMGET, key, 4096, createFlags),
		"a System V semaphore set": fmt.Sprint(unix.SYS_SEMGET, key, 1, createFlags),
		"a System V message queue": fmt.Sprint(unix.SYS_MSGGET, key, createFlags),
	} {
		first, second := host.startInstance(spec), host.startInstance(spec)
		require.Equal(t, "0", callApp(t, first, "/syscall", call), name)
		require.Equal(t, "0", callApp(t, second, "/syscall", call), name)
		_, err := first.Suspend(t.Context(), driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }})
		require.ErrorContains(t, err, name+" cannot be saved")
		require.Equal(t, strconv.Itoa(int(unix.EEXIST)), callApp(t, first, "/syscall", call), name)
	}
}

func TestSystemVSharedMemoryCountsAgainstTheMemoryLimit(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	if host.poolConfig.Cgroups == nil {
		t.Skip("needs cgroups")
	}
	executable := filepath.Join(t.TempDir(), "fill")
	output, err := exec.Command("musl-gcc", "-static", "-o", executable, "testdata/systemv/fill.c").CombinedOutput()
	require.NoError(t, err, "%s", output)
	root := host.addImageOnBase(artifact.ImageConfig{}, readMember(t, "fill", executable))
	spec := completeSpec(t, driver.BuildSpec{Image: root, Command: []string{"/fill"}, StartMode: driver.StartBoot})
	var log outputTail
	spec.Limits.MemoryBytes, spec.Log = 64<<20, log.writeChunk
	require.ErrorContains(t, host.BuildSnapshot(t.Context(), spec), "exceeded its memory limit")
	require.Contains(t, log.String(), "segment 1\n")
	require.NotContains(t, log.String(), "segment 9\n")
}

func TestSignalToProcessOneReachesTheCommandOfAnImage(t *testing.T) {
	t.Parallel()
	host := startPrivilegedImageHost(t)
	// The command is a shell of user 33, and the server keeps the root user.
	const handler = `trap 'echo > /dev/shm/received' HUP; touch /dev/shm/ready; while :; do read -r line <> /dev/shm/idle; done`
	const script = `mkfifo -m 666 /dev/shm/received /dev/shm/idle; echo other:x:1000:1000::/:/bin/sh >> /etc/passwd
		(until test -e /dev/shm/ready; do sleep 0.01; done; exec /probe) & exec su web /handler`
	root := host.addImageOnBase(artifact.ImageConfig{}, member{Name: "handler", Content: handler})
	host.forEachStart(driver.BuildSpec{Image: root, Command: []string{"sh", "-c", script}}, func(app *instance) {
		const waitForHandler = " && timeout 20 wc -l /dev/shm/received"
		assertOutputs(t, app, map[string]string{
			"kill -KILL 1 && kill -STOP 1 && kill -HUP 1" + waitForHandler: "1 /dev/shm/received",
			"su web -c 'kill -HUP 1'" + waitForHandler:                     "1 /dev/shm/received",
			"su other -c 'kill -HUP 1' 2>&1 | grep -c 'not permitted'":     "1",
		})
	})
}
