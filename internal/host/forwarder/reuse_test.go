package forwarder

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
)

func TestPreemptiveServerWindowFollowsItsKeepAliveTimeout(t *testing.T) {
	var policy reusePolicy
	policy.serverModel.Store(uint32(driver.ServerPreemptive))
	require.Equal(t, initialReuseWindow, policy.computeWindow(0))
	policy.recordSurvival(4 * time.Second)
	require.Equal(t, 2*time.Second, policy.computeWindow(0))

	policy.recordClose(9*time.Millisecond, 0)
	require.Equal(t, 3*time.Millisecond, policy.computeWindow(0))
	require.Equal(t, initialReuseWindow, policy.computeWindow(closeObservationLifetime))

	policy.recordClose(100*time.Microsecond, 0)
	require.Zero(t, policy.computeWindow(0))
}

func TestEventLoopWindowNeedsAConnectionThatOutlivesAStall(t *testing.T) {
	var policy reusePolicy
	policy.serverModel.Store(uint32(driver.ServerEventLoop))
	policy.recordSurvival(toleratedStall)
	require.Zero(t, policy.computeWindow(0))
	policy.recordSurvival(maxIdleTime)
	require.Equal(t, maxIdleTime-toleratedStall, policy.computeWindow(0))

	policy.recordClose(maxIdleTime-time.Second, 0)
	require.Zero(t, policy.computeWindow(closeObservationLifetime), "a stall can make a short timeout look long")
}

func TestConnectionIsReusedOnlyIfTheAppCannotCloseItUnread(t *testing.T) {
	for name, test := range map[string]struct {
		model           driver.ServerModel
		fields          string
		isReuseExpected bool
	}{
		"unknown model":                   {driver.ServerUnknown, "", false},
		"event loop":                      {driver.ServerEventLoop, "", false},
		"event loop with a short timeout": {driver.ServerEventLoop, "Keep-Alive: timeout=5\r\n", false},
		"event loop with a long timeout":  {driver.ServerEventLoop, "keep-alive: max=9, Timeout=72\r\n", true},
		"worker pool":                     {driver.ServerWorkerPool, "Keep-Alive: timeout=72\r\n", false},
	} {
		t.Run(name, func(t *testing.T) {
			const requestCount = 3 * firstProbeCount
			f := newFixture(t, ProtocolHTTP1)
			f.setServerModel(test.model)
			f.serveRaw(respondWith("HTTP/1.1 200 OK\r\n"+test.fields+"Content-Length: 2\r\n\r\nok", true))
			for range requestCount {
				f.performCall(getHead).requireComplete(t, "ok")
			}
			require.Equal(t, test.isReuseExpected, f.instance.connectCount.Load() < requestCount)
		})
	}
}

func TestKeepAliveProbeDoesNotBlockASingleThreadedApp(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.setServerModel(driver.ServerEventLoop)
	go f.acceptConnections(func(conn net.Conn) { serveRawConnection(conn, respondWith(okResponse, true)) })
	for range 3 * firstProbeCount {
		f.performCall(getHead).requireComplete(t, "ok")
	}
}
