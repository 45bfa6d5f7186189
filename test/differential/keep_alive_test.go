//go:build linux

package differential

import (
	"cmp"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

const (
	nobodyUserID  = 65534
	resendsMetric = "cirrus_host_requests_resent_total"
	longKeepAlive = "--env=KEEP_ALIVE_MS=600000"
)

var keepAliveCommands = map[string]string{
	"node":     "node server.js",
	"gunicorn": "gunicorn --bind 127.0.0.1:$PORT --threads 4 --keep-alive 600 server:wsgi_app",
	"uvicorn":  "python3 server.py",
	"go":       "./goserver",
	"go-h2c":   "./goserver",
}

// keepAliveApp is a service with a server of testdata/keepalive.
type keepAliveApp struct {
	cluster *harness.Cluster
	service string
}

func deployKeepAliveApp(t *testing.T, cluster *harness.Cluster, service, command string, flags ...string) keepAliveApp {
	directory := harness.GetRepositoryPath("test/differential/testdata/keepalive")
	if command == "./goserver" {
		directory = filepath.Dir(harness.BuildProgram(t, "test/differential/testdata/keepalive/goserver"))
	}
	flags = append([]string{"--idle-timeout=10m", "--protocol=" + string(getAppProtocol(service))}, flags...)
	cluster.Deploy(t, service, directory, flags, []string{"sh", "-c", "exec " + command})
	return keepAliveApp{cluster, service}
}

// sendFunc sends a POST, which no client library repeats.
type sendFunc func(path string) (status int, body string)

// connect returns a client with one connection.
func (a keepAliveApp) connect(t *testing.T) sendFunc {
	client := &http.Client{Transport: newRouterClient(t, a.cluster, http11)}
	return func(path string) (int, string) {
		response, err := client.Post(harness.FormatURL(a.service, path), "text/plain", strings.NewReader("body"))
		if !assert.NoError(t, err) {
			return 0, ""
		}
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		assert.NoError(t, err)
		return response.StatusCode, string(body)
	}
}

// countRuns returns, by path, how often the app has run a request, once it has logged lastPath.
func (a keepAliveApp) countRuns(t *testing.T, lastPath string) (runCounts map[string]int) {
	harness.WaitUntil(t, "the app has logged "+lastPath, func() bool {
		runCounts = map[string]int{}
		for _, line := range a.cluster.ReadAppLog(t, a.service) {
			if path, isRun := strings.CutPrefix(line, "ran "); isRun {
				runCounts[path]++
			}
		}
		return runCounts[lastPath] > 0
	})
	return runCounts
}

// runWithAndWithoutRoot runs test as the current user, and also as nobody if that is root.
func runWithAndWithoutRoot(t *testing.T, test func(*testing.T, *harness.Cluster)) {
	t.Parallel()
	userIDs := []uint32{0}
	if os.Geteuid() == 0 {
		userIDs = append(userIDs, nobodyUserID)
	}
	for _, userID := range userIDs {
		t.Run(fmt.Sprint("user ", cmp.Or(int(userID), os.Geteuid())), func(t *testing.T) {
			t.Parallel()
			test(t, harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1, UserID: userID}))
		})
	}
}

// reusesConnection makes several attempts, since the host closes idle connections if a stalled app seems to have a limit.
func reusesConnection(send sendFunc) bool {
	_, previousPort := send("/")
	for range 5 {
		_, port := send("/")
		if port == previousPort {
			return true
		}
		previousPort = port
	}
	return false
}

func TestRequestThatAServerHasReadIsNeverResent(t *testing.T) {
	runWithAndWithoutRoot(t, func(t *testing.T, cluster *harness.Cluster) {
		for service, command := range keepAliveCommands {
			app := deployKeepAliveApp(t, cluster, service, command, longKeepAlive)
			send := app.connect(t)
			require.True(t, reusesConnection(send), service)
			status, _ := send("/drop")
			require.Equal(t, http.StatusBadGateway, status, service)
			require.False(t, reusesConnection(send), service)
			send("/last")
			require.Equal(t, 1, app.countRuns(t, "/last")["/drop"], service)
			require.Contains(t, strings.Join(cluster.ReadAppLog(t, service), "\n"), "closed a reused connection")
		}
		require.Zero(t, harness.ReadMetric(t, cluster.GetNode("host-0"), resendsMetric))
	})
}

