package observability

import (
	"bufio"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

func findMatches(pattern, text string) [][]string {
	return regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1)
}

func TestRequestLogHasALineForEachRequest(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web", "--env=LOG_REQUESTS=1", "--secret=HOOK_TOKEN=hook-secret-value")
	first := cluster.Get(t, "web", "/work?delay=200ms&id=first&password=hunter2")
	entries := readLog(t, cluster, "web", "--requests")
	require.Len(t, entries, 1)
	request := entries[0].Request
	require.Equal(t, []string{"r1", first.Header.Get("Cirrus-Instance"), first.Header.Get("Cirrus-Request-Id"), "GET", "/work", "complete"},
		[]string{entries[0].Revision, entries[0].Instance, request.Id, request.Method, request.Path, request.Outcome})
	require.EqualValues(t, http.StatusOK, request.Status)
	require.Positive(t, request.Wake.AsDuration())
	require.GreaterOrEqual(t, request.Duration.AsDuration(), 200*time.Millisecond+request.Queue.AsDuration())

	follow := cluster.NewCommand("logs", "web", "--requests", "--follow", "--contains", "/WORK")
	output, err := follow.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, follow.Start())
	t.Cleanup(func() { _ = follow.Wait() })
	lines := bufio.NewScanner(output)
	require.True(t, lines.Scan())
	require.Contains(t, lines.Text(), request.Id)

	secondStartTime := time.Now().Format(time.RFC3339Nano)
	cluster.DeployTestApp(t, "web")
	cluster.Get(t, "web", "/hooks/hook-secret-value/run")
	cluster.Get(t, "web", "/"+strings.Repeat("a", 245)+"hook-secret-value")
	second := cluster.Get(t, "web", "/work?id=second")
	require.True(t, lines.Scan())
	require.Regexp(t, `^[0-9-]+ [0-9:.]+ r2 \S+ `+second.Header.Get("Cirrus-Request-Id")+` GET /work 200 [0-9.]+ms queue=[0-9.]+ms wake=0.0ms$`, lines.Text())

	log := cluster.RunCommand(t, "logs", "web", "--requests")
	require.Len(t, findMatches(`GET /hooks/\S+/run 404|GET /a+… 404`, log), 2, log)
	require.NotContains(t, log, "hunter2")
	require.NotContains(t, log, "hook-")
	for flags, expectedCount := range map[string]int{
		"--revision=r1": 1, "--revision=2": 3, "--since=" + secondStartTime: 3, "--since=1h": 4, "--contains=hook-secret": 0,
		"--contains=" + request.Id + " --tail=1": 1, "--revision=r1 --tail=1": 1, "--tail=2": 2,
	} {
		require.Len(t, readLog(t, cluster, append(strings.Fields(flags), "web", "--requests")...), expectedCount, flags)
	}

	harness.WaitUntil(t, "the app's lines are stored", func() bool { return strings.Contains(cluster.RunCommand(t, "logs", "web"), "end second") })
	for flags, expectedTexts := range map[string][]string{
		"--contains=FIRST":                             {"begin first", "end first"},
		"--revision=r1 --contains=begin --tail=1":      {"begin first"},
		"--contains=second --since=" + secondStartTime: {"begin second", "end second"},
		"--contains=first --since=" + secondStartTime:  nil,
	} {
		entries := readLog(t, cluster, append(strings.Fields(flags), "web")...)
		require.Len(t, entries, len(expectedTexts), flags)
		for index, entry := range entries {
			require.Contains(t, entry.Text, expectedTexts[index], flags)
		}
	}
}

func TestRequestLogSaysWhatItOmits(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web")
	cluster.Get(t, "web", "/rare")
	const clientCount, roundLength = 8, 100
	client, requestCount, log := cluster.NewHTTPClient(), 1, ""
	harness.WaitUntil(t, "the log samples", func() bool {
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for range roundLength {
					response, err := harness.Fetch(client, harness.FormatURL("web", "/status"))
					assert.NoError(t, err)
					assert.Equal(t, http.StatusOK, response.Status)
				}
			})
		}
		clients.Wait()
		requestCount += clientCount * roundLength
		cluster.Get(t, "web", "/drop")
		requestCount++
		return strings.Contains(cluster.RunCommand(t, "logs", "web", "--requests", "--contains=no such text"), "sampling")
	})
	failureCount := int(waitForRequestCount(t, cluster, requestCount, "web").Total.Refusals["instance_failed"])
	log = cluster.RunCommand(t, "logs", "web", "--requests", "--tail=10000")
	require.Len(t, findMatches(`GET /drop 502`, log), failureCount)
	accountedCount := len(findMatches(` GET /`, log))
	for _, notice := range findMatches(`omitted (\d+) successful and 0 failed`, log) {
		omittedCount, err := strconv.Atoi(notice[1])
		require.NoError(t, err)
		accountedCount += omittedCount
	}
	require.Equal(t, requestCount, accountedCount)
	require.Regexp(t, `^.* GET /rare .*\n.* sampling: `, cluster.RunCommand(t, "logs", "web", "--requests", "--contains=/rare", "--tail=1"))
}

