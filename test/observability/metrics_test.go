package observability

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// scrapeProject returns the status and the body of a project's Prometheus endpoint.
func scrapeProject(t *testing.T, cluster *harness.Cluster, token, query string) (int, string) {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.ReadClusterFile().APIURL+"/v1/metrics"+query, nil)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(body)
}

// sumSeries adds up the counters of a scrape that have the given name and a label with labelValue.
func sumSeries(t *testing.T, scrape, name, labelValue string) (sum int) {
	t.Helper()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(scrape))
	require.NoError(t, err)
	for _, metric := range families[name].GetMetric() {
		for _, label := range metric.Label {
			if label.GetValue() == labelValue {
				sum += int(metric.GetCounter().GetValue())
			}
		}
	}
	return sum
}

// waitUntilStored returns when hosts have made responseCount responses of service durable. A scrape has only those.
func waitUntilStored(t *testing.T, cluster *harness.Cluster, service string, responseCount int) {
	t.Helper()
	harness.WaitUntil(t, "the scrape has every response", func() bool {
		_, scrape := scrapeProject(t, cluster, cluster.ReadClusterFile().Token, "")
		return sumSeries(t, scrape, "cirrus_service_responses_total", service) == responseCount
	})
}

func TestMetricsShowTheErrorsOfACanary(t *testing.T) {
	t.Parallel()
	const requestCount = 100
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1})
	cluster.DeployTestApp(t, "shop")
	require.Contains(t, cluster.RunCommand(t, "metrics", "shop"), "no activity since")
	cluster.DeployTestApp(t, "shop", "--no-traffic", "--env=RESPONSE_STATUS=500")
	cluster.RunCommand(t, "traffic", "shop", "r1=50", "r2=50")
	countsByStatus := map[int]int64{}
	for range requestCount {
		countsByStatus[cluster.Get(t, "shop", "/status").Status]++
	}
	require.Len(t, countsByStatus, 2)

	result := readMetrics(t, cluster, "shop")
	require.Empty(t, result.UnreachableHosts)
	require.Empty(t, result.IncompleteHosts)
	require.EqualValues(t, requestCount, result.Total.RequestCount)
	require.Len(t, result.Revisions, 2)
	require.Equal(t, map[string]int64{"5xx": countsByStatus[500]}, result.Revisions[0].Metrics.Responses)
	require.Equal(t, map[string]int64{"2xx": countsByStatus[200]}, result.Revisions[1].Metrics.Responses)
	table := cluster.RunCommand(t, "metrics", "shop", "--since", "30d")
	t.Log("\n" + table)
	require.Regexp(t, fmt.Sprintf(`\nr2 +%d +0 +0 +0 +0 +%[1]d +0 +0 +[0-9.]+ms`, countsByStatus[500]), table)
	require.Equal(t, countsByStatus[200], readMetrics(t, cluster, "shop", "--revision", "r1").Total.RequestCount)

	for since, expectedStep := range map[string]string{"24h": "1m0s", "2d": "1h0m0s"} {
		history, pointSum := readMetrics(t, cluster, "shop", "--since", since, "--step", "1m"), int64(0)
		for _, point := range history.Points {
			pointSum += point.Metrics.RequestCount
		}
		require.Equal(t, expectedStep, history.Step.AsDuration().String())
		require.EqualValues(t, requestCount, pointSum)
	}
	for flag, expectedError := range map[string]string{"--since=yesterday": "such as 90s", "--revision=latest": "such as r3", "--step=-1m": "step -1m0s"} {
		_, err := cluster.TryCommand("metrics", "shop", flag)
		require.ErrorContains(t, err, expectedError)
	}

	waitUntilStored(t, cluster, "shop", requestCount)
	_, scrape := scrapeProject(t, cluster, cluster.ReadClusterFile().Token, "")
	require.EqualValues(t, countsByStatus[500], sumSeries(t, scrape, "cirrus_service_responses_total", "5xx"))
	require.Contains(t, scrape, "cirrus_service_response_head_seconds_bucket{")
	require.Contains(t, scrape, "cirrus_scrape_unreachable_hosts 0")
}

