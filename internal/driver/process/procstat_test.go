//go:build linux

package process

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// suspendOnceIdle repeats Suspend while a loaded machine keeps app runnable, and discards the image.
func suspendOnceIdle(t *testing.T, app driver.Instance, ignoresHazards bool) error {
	spec := driver.SuspendSpec{Admit: func(driver.SuspensionCost) error { return nil }, IgnoresHazards: ignoresHazards}
	for attemptCount := 1; ; attemptCount++ {
		suspended, err := app.(driver.Suspender).Suspend(t.Context(), spec)
		if err == nil {
			suspended.Discard()
		}
		if err == nil || !strings.Contains(err.Error(), "still working") || attemptCount == 30 {
			return err
		}
	}
}

func TestAppThatComparesProcessTimesIsNotRestored(t *testing.T) {
	t.Parallel()
	d, directory := startDriver(t, Config{}), copyTestApp(t, "procstat", "javac Server.java")
	for command, expected := range map[string]struct{ bootReason, suspensionError string }{
		"python3 app.py boot":                    {"holds a psutil.Process", "holds a psutil.Process"},
		"python3 app.py request":                 {"", "holds a psutil.Process"},
		"python3 app.py never":                   {},
		"python3 app.py never 7</proc/self/stat": {"keeps /proc/2/stat open", "keeps /proc/2/stat open"},
		"java Server child":                      {"a child process", "a child process"},
		"java Server info":                       {"ProcessHandle.info", "ProcessHandle.info"},
		"java Server pid":                        {},
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "-c", "exec " + command}})
			requireBootReason(t, spec, expected.bootReason)
			require.Equal(t, expected.bootReason != "", spec.Snapshot.GetStartDecision().FailsAfterSleep)
			for _, ignoresHazards := range []bool{false, true} {
				app := restoreSnapshot(t, d, spec)
				require.Equal(t, "ok", callApp(t, app, "/", ""))
				if err := suspendOnceIdle(t, app, ignoresHazards); ignoresHazards || expected.suspensionError == "" {
					require.NoError(t, err)
				} else {
					require.ErrorContains(t, err, expected.suspensionError)
				}
				app.Stop(0)
			}
		})
	}
}
