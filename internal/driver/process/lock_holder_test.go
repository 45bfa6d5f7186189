//go:build linux

package process

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
)

func TestConnectedAppKeepsItsCPUWeightDuringItsShutdown(t *testing.T) {
	t.Parallel()
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	startRemoteDatabase(t, "", "the database received an empty query")
	d := startDriver(t, Config{})
	if d.poolConfig.Cgroups == nil {
		t.Skip("needs writable cgroups")
	}
	const script = `let isArmed = false, state = "running";
		process.on("SIGTERM", () => isArmed ? state = "stopping" : process.exit());
		const [host, port] = process.argv[1].split(":");
		net.connect(port, host, () => http.createServer((request, response) => { isArmed ||= request.url.startsWith("/arm"); response.end(state) }).listen(8080))`
	app := restoreSnapshot(t, d, buildSnapshot(t, d, driver.BuildSpec{Command: []string{"node", "-e", script, databaseAddress}, StartMode: driver.StartBoot}))
	waitForWeight := newWeightWaiter(t, app)
	callApp(t, app, "/arm", "")
	app.Stop(time.Hour)
	require.Eventually(t, func() bool { return callApp(t, app, "/", "") == "stopping" }, testTimeout, pollInterval)
	waitForWeight(1)
}