func TestLeasesNameTheirRequests(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web", "--max-concurrency=2", "--queue-timeout=1m")
	stream, err := cluster.NewHTTPClient().Post(harness.FormatURL("web", "/events?count=2&interval=1h&password=hunter2"), "text/plain", nil)
	require.NoError(t, err)
	defer stream.Body.Close()
	defer startRequest(t, cluster, "web", "/work?delay=1h")()
	var table string
	harness.WaitUntil(t, "both requests are listed", func() bool {
		table = cluster.RunCommand(t, "leases", "web")
		return strings.Contains(table, "/work")
	})
	require.Regexp(t, `CLIENT +METHOD +PATH\n\d+ +[0-9.]+m?s +r1 .* 127\.0\.0\.1 +POST +/events\n\d+ .* 127\.0\.0\.1 +GET +/work\n$`, table)
	require.Contains(t, cluster.RunCommand(t, "leases", "web", "--json"), stream.Header.Get("Cirrus-Request-Id"))

	cancelQueued := startRequest(t, cluster, "web", "/queued")
	harness.WaitUntil(t, "the third request waits", func() bool { return strings.Contains(cluster.RunCommand(t, "leases", "web"), "waiting") })
	cancelQueued()
	require.EqualValues(t, 1, waitForRequestCount(t, cluster, 2, "web").Total.CanceledCount)
	require.Regexp(t, `GET /queued - .* client_closed`, cluster.RunCommand(t, "logs", "web", "--requests"))
}

func TestEncodedSecretInAPathIsNeitherShownNorStored(t *testing.T) {
	t.Parallel()
	const secretStart, secret = "q7Zk", "q7Zk+Vt3/9xLm P2aRw8sYb=="
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web", "--secret=HOOK="+secret, "--max-concurrency=1", "--idle-timeout=1h")
	require.Equal(t, http.StatusNotFound, cluster.Get(t, "web", "/delivered/"+url.PathEscape(secret)).Status)

	// The host lists a request from its head on, and the app is paused so that it stays open.
	pids := cluster.ListInstanceProcesses("web")
	signalApp := func(signal syscall.Signal) {
		for _, pid := range pids {
			require.NoError(t, syscall.Kill(pid, signal))
		}
	}
	signalApp(syscall.SIGSTOP)
	cancel := startRequest(t, cluster, "web", "/open/"+url.QueryEscape(secret))
	var leases string
	harness.WaitUntil(t, "the request is listed", func() bool {
		leases = cluster.RunCommand(t, "leases", "web")
		return strings.Contains(leases, "/open/")
	})
	require.Equal(t, http.StatusTooManyRequests, cluster.Get(t, "web", "/refused/"+url.QueryEscape(secret)).Status)
	signalApp(syscall.SIGCONT)
	defer cancel()
	require.Contains(t, leases, "/open/[redacted]\n")

	waitForRequestCount(t, cluster, 3, "web")
	require.Len(t, findMatches(`GET /\w+/\[redacted\] `, cluster.RunCommand(t, "logs", "web", "--requests")), 3)
	waitUntilRefusalIsStored(t, cluster, "web")
	restartHost(t, cluster)
	paths, err := filepath.Glob(filepath.Join(cluster.GetNode("host-0").DataDir, "requests", "v1", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	stored, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	require.Contains(t, string(stored), "/delivered/[redacted]")
	require.NotContains(t, string(stored), secretStart)
}

func TestLogsWarnOfLinesThatTheSizeLimitHasDiscarded(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web", "--env=LOG_REQUESTS=1")
	readWarnings := func(flags ...string) string {
		_, warnings := runWithWarnings(t, cluster, append([]string{"logs", "web"}, flags...)...)
		return warnings
	}
	require.Empty(t, readWarnings())
	harness.WaitUntil(t, "the log discards its first line", func() bool {
		for range 10 {
			cluster.Get(t, "web", "/work?id="+strings.Repeat("x", 6000))
		}
		return len(readLog(t, cluster, "web", "--contains=boot")) == 0
	})
	for _, flag := range []string{"--since=1h", "--contains=boot"} {
		require.Contains(t, readWarnings(flag), "has discarded lines from before", flag)
	}
	for _, flag := range []string{"--tail=10", "--since=" + time.Now().Format(time.RFC3339Nano), "--requests"} {
		require.Empty(t, readWarnings(flag), flag)
	}
}

func TestRequestWithoutAResponseHasItsQueueAndWakeTimes(t *testing.T) {
	t.Parallel()
	const waitDuration = 300 * time.Millisecond
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	waitForLease := func(service, state string) {
		harness.WaitUntil(t, "a lease is "+state, func() bool { return strings.Contains(cluster.RunCommand(t, "leases", service), state) })
	}
	waitForLine := func(service, path string) *cirrusv1.LoggedRequest {
		var entries []*cirrusv1.LogEntry
		harness.WaitUntil(t, path+" is logged", func() bool {
			entries = readLog(t, cluster, service, "--requests", "--contains", path)
			return len(entries) > 0
		})
		return entries[0].Request
	}

	cluster.DeployTestApp(t, "slow", "--start-mode=boot", "--suspend=never", "--env=BOOT_DELAY=5s")
	cancel := startRequest(t, cluster, "slow", "/waking")
	waitForLease("slow", "/waking")
	time.Sleep(waitDuration)
	cancel()
	request := waitForLine("slow", "/waking")
	require.Equal(t, "client_closed", request.Outcome)
	require.GreaterOrEqual(t, request.Wake.AsDuration(), waitDuration)
	require.InDelta(t, request.Duration.AsDuration(), request.Queue.AsDuration()+request.Wake.AsDuration(), float64(time.Millisecond))

	cluster.DeployTestApp(t, "web", "--max-concurrency=1", "--queue-timeout=1m", "--idle-timeout=1h")
	cluster.Get(t, "web", "/status")
	cancel = startRequest(t, cluster, "web", "/work?delay=1h")
	waitForLease("web", "/work")
	defer startRequest(t, cluster, "web", "/drop")()
	waitForLease("web", "waiting")
	time.Sleep(waitDuration)
	cancel()
	request = waitForLine("web", "/drop")
	require.Equal(t, "instance_failed", request.Outcome)
	require.GreaterOrEqual(t, request.Queue.AsDuration(), waitDuration)
}
