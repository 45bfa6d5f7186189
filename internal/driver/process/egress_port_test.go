//go:build linux

package process

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func TestAppListensAfterConnectingToItsPortOnAnotherMachine(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	const serverAddress = sandboxtest.RemoteAddress + ":8080"
	sandboxtest.AddRemoteMachine(t, func() { serveTCP(t, serverAddress, answerPing) })
	d := startDriver(t, Config{})
	spec := buildSnapshot(t, d, driver.BuildSpec{Command: []string{"bash", "-ec", "exec 3<>/dev/tcp/" + sandboxtest.RemoteAddress + "/$PORT; exec ./probe"}, StartMode: driver.StartAuto})
	assert.Equal(t, "ping answered", callApp(t, restoreSnapshot(t, d, spec), "/dial", serverAddress))
}
