package hosts

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

// delayedAcceptServer asks STORE before each accept for the number of seconds to sleep.
const delayedAcceptServer = `
import contextlib, http.server, os, signal, time, urllib.request
class Server(http.server.HTTPServer):
    def get_request(self):
        with contextlib.suppress(OSError), urllib.request.urlopen(os.environ["STORE"]) as response:
            if seconds := int(response.read()):
                signal.signal(signal.SIGTERM, lambda *_: (os.write(1, b"SIGTERM during a sleep\n"), os._exit(0)))
                time.sleep(seconds)
        return super().get_request()
Server(("", 8080), http.server.SimpleHTTPRequestHandler).serve_forever()`

func TestAppThatAcceptsLateKeepsItsState(t *testing.T) {
	t.Parallel()
	const delay = 14 * time.Second // above the wake timeout
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	for service, test := range map[string]struct {
		suspendMode            string
		storeDelay, sleepDelay time.Duration
		expectedStatus         int
	}{
		"resumed": {"always", 0, delay, http.StatusOK},
		"waiting": {"never", delay, 0, http.StatusOK},
		"hung":    {"never", 0, time.Hour, http.StatusBadGateway},
	} {
		t.Run(service, func(t *testing.T) {
			t.Parallel()
			var isDelayed atomic.Bool
			store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
				var sleepDelay time.Duration
				if isDelayed.Swap(false) {
					time.Sleep(test.storeDelay)
					sleepDelay = test.sleepDelay
				}
				fmt.Fprint(w, sleepDelay.Seconds())
			}))
			defer store.Close()
			flags := []string{"--suspend=" + test.suspendMode, "--idle-timeout=1s", "--env=STORE=" + strings.Replace(store.URL, "127.0.0.1", "host.cirrus.internal", 1)}
			cluster.Deploy(t, service, t.TempDir(), append(flags, harness.CloneFlag), []string{"python3", "-c", delayedAcceptServer})
			harness.WaitUntil(t, "the service sleeps", func() bool {
				require.Equal(t, http.StatusOK, cluster.Get(t, service, "/").Status)
				cluster.WaitUntilAsleep(t, service)
				return cluster.GetStatus(t, service).GetSuspension().GetIsSuspended() == (test.suspendMode == "always")
			})
			isDelayed.Store(true)
			require.Equal(t, test.expectedStatus, cluster.Get(t, service, "/").Status)
			if test.expectedStatus != http.StatusOK {
				harness.WaitUntil(t, "the app has received SIGTERM", func() bool {
					return slices.ContainsFunc(cluster.ReadAppLog(t, service), func(line string) bool { return strings.Contains(line, "SIGTERM during a sleep") })
				})
			}
		})
	}
}
