//go:build linux

package sandbox

import (
	"os/exec"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func TestSignalOutlastsALackOfDescriptors(t *testing.T) {
	if !sandboxtest.IsChild(t) {
		sandboxtest.RunChild(t, sandboxtest.NewChildCommand(t))
		return
	}
	app := exec.Command("sleep", "60")
	require.NoError(t, app.Start())
	time.AfterFunc(10*time.Millisecond, sandboxtest.ExhaustDescriptors(t))
	require.NoError(t, appProcess{directory: "/proc/" + strconv.Itoa(app.Process.Pid)}.sendSignal(unix.SIGTERM))
	require.ErrorContains(t, app.Wait(), "terminated")
}
