//go:build linux

package process

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// suspendOnceIdle repeats Suspend while a loaded machine keeps app runnable.
func suspendOnceIdle(t *testing.T, app driver.Instance, ignoresHazards bool) (driver.Suspended, error) {
	spec := driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }, IgnoresHazards: ignoresHazards}
	for attemptCount := 1; ; attemptCount++ {
		suspended, err := app.(driver.Suspender).Suspend(t.Context(), spec)
		if err == nil || !strings.Contains(err.Error(), "still working") || attemptCount == 30 {
			return suspended, err
		}
	}
}

func TestAppThatComparesProcessTimesIsNotRestored(t *testing.T) {
	t.Parallel()
	d, directory := startDriver(t, Config{}), copyTestApp(t, "procstat", "javac Server.java")
	for command, expected := range map[string]struct{ buildHazard, suspensionError string }{
		"python3 app.py boot":                    {"holds a psutil.Process", "holds a psutil.Process"},
		"python3 app.py request":                 {"", "holds a psutil.Process"},
		"python3 app.py never":                   {},
		"python3 app.py never 7</proc/self/stat": {"keeps /proc/2/stat open", "keeps /proc/2/stat open"},
		"java Server child":                      {"a child process", "a child process"},
		"java Server info":                       {"ProcessHandle.info", "ProcessHandle.info"},
		"java Server request-info":               {"ProcessHandle.info", "ProcessHandle.info"},
		"java Server pid":                        {},
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "-c", "exec " + command}, StartMode: driver.StartAuto})
			requireHazard(t, spec, expected.buildHazard)
			require.Equal(t, expected.buildHazard != "", spec.Snapshot.GetStartDecision().FailsAfterSleep)
			for _, ignoresHazards := range []bool{false, true} {
				app := restoreSnapshot(t, d, spec)
				require.Equal(t, "ok", callApp(t, app, "/", ""))
				if suspended, err := suspendOnceIdle(t, app, ignoresHazards); ignoresHazards || expected.suspensionError == "" {
					require.NoError(t, err)
					suspended.Discard()
				} else {
					require.ErrorContains(t, err, expected.suspensionError)
				}
				app.Stop(0)
			}
		})
	}
}

func TestRestoredJVMRecognizesItsOwnProcess(t *testing.T) {
	t.Parallel()
	d, directory := startDriver(t, Config{}), copyTestApp(t, "procstat", "javac Server.java")
	for _, mode := range []driver.StartMode{driver.StartClone, driver.StartBoot} {
		spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"java", "Server", "alive"}, StartMode: mode})
		app := restoreSnapshot(t, d, spec)
		require.Equal(t, "ok", callApp(t, app, "/", ""), "start mode %v", mode)
		suspended, err := suspendOnceIdle(t, app, false)
		require.NoError(t, err)
		require.NoError(t, waitForExit(t, app))
		resumed, err := suspended.Resume(t.Context(), spec)
		require.NoError(t, err)
		require.Equal(t, "ok", callApp(t, resumed, "/", ""), "start mode %v, resumed", mode)
		resumed.Stop(0)
	}
}

func TestClassLoadedAfterARestoreReadsProcessInfo(t *testing.T) {
	t.Parallel()
	d, directory := startDriver(t, Config{}), copyTestApp(t, "procstat", "javac Server.java")
	spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"java", "Server", "lazy-info"}})
	var violation error
	if body := callApp(t, restoreSnapshot(t, d, spec), "/", ""); body != "ok" {
		violation = fmt.Errorf("the app answered %q", body)
	}
	knownbug.Expect(t, "ProcessHandle.current().info() is empty after a restore", violation)
}