func TestRequestThatAServerClosesUnreadRunsOnce(t *testing.T) {
	const clientCount, requestCount, keepAliveTimeout = 8, 40, 20 * time.Millisecond
	runWithAndWithoutRoot(t, func(t *testing.T, cluster *harness.Cluster) {
		// Once it has blocked, Node runs its expired keep-alive timers before it reads.
		blocking := deployKeepAliveApp(t, cluster, "blocking", keepAliveCommands["node"], "--env=KEEP_ALIVE_MS=2000")
		send, block := blocking.connect(t), blocking.connect(t)
		harness.WaitUntil(t, "the host resends a request", func() bool {
			send("/")
			logLength := len(cluster.ReadAppLog(t, "blocking"))
			var blocked sync.WaitGroup
			defer blocked.Wait()
			blocked.Go(func() { block("/block") })
			harness.WaitUntil(t, "the app blocks", func() bool { return slices.Contains(cluster.ReadAppLog(t, "blocking")[logLength:], "blocking") })
			path := fmt.Sprint("/", logLength)
			status, body := send(path)
			require.Equal(t, http.StatusOK, status, body)
			require.Equal(t, 1, blocking.countRuns(t, path)[path])
			return harness.ReadMetric(t, cluster.GetNode("host-0"), resendsMetric) > 0
		})

		for service, command := range map[string]string{
			"node": keepAliveCommands["node"], "uvicorn": keepAliveCommands["uvicorn"], "go": keepAliveCommands["go"],
			"gunicorn": keepAliveCommands["gunicorn"] + " --workers 2 --max-requests 50",
		} {
			app := deployKeepAliveApp(t, cluster, service, command, fmt.Sprint("--env=KEEP_ALIVE_MS=", keepAliveTimeout.Milliseconds()))
			expectedCounts := map[string]int{"/last": 1}
			var clients sync.WaitGroup
			for clientIndex := range uint64(clientCount) {
				var paths []string
				for index := range requestCount {
					paths = append(paths, fmt.Sprintf("/%d-%d", clientIndex, index))
					expectedCounts[paths[index]] = 1
				}
				clients.Go(func() {
					send, random := app.connect(t), rand.New(rand.NewPCG(1, clientIndex))
					for _, path := range paths {
						status, body := send(path)
						assert.Equal(t, http.StatusOK, status, "%s: %s", service, body)
						time.Sleep(keepAliveTimeout - 2*time.Millisecond + time.Duration(random.IntN(3000))*time.Microsecond)
					}
				})
			}
			clients.Wait()
			app.connect(t)("/last")
			require.Equal(t, expectedCounts, app.countRuns(t, "/last"), service)
			t.Logf("%v resends in total after %s", harness.ReadMetric(t, cluster.GetNode("host-0"), resendsMetric), service)
		}
	})
}

func TestKeptConnectionsStayWithinNodesLimit(t *testing.T) {
	app := deployKeepAliveApp(t, startCluster(t), "node", keepAliveCommands["node"], longKeepAlive, "--env=CONNECTION_LIMIT=4")
	for range 50 {
		status, body := app.connect(t)("/")
		require.Equal(t, http.StatusOK, status, body)
	}
}

func TestAppConnectionsSetting(t *testing.T) {
	cluster := startCluster(t)
	app := deployKeepAliveApp(t, cluster, "go", keepAliveCommands["go"], longKeepAlive, "--app-connections=per-request")
	require.Regexp(t, `App connections +per-request`, cluster.RunCommand(t, "status", "go"))
	require.False(t, reusesConnection(app.connect(t)))
	cluster.RunCommand(t, "update", "go", "--app-connections=per-client")
	require.True(t, reusesConnection(app.connect(t)))
}

func TestKeptConnectionPreventsNoSuspension(t *testing.T) {
	cluster := startCluster(t)
	for service, command := range keepAliveCommands {
		app := deployKeepAliveApp(t, cluster, service, command, longKeepAlive, "--idle-timeout=200ms", "--start-mode=boot", "--suspend=always")
		send := app.connect(t)
		for range 2 {
			status, body := send("/")
			require.Equal(t, http.StatusOK, status, body)
			harness.WaitUntil(t, service+" is suspended", func() bool { return cluster.GetStatus(t, service).GetSuspension().GetIsSuspended() })
		}
	}
}
