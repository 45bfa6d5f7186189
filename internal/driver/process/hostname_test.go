//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestEachInstanceKeepsItsOwnHostname(t *testing.T) {
	t.Parallel()
	const code = `
assert open("/etc/hostname").read() == socket.gethostname() + "\n"
assert socket.gethostbyname(socket.gethostname()) == socket.gethostbyname(boot_hostname) == "127.0.0.1"
print(socket.gethostname())`
	d := startDriver(t, Config{})
	for _, mode := range []driver.StartMode{driver.StartBoot, driver.StartClone} {
		spec := buildInterpreter(t, d, mode)
		app, other := restoreSnapshot(t, d, spec), restoreSnapshot(t, d, spec)
		name := callApp(t, app, "/", code)
		require.Regexp(t, "^cirrus", name)
		require.NotEqual(t, name, callApp(t, other, "/", code))
		for range 2 {
			resumed, err := suspendInterpreter(t, app).Resume(t.Context(), spec)
			require.NoError(t, err)
			require.Equal(t, name, callApp(t, resumed, "/", code))
			app = resumed
		}
	}
}
