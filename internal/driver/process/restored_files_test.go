//go:build linux

package process

import (
	"crypto/rand"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

// startProbeApp runs bootScript before the probe app.
func startProbeApp(t *testing.T, mode driver.StartMode, bootScript string) *statefulApp {
	app := &statefulApp{T: t, driver: startDriver(t, Config{})}
	app.spec = buildSnapshot(t, app.driver, driver.BuildSpec{Command: []string{"sh", "-ec", bootScript + "; exec ./probe"}, StartMode: mode})
	app.instance = restoreSnapshot(t, app.driver, app.spec).(driver.Suspender)
	return app
}

func TestAppDirectoryBehavesTheSameAfterEachRestore(t *testing.T) {
	t.Parallel()
	const readThroughMapping = `python3 -c 'import mmap; file = open("table"); view = mmap.mmap(file.fileno(), 3, prot=mmap.PROT_READ)
open("table", "r+b", 0).write(b"new"); print(view[:].decode())'`
	// The first step is the boot, and a restore precedes each of the others.
	for name, test := range map[string]struct {
		steps    []string
		expected string
	}{
		"deleted file":              {[]string{"true", "mkdir outbox; touch outbox/1", "rm outbox/1", "ls -f outbox | wc -l"}, "2"},
		"deleted file of the boot":  {[]string{"mkdir outbox; touch outbox/1", "rm outbox/1", "ls -f outbox | wc -l"}, "2"},
		"recreated directory":       {[]string{"true", "rm -r data", "mkdir data; touch data/new", "ls data"}, "new"},
		"directory deleted by boot": {[]string{"rm -r data", "mkdir data", "true", "ls data"}, ""},
		"renamed directory":         {[]string{"mkdir a", "mkdir b", `python3 -c 'import os; os.rename("a", "c"); os.rename("b", "d")'`}, ""},
		"mapping in a clone":        {[]string{"echo old > table", readThroughMapping}, "new"},
		"mapping after a resume":    {[]string{"true", "echo old > table", readThroughMapping}, "new"},
		"sparse file": {
			[]string{"truncate -s 100M ring; printf a >> ring; truncate -s 200M ring", "printf b >> ring", `echo $(stat -c '%s %b' ring) $(tail -c +104857601 ring | head -c 1)`},
			"209715201 16 a",
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			app, lastIndex := startProbeApp(t, driver.StartClone, test.steps[0]), len(test.steps)-1
			for _, script := range test.steps[1:lastIndex] {
				require.Empty(t, callApp(t, app.instance, "/shell", script))
				app.resumeInstance(app.suspendInstance())
			}
			require.Equal(t, test.expected, callApp(t, app.instance, "/shell", test.steps[lastIndex]))
		})
	}
}

// Nothing can outlive a host's process, or reach its disk, if only the sandbox has it.
func TestFilesOfABootExistOnlyInTheSandbox(t *testing.T) {
	t.Parallel()
	name := rand.Text()
	app := startProbeApp(t, driver.StartClone, "echo key > "+name)
	require.Equal(t, "key", callApp(t, app.instance, "/shell", "cat "+name))
	upper, err := app.instance.(*instance).sandbox.OpenUpperDirectory()
	require.NoError(t, err)
	defer upper.Close()
	_, err = upper.Stat(name)
	require.NoError(t, err)
	copies, err := exec.Command("find", filepath.Dir(app.driver.layers.diskDirectory), "-name", name).Output()
	require.NoError(t, err)
	require.Empty(t, string(copies))
}

func TestResumeCanBeRepeatedAfterALackOfCapacity(t *testing.T) {
	t.Parallel()
	app := startProbeApp(t, driver.StartBoot, "true")
	bootID, suspended, limitedSpec := callApp(t, app.instance, "/", ""), app.suspendInstance(), app.spec
	limitedSpec.Limits.MaxTasks = 3
	resumed, err := suspended.Resume(t.Context(), limitedSpec)
	if app.driver.poolConfig.Cgroups != nil {
		require.ErrorIs(t, err, driver.ErrNoCapacity)
		resumed, err = suspended.Resume(t.Context(), app.spec)
	}
	require.NoError(t, err)
	require.Equal(t, bootID, callApp(t, resumed, "/", ""))
}
