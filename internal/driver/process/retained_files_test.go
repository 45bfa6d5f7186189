//go:build linux

package process

import (
	"os"
	"os/exec"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

// privateSystemDirectory is an empty directory that instances can read, after enterPrivateSystem.
const privateSystemDirectory = "/usr/local/share"

// enterPrivateSystem is like sandboxtest.EnterPrivateNetwork, for a mount namespace.
func enterPrivateSystem(t *testing.T) bool {
	if sandboxtest.IsChild(t) {
		require.NoError(t, syscall.Mount("", "/", "", syscall.MS_REC|syscall.MS_PRIVATE, ""))
		require.NoError(t, syscall.Mount("system", privateSystemDirectory, "tmpfs", 0, "mode=755"))
		return true
	}
	command := sandboxtest.NewChildCommand(t)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNS}
	if os.Geteuid() != 0 {
		sandboxtest.AddUserNamespace(command.SysProcAttr)
	}
	sandboxtest.RunChild(t, command)
	return false
}

func TestSuspendedInstanceSurvivesAnUpgradeOfItsSystemFiles(t *testing.T) {
	t.Parallel()
	if !enterPrivateSystem(t) {
		return
	}
	const path = privateSystemDirectory + "/probe"
	d := startDriver(t, Config{})
	for _, upgrade := range []string{`echo new > "$0.new"; mv "$0.new" "$0"`, `rm "$0"`} {
		require.NoError(t, exec.Command("install", os.Getenv(artifactVariable)+"/probe", path).Run())
		app := &statefulApp{T: t, driver: d, spec: buildSnapshot(t, d, driver.BuildSpec{Command: []string{path}, StartMode: driver.StartBoot})}
		app.spec.Log = app.output.writeChunk
		app.instance = restoreSnapshot(t, d, app.spec).(driver.Suspender)
		bootID, suspended := callApp(t, app.instance, "/", ""), app.suspendInstance()
		require.NoError(t, exec.Command("sh", "-ec", upgrade, path).Run())

		app.resumeInstance(suspended)
		require.Equal(t, bootID, callApp(t, app.instance, "/", ""))
		_, err := app.trySuspend(t.Context())
		require.ErrorIs(t, err, errUsesReplacedFiles)
		app.instance.Stop(testTimeout)
		require.NoError(t, waitForExit(t, app.instance))
		require.Contains(t, app.output.String(), "received SIGTERM")
		require.Eventually(t, func() bool {
			copies, err := os.ReadDir(d.retained.directory)
			return err == nil && len(copies) == 0
		}, testTimeout, pollInterval)
	}
}

func TestInstanceResumesWithAnExecutableThatWasReplacedWhileItRan(t *testing.T) {
	t.Parallel()
	if !enterPrivateSystem(t) {
		return
	}
	const path = privateSystemDirectory + "/probe"
	require.NoError(t, exec.Command("install", os.Getenv(artifactVariable)+"/probe", path).Run())
	app := startProbeApp(t, driver.StartBoot, "exec "+path)
	bootID := callApp(t, app.instance, "/", "")
	require.NoError(t, exec.Command("sh", "-ec", `echo new > "$0.new"; mv "$0.new" "$0"`, path).Run())
	const describeExecutable = "cd /proc/$PPID; readlink exe; cksum exe; stat -L -c '%a %h %y' exe"
	expected := callApp(t, app.instance, "/shell", describeExecutable)
	require.Contains(t, expected, path+" (deleted)")

	app.resumeInstance(app.suspendInstance())
	require.Equal(t, bootID, callApp(t, app.instance, "/", ""))
	require.Equal(t, expected, callApp(t, app.instance, "/shell", describeExecutable))
	_, err := app.trySuspend(t.Context())
	require.ErrorIs(t, err, errUsesReplacedFiles)
}

