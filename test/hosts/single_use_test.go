package hosts

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

// counterServer loads a counter during its boot, keeps no connection, and stores each increment.
const counterServer = `
import http.server, os, urllib.request
count = int(urllib.request.urlopen(os.environ["STORE"]).read())
class Handler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        global count
        if self.path == "/increment":
            count += 1
            urllib.request.urlopen(os.environ["STORE"], str(count).encode()).read()
        self.send_response(200)
        self.end_headers()
        self.wfile.write(str(count).encode())
http.server.HTTPServer(("", 8080), Handler).serve_forever()`

// startCounterStore returns the store's URL inside an instance, and the number of times that an app has loaded the counter.
func startCounterStore(t *testing.T) (url string, loadCount *atomic.Int64) {
	var count atomic.Int64
	loadCount = new(atomic.Int64)
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		if stored, err := strconv.ParseInt(string(body), 10, 64); err == nil {
			count.Store(stored)
		} else {
			loadCount.Add(1)
		}
		fmt.Fprint(w, count.Load())
	}))
	t.Cleanup(store.Close)
	return strings.Replace(store.URL, "127.0.0.1", "host.cirrus.internal", 1), loadCount
}

func TestCounterThatABootLoadsAdvancesAcrossSleeps(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	for service, test := range map[string]struct {
		flag, expectedAnswers string
		expectedBootCount     int64
	}{
		"default":   {"--suspend=auto", "123", 1},
		"warmed":    {"--warmup=/", "123", 1},
		"stopped":   {"--suspend=never", "123", 4},
		"requested": {harness.CloneFlag, "111", 1},
	} {
		t.Run(service, func(t *testing.T) {
			t.Parallel()
			url, loadCount := startCounterStore(t)
			cluster.Deploy(t, service, t.TempDir(), []string{"--idle-timeout=10ms", "--env=STORE=" + url, test.flag}, []string{"python3", "-c", counterServer})
			answers := ""
			for range 3 {
				cluster.WaitUntilAsleep(t, service)
				answers += cluster.Get(t, service, "/increment").Body
			}
			require.Equal(t, test.expectedAnswers, answers)
			require.Equal(t, test.expectedBootCount, loadCount.Load())
		})
	}
}

func TestSharedSnapshotWithoutCloningSharesNoMemory(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	bootIDs := map[string]bool{}
	for _, service := range []string{"a", "b", "c"} {
		cluster.Deploy(t, service, harness.BuildTestApp(t), []string{"--share-snapshot"}, []string{"./testapp"})
		bootIDs[cluster.GetAppInfo(t, service).BootID] = true
	}
	require.Len(t, bootIDs, 3)
	require.Len(t, listSnapshots(t, cluster.GetNode("host-0")), 1)
}

func TestDeployWarnsOfATrialWithStatus500(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	const script = `http.createServer((_, response) => response.writeHead(500).end()).listen(8080)`
	output, err := cluster.NewCommand("deploy", "web", t.TempDir(), "--", "node", "-e", script).CombinedOutput()
	require.NoError(t, err, "%s", output)
	require.Contains(t, string(output), "warning: a trial instance answered GET / with status 500")
}