func TestMetricsCountEachResultOnce(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web", "--max-concurrency=1", "--idle-timeout=1h")
	require.Equal(t, http.StatusOK, cluster.Get(t, "web", "/work?delay=300ms").Status)
	require.GreaterOrEqual(t, readMetrics(t, cluster, "web").Total.Latency.P50Millis, 0.95*300)
	require.Equal(t, http.StatusNotFound, cluster.Get(t, "web", "/missing").Status)

	cancel := startRequest(t, cluster, "web", "/work?delay=1h")
	cluster.WaitForLeaseCount(t, "web", 1)
	harness.WaitUntil(t, "the app has the request", func() bool { return strings.Contains(cluster.RunCommand(t, "leases", "web"), "/work") })
	for range 4 {
		require.Equal(t, "concurrency_limit", cluster.Get(t, "web", "/refused").Header.Get("Cirrus-Error"))
	}
	cancel()
	cluster.WaitForLeaseCount(t, "web", 0)
	require.Equal(t, "instance_failed", cluster.Get(t, "web", "/drop").Header.Get("Cirrus-Error"))

	stream, err := cluster.NewHTTPClient().Get(harness.FormatURL("web", "/events?count=2&interval=1h"))
	require.NoError(t, err)
	defer stream.Body.Close()
	for _, pid := range cluster.ListInstanceProcesses("web") {
		require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	}
	_, err = io.ReadAll(stream.Body)
	require.Error(t, err)

	harness.WaitUntil(t, "the crash and the abort are counted", func() bool {
		total := readMetrics(t, cluster, "web").Total
		return total.CrashCount > 0 && len(total.Aborts) > 0
	})
	result := waitForRequestCount(t, cluster, 9, "web")
	require.Equal(t, map[string]int64{"2xx": 2, "4xx": 1}, result.Total.Responses)
	require.Equal(t, map[string]int64{"concurrency_limit": 4, "instance_failed": 1}, result.Total.Refusals)
	require.Equal(t, map[string]int64{"instance_failed": 1}, result.Total.Aborts)
	require.EqualValues(t, 1, result.Total.CanceledCount)
	require.Positive(t, result.Total.PeakInstanceCount)
	table := cluster.RunCommand(t, "metrics", "web")
	log := cluster.RunCommand(t, "logs", "web", "--requests")
	t.Log("\n" + table + "\n" + log)
	require.Regexp(t, `\nr1 +refused: instance_failed +1\n`, table)
	require.Regexp(t, `\n- +refused: concurrency_limit +4\n`, table)
	require.Equal(t, 9, strings.Count(log, "\n"))
	for pattern, expectedCount := range map[string]int{
		`GET /refused 429 .* concurrency_limit`: 4, `r1 host-0-\S+ \S+ GET /drop 502 .* instance_failed`: 1,
		`GET /work - .* client_closed`: 1, `GET /events 200 .* instance_failed`: 1,
	} {
		require.Len(t, findMatches(pattern, log), expectedCount, pattern)
	}
}

func TestMetricsNameTheKindOfEachWake(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	for kind, flags := range map[string][]string{
		"boot":   {"--start-mode=boot", "--suspend=never"},
		"clone":  {"--start-mode=clone", "--suspend=never"},
		"resume": {"--start-mode=boot", "--suspend=always"},
	} {
		cluster.DeployTestApp(t, kind, append(flags, "--idle-timeout=10ms")...)
		bootIDs := map[string]bool{}
		for range 3 {
			bootIDs[cluster.GetAppInfo(t, kind).BootID] = true
			cluster.WaitUntilAsleep(t, kind)
		}
		total := readMetrics(t, cluster, kind).Total
		var wakeCount int64
		for _, wakes := range total.Wakes {
			wakeCount += wakes.Count
			require.Positive(t, wakes.P50Millis)
		}
		require.EqualValues(t, 3, wakeCount, "%v", total)
		if kind == "resume" { // The first wake has no earlier instance to resume.
			require.Len(t, bootIDs, 1)
			require.GreaterOrEqual(t, total.Wakes[kind].GetCount(), int64(2), "%v", total)
		} else {
			require.Equal(t, wakeCount, total.Wakes[kind].GetCount(), "%v", total)
		}
		require.Zero(t, total.CrashCount)
		require.Positive(t, total.InstanceSeconds)
	}
	require.EqualValues(t, 9, harness.ReadMetric(t, cluster.GetNode("host-0"), "cirrus_host_wakes_total"))
}

