// Package spread measures, on real processes, how a hot service spreads over hosts and what a dormant one costs.
package spread

import (
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

const (
	requestRate    = 10_000
	loadSeconds    = 3
	maxConcurrency = 1000
	responseBytes  = 100
)

var hostNamePattern = regexp.MustCompile(`^host-\d+`)

func TestMain(m *testing.M) { harness.Main(m) }

type result struct {
	host    string
	err     error
	status  int
	latency time.Duration // from the scheduled send time
}

func computeSendTime(index int) time.Duration {
	return time.Duration(index) * time.Second / requestRate
}

// sendLoad uses exactly maxConcurrency connections, so that every refusal is one below the cap.
func sendLoad(b *testing.B, cluster *harness.Cluster, service string) []result {
	results := make([]result, loadSeconds*requestRate)
	dueIndexes, routers := make(chan int, len(results)), cluster.ListNodes(pki.RoleRouter)
	var start time.Time
	var clients sync.WaitGroup
	for clientIndex := range maxConcurrency {
		connection := harness.Connect(b, routers[clientIndex%len(routers)])
		clients.Go(func() {
			for index := range dueIndexes {
				response, err := connection.Get(service, "/work?delay=5ms&size="+strconv.Itoa(responseBytes))
				results[index] = result{
					host: hostNamePattern.FindString(response.Header.Get("Cirrus-Instance")), err: err, status: response.Status,
					latency: time.Since(start) - computeSendTime(index),
				}
			}
		})
	}
	start = time.Now()
	for index := range results {
		time.Sleep(computeSendTime(index) - time.Since(start))
		dueIndexes <- index
	}
	close(dueIndexes)
	clients.Wait()
	return results
}

// BenchmarkDormantToHot takes one dormant service to requestRate. Run it with -benchtime 1x.
func BenchmarkDormantToHot(b *testing.B) {
	cluster := harness.StartCluster(b, harness.Options{Controllers: 3, Routers: 2, Hosts: 6})
	cluster.DeployTestApp(b, "hot", "--max-concurrency", strconv.Itoa(maxConcurrency))
	cluster.WaitUntilAsleep(b, "hot")
	b.ResetTimer()
	results := sendLoad(b, cluster, "hot")
	b.StopTimer()

	var latencies, firstResponseTimes []time.Duration
	countByHost := map[string]int{}
	for index, result := range results {
		require.NoError(b, result.err)
		require.Equal(b, http.StatusOK, result.status, "request %d", index)
		latencies = append(latencies, result.latency)
		if countByHost[result.host]++; countByHost[result.host] == 1 {
			firstResponseTimes = append(firstResponseTimes, computeSendTime(index)+result.latency)
		}
	}
	slices.Sort(latencies)
	slices.Sort(firstResponseTimes)
	b.Logf("requests by host: %v; first responses at %v", countByHost, firstResponseTimes)
	b.ReportMetric(float64(len(countByHost)), "hosts")
	b.ReportMetric(slices.Max(firstResponseTimes).Seconds()*1000, "last-host-ms")
	b.ReportMetric(latencies[len(latencies)*99/100].Seconds()*1000, "p99-ms")
}
