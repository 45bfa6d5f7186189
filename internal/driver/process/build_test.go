//go:build linux

package process

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
)

func TestBuildFailuresNameTheCause(t *testing.T) {
	d := startDriver(t, Config{})
	runShell := func(script string) []string { return []string{"sh", "-c", script} }
	for name, test := range map[string]struct {
		spec                          driver.BuildSpec
		expectedCause, expectedOutput string
	}{
		"empty command":     {driver.BuildSpec{Command: []string{}}, "command is empty", ""},
		"missing command":   {driver.BuildSpec{Command: []string{"probe"}}, "needs the prefix ./", ""},
		"not executable":    {driver.BuildSpec{Command: []string{"./data/file"}}, "chmod +x", ""},
		"NUL byte":          {driver.BuildSpec{Environment: []string{"KEY=a\x00b"}}, "NUL byte", ""},
		"relative path":     {driver.BuildSpec{ReadinessPath: "healthz"}, `"healthz"`, ""},
		"early exit":        {driver.BuildSpec{Command: runShell("echo bad setting >&2; exit 3")}, "status 3 before it was ready", "bad setting"},
		"signal":            {driver.BuildSpec{Command: runShell("kill -SEGV $$")}, "SIGSEGV", ""},
		"never listens":     {driver.BuildSpec{Command: runShell("sleep 600"), BootTimeout: 200 * time.Millisecond}, "did not listen on $PORT", ""},
		"never ready":       {driver.BuildSpec{ReadinessPath: "/missing", BootTimeout: 3 * time.Second}, "GET /missing: status 404", "booted"},
		"failed warm-up":    {driver.BuildSpec{WarmupPaths: []string{"/missing"}}, "warm-up request: GET /missing", "booted"},
		"failed hook":       {driver.BuildSpec{AfterRestorePath: "/missing"}, "after-restore hook: POST /missing", "booted"},
		"deleted directory": {driver.BuildSpec{Command: runShell("mkdir queue; exec 9< queue; rmdir queue; exec ./probe"), StartMode: driver.StartClone}, `"/app/queue"`, ""},
		"sparse file":       {driver.BuildSpec{Command: runShell("truncate -s 1T sparse; exec ./probe"), StartMode: driver.StartClone}, "written during boot exceed", ""},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var failure *driver.BuildError
			require.ErrorAs(t, d.BuildSnapshot(t.Context(), completeSpec(t, test.spec)), &failure)
			require.ErrorContains(t, failure.Cause, test.expectedCause)
			require.Contains(t, failure.Output, test.expectedOutput)
		})
	}
}

func TestCancelledBuildIsNotAttributedToTheApp(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	spec := driver.BuildSpec{Command: []string{"sh", "-c", "echo started; sleep 600"}, Log: func([]byte) { cancel() }}
	require.Equal(t, context.Canceled, startDriver(t, Config{}).BuildSnapshot(ctx, completeSpec(t, spec)))
}

func TestWarmupPrecedesCheckpointAndHookPrecedesRequests(t *testing.T) {
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{ReadinessPath: "/", WarmupPaths: []string{"/hook", "/hook"}, AfterRestorePath: "/hook"})
	for range 2 {
		require.Equal(t, "3", callApp(t, restoreSnapshot(t, d, spec), "/hook-count", ""))
	}
}

func TestAppMayListenOnLoopbackOnly(t *testing.T) {
	d := startDriver(t, Config{})
	for _, host := range []string{"localhost", "[::1]"} {
		spec := buildSnapshot(t, d, driver.BuildSpec{Environment: []string{"LISTEN_HOST=" + host}})
		require.Equal(t, "0", callApp(t, restoreSnapshot(t, d, spec), "/hook-count", ""))
	}
}

func TestFilesWrittenDuringBootReachAnotherHost(t *testing.T) {
	copyArtifact := func() string {
		directory := filepath.Join(t.TempDir(), "artifact")
		require.NoError(t, os.CopyFS(directory, os.DirFS(os.Getenv(artifactVariable))))
		return directory
	}
	script := "echo boot >> data/file; rm deleted replaced/old; "
	memoryFile, err := unix.MemfdCreate("xattr-probe", unix.MFD_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(memoryFile)
	if unix.Fsetxattr(memoryFile, "user.probe", []byte("y"), 0) == nil {
		script += "rmdir replaced; mkdir replaced; " // overlayfs needs user attributes on tmpfs, from Linux 6.6
	}
	script += "ln -s /proc/sys/kernel/ostype replaced/link; echo scratch > /tmp/file; exec ./probe"
	spec := completeSpec(t, driver.BuildSpec{Command: []string{"sh", "-ec", script}, ArtifactDirectory: copyArtifact()})
	require.NoError(t, startDriver(t, Config{}).BuildSnapshot(t.Context(), spec))

	other, artifactCopy := startDriver(t, Config{}), copyArtifact()
	opened, err := other.OpenSnapshot(spec.OutputPath, spec.EncryptionKey)
	require.NoError(t, err)
	var instances []driver.Instance
	for range 2 {
		instances = append(instances, restoreSnapshot(t, other, driver.RestoreSpec{Snapshot: opened, SnapshotPath: spec.OutputPath, ArtifactDirectory: artifactCopy}))
	}
	require.NoError(t, opened.Close())
	for _, restored := range instances {
		require.Equal(t, "original\nboot\nscratch\nLinux\ndata probe replaced replaced/link",
			callApp(t, restored, "/shell", "cat data/file /tmp/file replaced/link; echo * replaced/*; echo later | tee -a data/file > /tmp/file"))
		restored.Stop(0)
	}
	require.Eventually(t, func() bool {
		layers, err := os.ReadDir(other.layers.diskDirectory)
		return err == nil && len(layers) == 0
	}, testTimeout, pollInterval, "the layer must be removed after its last instance")
	original, err := os.ReadFile(filepath.Join(artifactCopy, "data/file"))
	require.NoError(t, err)
	require.Equal(t, "original\n", string(original))
}

func TestDamagedSnapshotIsRefused(t *testing.T) {
	d := startDriver(t, Config{})
	spec := completeSpec(t, driver.BuildSpec{})
	_, err := d.OpenSnapshot(spec.OutputPath, spec.EncryptionKey)
	require.ErrorIs(t, err, driver.ErrCorruptSnapshot)

	require.NoError(t, d.BuildSnapshot(t.Context(), spec))
	opened, err := d.OpenSnapshot(spec.OutputPath, spec.EncryptionKey)
	require.NoError(t, err)
	contents, err := os.ReadFile(spec.OutputPath)
	require.NoError(t, err)
	require.NoError(t, os.Remove(spec.OutputPath))
	_, err = d.Restore(t.Context(), driver.RestoreSpec{Snapshot: opened, SnapshotPath: spec.OutputPath, ArtifactDirectory: spec.ArtifactDirectory})
	require.ErrorIs(t, err, driver.ErrCorruptSnapshot)

	contents[len(contents)/2] ^= 1
	require.NoError(t, os.WriteFile(spec.OutputPath, contents, 0o600))
	_, err = d.OpenSnapshot(spec.OutputPath, spec.EncryptionKey)
	require.ErrorIs(t, err, driver.ErrCorruptSnapshot)
}
