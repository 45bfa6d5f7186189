//go:build linux

package process

import (
	"errors"
	"strings"
	"testing"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestCommandThatGivesPythonPathADefaultDeploys(t *testing.T) {
	t.Parallel()
	directory := copyTestApp(t, "renewal", "mkdir src && mv app.py src/shop.py")
	spec := buildSnapshot(t, startDriver(t, Config{}), driver.BuildSpec{
		ArtifactDirectory: directory, Command: []string{"sh", "-c", `export PYTHONPATH="${PYTHONPATH:-src}"; exec python3 -m shop compute`},
	})
	requireBootReason(t, spec, "without the preload")
}

func TestDefaultPythonPathAppliesToABootThatSucceeds(t *testing.T) {
	t.Parallel()
	d := startDriver(t, Config{})
	const script = `http.createServer((_, response) => response.end(process.env.PYTHONPATH)).listen(8080)`
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{
		Command: []string{"sh", "-c", `export PYTHONPATH="${PYTHONPATH:-src}"; exec node -e "$0"`, script}, StartMode: driver.StartBoot, BootReason: "stored reason",
	}))
	var violation error
	if value := callApp(t, app, "/", ""); !strings.Contains(value, "src") {
		violation = errors.New("PYTHONPATH = " + value + ", expected it to contain src")
	}
	knownbug.Expect(t, "the preload hides a default PYTHONPATH", violation)
}
