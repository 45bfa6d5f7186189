package forwarder

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/forwarder/keepalive"
)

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
			const requestCount = 3 * keepalive.FirstMeasurementCount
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

func TestKeepAliveMeasurementDoesNotBlockASingleThreadedApp(t *testing.T) {
	f := newFixture(t, ProtocolHTTP1)
	f.setServerModel(driver.ServerEventLoop)
	go f.acceptConnections(func(conn net.Conn) { serveRawConnection(conn, respondWith(okResponse, true)) })
	for range 3 * keepalive.FirstMeasurementCount {
		f.performCall(getHead).requireComplete(t, "ok")
	}
}
