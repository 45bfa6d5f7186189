//go:build linux

package process

import (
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
	requireHazard(t, spec, "")
}

func TestDefaultPythonPathAppliesToABootThatSucceeds(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	const script = `http.createServer((_, response) => response.end(process.env.PYTHONPATH)).listen(8080)`
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{
		Command: []string{"sh", "-c", `export PYTHONPATH="${PYTHONPATH:-src}"; exec node -e "$0"`, script}, StartMode: driver.StartAuto,
	}))
	require.Equal(t, "src", callApp(t, app, "/", ""))
}
