package crashwatch

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func TestLackOfDescriptorsIsNoExit(t *testing.T) {
	if !sandboxtest.IsChild(t) {
		sandboxtest.RunChild(t, sandboxtest.NewChildCommand(t))
		return
	}
	app, statuses := exec.Command("sleep", "60"), make(chan unix.WaitStatus, 1)
	require.NoError(t, app.Start())
	restoreLimit := sandboxtest.ExhaustDescriptors(t)
	watchExit(app.Process.Pid, func(_ int, status unix.WaitStatus) { statuses <- status })
	restoreLimit()
	require.NoError(t, app.Process.Kill())
	require.Equal(t, unix.SIGKILL, (<-statuses).Signal())
	require.Error(t, app.Wait())
}
