package forwarder

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
)

func TestWebSocketOutlastsTheCrashOfAChild(t *testing.T) {
	const upgrade = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: "
	for name, test := range map[string]struct {
		head                           string
		isInstanceCrashing, isComplete bool
	}{
		"WebSocket":         {upgrade + "WebSocket", false, true},
		"crashing instance": {upgrade + "websocket", true, false},
		"another protocol":  {upgrade + "tcp", false, false},
		"declined upgrade":  {"HTTP/1.0 200 OK\r\nUpgrade: websocket", false, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, ProtocolHTTP1)
			f.instance.hasChildCrashed.Store(true)
			f.instance.isCrashing.Store(test.isInstanceCrashing)
			f.serveRaw(respondWith(test.head+"\r\n\r\nraw", false))
			if response := f.performCall(upgradeHead); test.isComplete {
				response.requireComplete(t, "raw")
			} else {
				require.Equal(t, failure.InstanceFailed, response.resetCode)
			}
		})
	}
}
