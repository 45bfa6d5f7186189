// Package membership tests failure detection, placement and the operator's node
// commands on real clusters. Durations are logged, not asserted.
package membership

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// listHosts returns the hosts by name.
func listHosts(t *testing.T, cluster *harness.Cluster) map[string]*cirrusv1.Node {
	hosts := map[string]*cirrusv1.Node{}
	harness.WaitUntil(t, "a controller lists the nodes", func() bool {
		response, err := cluster.API.ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
		if err != nil {
			return false
		}
		for _, node := range response.Nodes {
			if node.Role == "host" {
				hosts[node.Name] = node
			}
		}
		return true
	})
	return hosts
}

func requestService(client *http.Client, service string) error {
	response, err := harness.Fetch(client, harness.FormatURL(service, "/"))
	if err == nil && response.Status != http.StatusOK {
		return fmt.Errorf("%s: service %s: status %d: %s", time.Now().Format(time.StampMilli), service, response.Status, response.Body)
	}
	return err
}

// waitForAnswer logs how long after start the service answered.
func waitForAnswer(t *testing.T, cluster *harness.Cluster, service string, start time.Time) {
	t.Helper()
	client := cluster.NewHTTPClient()
	client.Timeout = 2 * time.Second
	harness.WaitUntil(t, service+" answers", func() bool { return requestService(client, service) == nil })
	t.Logf("%s answered after %s", service, time.Since(start).Round(time.Millisecond))
}

// startProber requests the services in turn until stop, which requires that every request succeeded.
func startProber(t *testing.T, client *http.Client, services ...string) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var prober sync.WaitGroup
	var failures []string
	requestCount := 0
	prober.Go(func() {
		for ; ctx.Err() == nil; requestCount++ {
			if err := requestService(client, services[requestCount%len(services)]); err != nil {
				failures = append(failures, err.Error())
			}
			time.Sleep(20 * time.Millisecond)
		}
	})
	return func() {
		t.Helper()
		cancel()
		prober.Wait()
		t.Logf("%d requests, %d failures", requestCount, len(failures))
		require.Positive(t, requestCount)
		require.Empty(t, failures[:min(len(failures), 5)])
	}
}