func TestHistorySurvivesACrashAndAMoveOfTheHome(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 4})
	cluster.DeployTestApp(t, "web", "--idle-timeout=10ms")
	sendRequests := func(count int) {
		for range count {
			require.Equal(t, http.StatusOK, cluster.Get(t, "web", "/status").Status)
		}
	}
	waitForCompleteHistory := func(expectedCount int) {
		harness.WaitUntil(t, "every host answers", func() bool { return len(readMetrics(t, cluster, "web").UnreachableHosts) == 0 })
		require.Empty(t, waitForRequestCount(t, cluster, expectedCount, "web").IncompleteHosts)
		require.Len(t, readLog(t, cluster, "web", "--requests"), expectedCount)
	}
	sendRequests(10)
	waitUntilStored(t, cluster, "web", 10)
	home := cluster.GetNode(cluster.GetStatus(t, "web").Home)
	cluster.SignalNode(home.Name, syscall.SIGKILL)
	harness.WaitUntil(t, "the home restarts", func() bool { return cluster.GetNode(home.Name).PID != home.PID })
	waitForCompleteHistory(10)

	cluster.RunCommand(t, "node", "drain", home.Name)
	harness.WaitUntil(t, "the shard leaves the host", func() bool {
		return !strings.Contains(strings.Join(cluster.GetStatus(t, "web").Replicas, " "), home.Name)
	})
	sendRequests(5)
	waitForCompleteHistory(15)
	waitUntilStored(t, cluster, "web", 15)

	cluster.SignalNode(home.Name, syscall.SIGSTOP)
	defer cluster.SignalNode(home.Name, syscall.SIGCONT)
	_, warnings := runWithWarnings(t, cluster, "metrics", "web")
	require.Contains(t, warnings, "did not answer: "+home.Name)

	cluster.RunCommand(t, "node", "remove", home.Name)
	_, scrape := scrapeProject(t, cluster, cluster.ReadClusterFile().Token, "")
	require.Equal(t, 5, sumSeries(t, scrape, "cirrus_service_responses_total", "web"))
	require.Contains(t, scrape, "cirrus_scrape_unreachable_hosts 1\n")
}

func TestRefusalsAreCountedAfterAnOutageOfEveryHost(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web")
	cluster.SignalNode("host-0", syscall.SIGSTOP)
	harness.WaitUntil(t, "the host is silent", func() bool { return len(readMetrics(t, cluster, "web").UnreachableHosts) > 0 })
	response := cluster.Get(t, "web", "/during-outage")
	require.Equal(t, http.StatusServiceUnavailable, response.Status)
	require.Equal(t, http.StatusServiceUnavailable, cluster.Get(t, "unknown", "/").Status)
	cluster.SignalNode("host-0", syscall.SIGCONT)
	result := waitForRequestCount(t, cluster, 1, "web")
	require.Equal(t, map[string]int64{response.Header.Get("Cirrus-Error"): 1}, result.Total.Refusals)
	require.Contains(t, cluster.RunCommand(t, "logs", "web", "--requests"), response.Header.Get("Cirrus-Request-Id")+" GET /during-outage 503")
	waitUntilRefusalIsStored(t, cluster, "web")
	restartHost(t, cluster)
	require.Len(t, listTelemetryFiles(t, cluster), 2, "only the deployed service has metrics and a request log")
}

// waitUntilRefusalIsStored is waitUntilStored for one refusal.
func waitUntilRefusalIsStored(t *testing.T, cluster *harness.Cluster, service string) {
	t.Helper()
	harness.WaitUntil(t, "the scrape has the refusal", func() bool {
		_, scrape := scrapeProject(t, cluster, cluster.ReadClusterFile().Token, "")
		return sumSeries(t, scrape, "cirrus_service_refusals_total", service) == 1
	})
}

// restartHost kills the only host, which then moves its write-ahead log to the files of its services.
func restartHost(t *testing.T, cluster *harness.Cluster) {
	host := cluster.GetNode("host-0")
	cluster.SignalNode(host.Name, syscall.SIGKILL)
	harness.WaitUntil(t, "the host has restarted", func() bool { return cluster.GetNode(host.Name).PID != host.PID })
	harness.WaitUntilReady(t, host)
}

func listTelemetryFiles(t *testing.T, cluster *harness.Cluster) (paths []string) {
	for _, host := range cluster.ListNodes(pki.RoleHost) {
		for _, directory := range []string{"metrics", "requests"} {
			files, err := os.ReadDir(filepath.Join(host.DataDir, directory, "v1"))
			require.NoError(t, err)
			for _, file := range files {
				paths = append(paths, filepath.Join(directory, file.Name()))
			}
		}
	}
	return paths
}

