//go:build linux

package process

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestSupervisorThatRespawnsCrashingWorkersFailsTheBuild(t *testing.T) {
	t.Parallel()
	const script = `import socket, subprocess, time
listener = socket.create_server(("", 8080))
while True: subprocess.run(["python3", "-c", "import missing_module"]); time.sleep(0.5)`
	err := startDriver(t, Config{}).BuildSnapshot(t.Context(), completeSpec(t, driver.BuildSpec{Command: []string{"python3", "-c", script}, BootTimeout: 5 * time.Second}))
	require.ErrorContains(t, err, "was not accepting connections after 5s")
	require.ErrorContains(t, err, "No module named 'missing_module'")
}

func TestWorkersThatCrashAtImportFailTheBuild(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	for name, test := range map[string]struct {
		prologue, workerCount string
		mode                  driver.StartMode
	}{
		"one worker":         {"", "1", driver.StartAuto},
		"several workers":    {"", "3", driver.StartAuto},
		"requested boot":     {"", "3", driver.StartBoot},
		"requested clone":    {"", "3", driver.StartClone},
		"import that sleeps": {"import time; time.sleep(0.5)\n", "2", driver.StartAuto},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory := t.TempDir()
			require.NoError(t, os.WriteFile(filepath.Join(directory, "app.py"), []byte(test.prologue+"import missing_module\n"), 0o644))
			err := d.BuildSnapshot(t.Context(), completeSpec(t, driver.BuildSpec{
				ArtifactDirectory: directory, Command: []string{"gunicorn", "--workers", test.workerCount, "app:app"}, StartMode: test.mode,
			}))
			var failure *driver.BuildError
			require.ErrorAs(t, err, &failure)
			require.ErrorContains(t, failure.Cause, "before it was ready")
			require.Contains(t, failure.Output, "No module named 'missing_module'")
		})
	}
}