func TestUpgradeOfALoadedSystemModuleInvalidatesTheSnapshot(t *testing.T) {
	t.Parallel()
	if !enterPrivateSystem(t) {
		return
	}
	installModule := func(name, content string) {
		require.NoError(t, os.WriteFile(privateSystemDirectory+"/new", []byte(content), 0o644))
		require.NoError(t, os.Rename(privateSystemDirectory+"/new", privateSystemDirectory+"/"+name))
	}
	installModule("shop.py", "import http.server as s; s.test(s.SimpleHTTPRequestHandler, port=8080)")
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"python3", "-c", "import shop"}, Environment: []string{"PYTHONPATH=" + privateSystemDirectory}})
	installModule("unused.py", "")
	restoreSnapshot(t, d, spec)

	installModule("shop.py", "version = 2")
	_, err := d.Restore(t.Context(), spec)
	require.ErrorIs(t, err, driver.ErrCorruptSnapshot)
	_, err = d.OpenSnapshot(spec.SnapshotPath, spec.EncryptionKey)
	require.ErrorIs(t, err, driver.ErrCorruptSnapshot)
}

func TestUpgradeOfALoadedSystemModuleEndsASuspendedInstance(t *testing.T) {
	t.Parallel()
	if !enterPrivateSystem(t) {
		return
	}
	require.NoError(t, os.WriteFile(privateSystemDirectory+"/shop.py", []byte("import http.server as s; s.test(s.SimpleHTTPRequestHandler, port=8080)"), 0o644))
	d := startDriver(t, Config{})
	app := &statefulApp{T: t, driver: d, spec: buildSnapshot(t, d, driver.BuildSpec{
		Command: []string{"python3", "-c", "import shop"}, Environment: []string{"PYTHONPATH=" + privateSystemDirectory}, StartMode: driver.StartAuto,
	})}
	app.instance = restoreSnapshot(t, d, app.spec).(driver.Suspender)
	app.resumeInstance(app.suspendInstance())
	app.instance.WaitUntilIdle(t.Context())
	suspended := app.suspendInstance()
	require.NoError(t, os.WriteFile(privateSystemDirectory+"/new", []byte("version = 2"), 0o644))
	require.NoError(t, os.Rename(privateSystemDirectory+"/new", privateSystemDirectory+"/shop.py"))

	_, err := suspended.Resume(t.Context(), app.spec)
	require.ErrorIs(t, err, driver.ErrOutdated)
	suspended.PrepareIdleResume(false)
	app.resumeInstance(suspended)
	_, err = app.trySuspend(t.Context())
	require.ErrorIs(t, err, driver.ErrOutdated)
}

func TestSuspendedInstanceSurvivesAnUpgradeOnAFullDisk(t *testing.T) {
	t.Parallel()
	if !enterPrivateSystem(t) {
		return
	}
	const path = privateSystemDirectory + "/probe"
	d := startDriver(t, Config{})
	require.NoError(t, exec.Command("install", os.Getenv(artifactVariable)+"/probe", path).Run())
	app := &statefulApp{T: t, driver: d, spec: buildSnapshot(t, d, driver.BuildSpec{Command: []string{path}, StartMode: driver.StartBoot})}
	app.instance = restoreSnapshot(t, d, app.spec).(driver.Suspender)
	bootID, suspended := callApp(t, app.instance, "/", ""), app.suspendInstance()
	require.NoError(t, os.Remove(path))
	require.NoError(t, os.MkdirAll(d.retained.directory, 0o700))
	require.NoError(t, syscall.Mount("full", d.retained.directory, "tmpfs", 0, "size=4k"))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(d.retained.directory, syscall.MNT_DETACH)) })
	app.resumeInstance(suspended)
	require.Equal(t, bootID, callApp(t, app.instance, "/", ""))
	require.Contains(t, callApp(t, app.instance, "/shell", "touch "+sandbox.ReplacedFilesDirectory+"/file"), "Read-only file system")
}