func TestProjectSeesNothingOfAnotherOrOfADeletedOne(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	firstToken, otherToken := createProject(t, cluster, "acme", "read"), createProject(t, cluster, "other", "read")
	for _, project := range []string{"acme", "other"} {
		cluster.DeployTestApp(t, "web", "--project", project)
	}
	cluster.Get(t, "web.acme", "/private-path")
	harness.WaitUntil(t, "the project's scrape has the request", func() bool {
		_, scrape := scrapeProject(t, cluster, firstToken, "")
		return sumSeries(t, scrape, "cirrus_service_responses_total", "acme") == 1
	})
	requireNoTrace := func(token string) {
		for arguments, expected := range map[string]string{"metrics web": "no activity", "logs web --requests": "", "leases web": "PATH"} {
			output, err := runWithToken(cluster, token, strings.Fields(arguments)...)
			require.NoError(t, err)
			require.Contains(t, output, expected)
			require.NotContains(t, output, "private-path")
		}
		status, scrape := scrapeProject(t, cluster, token, "")
		require.Equal(t, http.StatusOK, status)
		require.NotContains(t, scrape, "cirrus_service_")
	}
	requireNoTrace(otherToken)
	for arguments, expectedError := range map[string]string{
		"metrics web --project acme": "permission_denied", "logs web --requests --project acme": "permission_denied", "metrics web.acme": "invalid_argument",
	} {
		_, err := runWithToken(cluster, otherToken, strings.Fields(arguments)...)
		require.ErrorContains(t, err, expectedError)
	}
	for token, expectedStatus := range map[string]int{otherToken: http.StatusForbidden, "incorrect": http.StatusUnauthorized} {
		status, _ := scrapeProject(t, cluster, token, "?project=acme")
		require.Equal(t, expectedStatus, status)
	}

	restartHost(t, cluster)
	require.NotEmpty(t, listTelemetryFiles(t, cluster))

	// The router reports this refusal only after the name has passed to another project.
	dropRequest := func(service string) {
		harness.WaitUntil(t, "the app drops a request", func() bool {
			response, err := harness.Fetch(cluster.NewHTTPClient(), harness.FormatURL(service, "/drop"))
			return err == nil && response.Header.Get("Cirrus-Error") == "instance_failed"
		})
	}
	dropRequest("web.acme")
	cluster.SignalNode("router-0", syscall.SIGSTOP)
	cluster.RunCommand(t, "delete", "web", "--project", "acme")
	_, err := cluster.API.DeleteProject(t.Context(), &cirrusv1.DeleteProjectRequest{Name: "acme"})
	require.NoError(t, err)
	secondToken := createProject(t, cluster, "acme", "read")
	cluster.DeployTestApp(t, "web", "--project", "acme")
	cluster.SignalNode("router-0", syscall.SIGCONT)
	harness.WaitUntil(t, "the deleted service has no files", func() bool { return len(listTelemetryFiles(t, cluster)) == 0 })
	// Reports are sequential, so the arrival of a later one proves that of the first.
	dropRequest("web.other")
	harness.WaitUntil(t, "the router has reported", func() bool { return len(readMetrics(t, cluster, "web", "--project", "other").Total.Refusals) > 0 })
	requireNoTrace(secondToken)
}

func TestCrashOfEitherNodeCountsAndLogsItsOpenRequests(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 2, Hosts: 1})
	cluster.DeployTestApp(t, "web", "--env=LOG_REQUESTS=1", "--idle-timeout=1h")
	openStream := func(router string) (requestID string) {
		stream, err := cluster.NewHTTPClient(router).Get(harness.FormatURL("web", "/events?count=2&interval=1h"))
		require.NoError(t, err)
		t.Cleanup(func() { stream.Body.Close() })
		return stream.Header.Get("Cirrus-Request-Id")
	}
	waitForAborts := func(cause string, expectedCount int) (log string) {
		var count int
		harness.WaitUntil(t, "the scrape has the aborts", func() bool {
			_, scrape := scrapeProject(t, cluster, cluster.ReadClusterFile().Token, "")
			count = sumSeries(t, scrape, "cirrus_service_aborts_total", cause)
			return count >= expectedCount
		})
		require.Equal(t, expectedCount, count)
		return cluster.RunCommand(t, "logs", "web", "--requests")
	}

	requestID, client := openStream("router-0"), cluster.NewHTTPClient("router-0")
	go func() { _, _ = harness.Fetch(client, harness.FormatURL("web", "/work?delay=1h&id=unanswered")) }()
	harness.WaitUntil(t, "the app has the request", func() bool { return len(readLog(t, cluster, "web", "--contains=begin unanswered")) > 0 })
	cluster.SignalNode("router-0", syscall.SIGKILL)
	log := waitForAborts("router_lost", 2)
	require.Regexp(t, requestID+` GET /events 200 .* router_lost\n`, log)
	require.Regexp(t, ` GET /work - .* router_lost\n`, log)

	requestID = openStream("router-1")
	cluster.SignalNode("host-0", syscall.SIGKILL)
	require.Regexp(t, `r1 - `+requestID+` - - 200 .* host_lost\n`, waitForAborts("host_lost", 1))
}
