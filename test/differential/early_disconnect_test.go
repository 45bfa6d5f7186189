//go:build linux

package differential

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

// singleThreadedServer spends longer than the wake timeout on /slow.
const singleThreadedServer = `
import http.server, os, time
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        time.sleep(15 if self.path == "/slow" else 0)
        self.send_response(204)
        self.end_headers()
http.server.HTTPServer(("", int(os.environ["PORT"])), Handler).serve_forever()
`

// abortUpload makes the host reset its connection to the service "app", as after a disconnect within silence.MinTimeoutWait.
func abortUpload(t *testing.T, cluster *harness.Cluster) {
	reader, writer := io.Pipe()
	defer writer.Close()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, harness.FormatURL("app", "/slow"), io.MultiReader(strings.NewReader("body"), reader))
	require.NoError(t, err)
	go func() {
		if response, err := cluster.NewHTTPClient().Do(request); err == nil {
			response.Body.Close()
		}
	}()
	cluster.WaitForLeaseCount(t, "app", 1)
	time.Sleep(time.Second) // The lease precedes the delivery.
	writer.CloseWithError(context.Canceled)
	cluster.WaitForLeaseCount(t, "app", 0)
}

func TestResetOfAnAcceptedConnectionStopsNoInstance(t *testing.T) {
	cluster := startCluster(t)
	cluster.Deploy(t, "app", getAppDirectory(t, ""), []string{"--idle-timeout=10m"}, []string{"python3", "-c", singleThreadedServer})
	abortUpload(t, cluster)
	require.Equal(t, http.StatusNoContent, cluster.Get(t, "app", "/").Status)
}

func TestAppThatNeverAcceptsIsStoppedAfterAReset(t *testing.T) {
	cluster := startCluster(t)
	deployFailingServer(t, cluster, "hang")
	abortUpload(t, cluster)
	require.GreaterOrEqual(t, cluster.Get(t, "app", "/").Status, http.StatusBadGateway)
	harness.WaitUntil(t, "the log reports the hang", func() bool {
		return strings.Contains(cluster.RunCommand(t, "logs", "app"), "accepted no connection")
	})
}
