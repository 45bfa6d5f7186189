package fault

import (
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/test/fault/testbed"
	"cirrus.example/cirrus/test/harness"
)

func isReady(machine *testbed.Machine) bool {
	response, err := harness.Fetch(http.DefaultClient, "http://"+machine.AdminAddress+"/readyz")
	return err == nil && response.Status == http.StatusOK
}

// startHAProxy returns a client whose requests go through a balancer that checks the routers' /readyz.
// The balancer itself answers /all-ready, with 503 unless it uses every router.
func startHAProxy(t *testing.T, routers []*testbed.Machine) *http.Client {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.File()
	require.NoError(t, err)
	defer socket.Close()
	config := fmt.Sprintf("listen cirrus\n bind fd@3\n mode http\n balance roundrobin\n option httpchk GET /readyz\n timeout check 5s\n"+
		" monitor-uri /all-ready\n monitor fail if { nbsrv(cirrus) lt %d }\n", len(routers))
	for _, router := range routers {
		_, adminPort, _ := net.SplitHostPort(router.AdminAddress)
		config += fmt.Sprintf(" server %s %s check port %s inter 500ms fall 2\n", router.Name, router.Address, adminPort)
	}
	configPath := filepath.Join(t.TempDir(), "haproxy.cfg")
	require.NoError(t, os.WriteFile(configPath, []byte(config), 0o600))
	command := exec.CommandContext(t.Context(), "/usr/sbin/haproxy", "-q", "-n", "100", "-f", configPath)
	command.ExtraFiles = []*os.File{socket}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	proxy := http.ProxyURL(&url.URL{Scheme: "http", Host: listener.Addr().String()})
	return &http.Client{Transport: &http.Transport{Proxy: proxy, DisableKeepAlives: true}}
}

func TestLoadBalancerLeavesOnlyACutOffZone(t *testing.T) {
	t.Parallel()
	group := newGroup("zoned", 6, "100", "30s")
	group.Images = 1
	cluster := testbed.Start(t, testbed.Options{HostCount: 3, RouterCount: 3, ZoneCount: 3, Workload: &workload.Workload{Groups: []workload.Group{group}}})
	client := startHAProxy(t, cluster.Routers)
	waitForBalancer := func(expectedStatus int) {
		harness.WaitUntil(t, fmt.Sprint("/all-ready has status ", expectedStatus), func() bool {
			response, err := harness.Fetch(client, "http://balancer/all-ready")
			return err == nil && response.Status == expectedStatus
		})
	}
	requireSuccesses := func(duration time.Duration, readyRouters []*testbed.Machine) {
		requestCount := 0
		for start := time.Now(); time.Since(start) < duration; requestCount++ {
			response, err := harness.Fetch(client, harness.FormatURL(group.FormatService(requestCount%group.Count), "/"))
			require.NoError(t, err)
			require.Equal(t, http.StatusOK, response.Status, "%s", response.Body)
			require.True(t, isReady(readyRouters[requestCount%len(readyRouters)]))
			time.Sleep(time.Millisecond)
		}
		t.Logf("figure: all %d requests succeeded", requestCount)
	}
	requireSuccesses(time.Second, cluster.Routers)

	zone := []*testbed.Machine{cluster.Controllers[0], cluster.Routers[0], cluster.Hosts[0]}
	partition := cluster.Partition(zone, testbed.Exclude(cluster.Machines, zone...))
	waitForBalancer(http.StatusServiceUnavailable)
	t.Logf("figure: the balancer left the zone after %s", time.Since(partition.Start))
	requireSuccesses(loadPeriod, cluster.Routers[1:])
	require.False(t, isReady(cluster.Routers[0]))
	partition.Repair()
	cluster.WaitForRecovery()
	waitForBalancer(http.StatusOK)

	outage := cluster.Kill(cluster.Controllers...)
	requireSuccesses(loadPeriod, cluster.Routers)
	outage.Repair()
	cluster.WaitForRecovery()
}
