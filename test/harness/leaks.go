package harness

import (
	"context"
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// After it is ready, a node still connects to other nodes, and a host fills its reserve of sandboxes.
const (
	goroutinesPerPeer    = 3
	goroutinesPerSandbox = 3
	reserveSandboxCount  = 2
)

var sandboxFunctions = regexp.MustCompile(`\.(serveNotifications|receiveQueries|acceptConnections)$`)

var gaugesOfOpenWork = map[pki.Role][]string{
	pki.RoleHost:   {"cirrus_host_leases", "cirrus_host_waiting_requests"},
	pki.RoleRouter: {"cirrus_router_open_requests", "cirrus_router_connections", "cirrus_router_buffer_requests", "cirrus_router_buffer_bytes"},
}

// SumMetric returns the sum of a gauge or counter over the nodes of role.
func (c *Cluster) SumMetric(t testing.TB, role pki.Role, name string) (sum float64) {
	t.Helper()
	for _, node := range c.ListNodes(role) {
		sum += ReadMetric(t, node, name)
	}
	return sum
}

// CheckLeaksAtEnd requires that, once the test has ended, no router or host has a
// lease, a client connection or a buffered request. It then deletes the services,
// and requires that no node has more goroutines than now. Call it before the first deploy.
func (c *Cluster) CheckLeaksAtEnd(t testing.TB) {
	CheckNodeLeaksAtEnd(t, c.API, c.ReadClusterFile())
}

// CheckNodeLeaksAtEnd is Cluster.CheckLeaksAtEnd for a cluster that was started in another way.
func CheckNodeLeaksAtEnd(t testing.TB, api *client.Client, cluster *clusterfile.Cluster) {
	nodes := append(cluster.ListNodes(pki.RoleHost), cluster.ListNodes(pki.RoleRouter)...)
	baselines := make([]goroutineCounts, len(nodes))
	for index, node := range nodes {
		WaitUntilReady(t, node)
		baselines[index] = countGoroutines(t, node)
	}
	tolerance := goroutinesPerPeer*len(cluster.Nodes) + goroutinesPerSandbox*reserveSandboxCount
	t.Cleanup(func() {
		for _, node := range nodes {
			waitForNoLeak(t, node, func() []string { return listOpenWork(t, node) })
		}
		if !t.Failed() {
			deleteServices(t, api)
		}
		for index, node := range nodes {
			waitForNoLeak(t, node, func() []string { return countGoroutines(t, node).listExcess(baselines[index], tolerance) })
		}
	})
}

func deleteServices(t testing.TB, api *client.Client) {
	ctx := context.WithoutCancel(t.Context())
	WaitUntil(t, "all services are deleted", func() bool {
		page, err := api.ListServices(ctx, &cirrusv1.ListServicesRequest{})
		require.NoError(t, err)
		for _, service := range page.Services {
			_, err := api.DeleteService(ctx, &cirrusv1.DeleteServiceRequest{Service: service.Name})
			require.NoError(t, err)
		}
		return len(page.Services) == 0
	})
}

func waitForNoLeak(t testing.TB, node clusterfile.Node, listLeaks func() []string) {
	for deadline := time.Now().Add(WaitTimeout); !t.Failed(); time.Sleep(10 * pollInterval) {
		leaks := listLeaks()
		if len(leaks) == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Errorf("%s has leaks:\n%s", node.Name, strings.Join(leaks, "\n"))
		}
	}
}

// WaitUntilReady waits for the readiness endpoint of node.
func WaitUntilReady(t testing.TB, node clusterfile.Node) {
	t.Helper()
	WaitUntil(t, node.Name+" is ready", func() bool {
		response, _ := Fetch(http.DefaultClient, "http://"+node.AdminAddress+"/readyz")
		return response.Status == http.StatusOK
	})
}

func listOpenWork(t testing.TB, node clusterfile.Node) (leaks []string) {
	for _, name := range gaugesOfOpenWork[node.Role] {
		if value := ReadMetric(t, node, name); value != 0 {
			leaks = append(leaks, fmt.Sprintf("%s is %v, expected 0", name, value))
		}
	}
	return leaks
}

type goroutineCounts struct {
	total int
	// byFunction has each goroutine's outermost function in this module, so it needs no tolerance.
	byFunction map[string]int
}

func (c goroutineCounts) listExcess(baseline goroutineCounts, tolerance int) (leaks []string) {
	if limit := baseline.total + tolerance; c.total > limit {
		leaks = append(leaks, fmt.Sprintf("go_goroutines is %d, expected at most %d", c.total, limit))
	}
	for function, count := range c.byFunction {
		limit := baseline.byFunction[function]
		if sandboxFunctions.MatchString(function) {
			limit = reserveSandboxCount
		}
		if count > limit {
			leaks = append(leaks, fmt.Sprintf("%d goroutines run %s, expected at most %d", count, function, limit))
		}
	}
	return leaks
}

func countGoroutines(t testing.TB, node clusterfile.Node) goroutineCounts {
	profile, err := Fetch(http.DefaultClient, "http://"+node.AdminAddress+"/debug/pprof/goroutine?debug=1")
	require.NoError(t, err)
	_, records, _ := strings.Cut(strings.TrimSpace(profile.Body), "\n")
	counts := map[string]int{}
	for record := range strings.SplitSeq(records, "\n\n") {
		count, err := strconv.Atoi(strings.Fields(record)[0])
		require.NoError(t, err)
		outermost := ""
		for line := range strings.Lines(record) {
			if fields := strings.Fields(line); len(fields) > 2 && strings.HasPrefix(fields[2], "cirrus.example/") {
				outermost, _, _ = strings.Cut(fields[2], "+")
			}
		}
		// The reader of an escrow connection counts against goroutinesPerPeer, like that of an RPC connection.
		if outermost != "" && !strings.Contains(record, "peers.(*Network).readBatches") {
			counts[outermost] += count
		}
	}
	require.NotEmpty(t, counts)
	return goroutineCounts{total: int(ReadMetric(t, node, "go_goroutines")), byFunction: counts}
}
