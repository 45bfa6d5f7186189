//go:build linux

package process

import (
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestCommandThatGivesPythonPathADefaultDeploys(t *testing.T) {
	t.Parallel()
	directory := copyTestApp(t, "renewal", "mkdir src && mv app.py src/shop.py")
	spec := buildSnapshot(t, startDriver(t, Config{}), driver.BuildSpec{
		ArtifactDirectory: directory, Command: []string{"sh", "-c", `export PYTHONPATH="${PYTHONPATH:-src}"; exec python3 -m shop sleep`},
	})
	requireBootReason(t, spec, "")
}

func TestDefaultPythonPathAppliesToABootThatSucceeds(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	const script = `http.createServer((_, response) => response.end(process.env.PYTHONPATH)).listen(8080)`
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{
		Command: []string{"sh", "-c", `export PYTHONPATH="${PYTHONPATH:-src}"; exec node -e "$0"`, script}, StartMode: driver.StartBoot, BootReason: "stored reason",
	}))
	require.Equal(t, "src", callApp(t, app, "/", ""))
}

// The app's sitecustomize hides that of Debian, so only a .pth file can load the preload.
func TestPythonPreloadBesideTheAppsSiteCustomize(t *testing.T) {
	t.Parallel()
	directory := copyTestApp(t, "renewal", "/usr/bin/python3 -m venv --without-pip backend/.venv; mkdir src; touch src/sitecustomize.py")
	require.NoError(t, os.Mkdir(directory+"/\xff", 0o755)) // io/fs cannot list it.
	for command, bootReason := range map[string]string{
		"python3 app.py sleep":                                               "without the preload",
		"backend/.venv/bin/python app.py sleep":                              "",
		"backend/.venv/bin/python -S app.py sleep":                           "without the preload",
		"backend/.venv/bin/python -c 'import os; os.urandom(8); import app'": "os.urandom",
	} {
		t.Run(command, func(t *testing.T) {
			t.Parallel()
			d := startDriver(t, Config{})
			spec := buildSnapshot(t, d, driver.BuildSpec{ArtifactDirectory: directory, Command: []string{"sh", "-c", "PYTHONPATH=src exec " + command}})
			requireBootReason(t, spec, bootReason)
			app := restoreSnapshot(t, d, spec)
			require.Equal(t, "0", callApp(t, app, "/", ""))
			app.Stop(0)
			require.NoError(t, spec.Snapshot.Close())
			require.Eventually(t, func() bool {
				layers, err := os.ReadDir(d.layers.diskDirectory)
				return err == nil && len(layers) == 0
			}, testTimeout, pollInterval, "a layer outlives its instances")
		})
	}
}
