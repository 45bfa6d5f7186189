//go:build linux

package process

import (
	"testing"

	"cirrus.example/cirrus/internal/driver"
)

func TestCommandThatGivesPythonPathADefaultDeploys(t *testing.T) {
	t.Parallel()
	directory := copyTestApp(t, "renewal", "mkdir src && mv app.py src/shop.py")
	spec := buildSnapshot(t, startDriver(t, Config{}), driver.BuildSpec{
		ArtifactDirectory: directory, Command: []string{"sh", "-c", `export PYTHONPATH="${PYTHONPATH:-src}"; exec python3 -m shop compute`},
	})
	requireBootReason(t, spec, "without the preload")
}
