// Package scenarios reproduces, on real clusters, kinds of failure that users have
// reported against other serverless platforms and proxies. Every test ends with no
// lease, no instance and no stray goroutine.
package scenarios

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/util/atomicfile"
	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// startCluster also marks the test as parallel.
func startCluster(t *testing.T, arguments ...string) *harness.Cluster {
	return startClusterWithHosts(t, 2, arguments...)
}

// startSingleHostCluster is startCluster for a test that reads the counters of one instance.
// With two hosts, a stall of 100 ms moves a request to an instance on the other host.
func startSingleHostCluster(t *testing.T, arguments ...string) *harness.Cluster {
	return startClusterWithHosts(t, 1, arguments...)
}

func startClusterWithHosts(t *testing.T, hostCount int, arguments ...string) *harness.Cluster {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Hosts: hostCount, Arguments: arguments})
	cluster.CheckLeaksAtEnd(t)
	return cluster
}

// runForEachProtocol passes a client of router-0. Its HTTP/2 requests share one connection.
func runForEachProtocol(t *testing.T, cluster *harness.Cluster, test func(*testing.T, *http.Client)) {
	for _, protocol := range []string{"http1", "h2c"} {
		t.Run(protocol, func(t *testing.T) { test(t, newClient(t, cluster, protocol)) })
	}
}

func newClient(t *testing.T, cluster *harness.Cluster, protocol string) *http.Client {
	client := cluster.NewHTTPClient("router-0")
	if transport := client.Transport.(*http.Transport); protocol == "h2c" {
		transport.DisableKeepAlives, transport.Protocols = false, &http.Protocols{}
		transport.Protocols.SetUnencryptedHTTP2(true)
		dial := transport.DialContext
		transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := dial(ctx, network, address)
			if err == nil {
				context.AfterFunc(t.Context(), func() { conn.Close() })
			}
			return conn, err
		}
	}
	return client
}

// openResponse returns an unread response with status 200. It sends a POST if upload is not nil.
func openResponse(t *testing.T, client *http.Client, service, path string, upload io.Reader) *http.Response {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 2*harness.WaitTimeout)
	t.Cleanup(cancel)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, harness.FormatURL(service, path), upload)
	require.NoError(t, err)
	if upload != nil {
		request.Method = http.MethodPost
	}
	response, err := client.Do(request)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, response.Header.Get("Cirrus-Error"))
	return response
}

// startRequest sends a GET in the background and reads its response until abort is called.
func startRequest(t *testing.T, client *http.Client, service, path string) (abort func()) {
	ctx, abort := context.WithCancel(t.Context())
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, harness.FormatURL(service, path), nil)
	require.NoError(t, err)
	go func() {
		if response, err := client.Do(request); err == nil {
			_, _ = io.Copy(io.Discard, response.Body)
			response.Body.Close()
		}
	}()
	return abort
}

func waitForHostMetric(t *testing.T, cluster *harness.Cluster, name string, expected float64) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint(name, " is ", expected), func() bool { return cluster.SumMetric(t, pki.RoleHost, name) == expected })
}

func requirePlatformError(t *testing.T, response harness.Response, status int, delivery string, codes ...string) {
	t.Helper()
	require.Equal(t, status, response.Status, response.Body)
	require.Contains(t, codes, response.Header.Get("Cirrus-Error"))
	require.Equal(t, delivery, response.Header.Get("Cirrus-Delivery"))
	require.NotEmpty(t, response.Header.Get("Retry-After"))
}

// deployWithRestoreFault returns a function that makes every later restore of
// service "hang" or "exit", or succeed again with "". A deploy verifies a restore,
// so the fault arrives afterwards, as a file in the root directory of each host's sandboxes.
func deployWithRestoreFault(t *testing.T, cluster *harness.Cluster, service string, flags ...string) (setFault func(string)) {
	const faultPath = "/etc/restore-fault"
	cluster.DeployTestApp(t, service, append(flags, "--idle-timeout=10ms", "--after-restore-path=/after-restore", "--env=RESTORE_FAULT_FILE="+faultPath)...)
	hosts := cluster.ListNodes(pki.RoleHost)
	for _, host := range hosts {
		harness.WaitUntil(t, host.Name+" has the artifact", func() bool {
			matches, _ := filepath.Glob(filepath.Join(host.DataDir, "artifacts", "[^.]*"))
			return len(matches) > 0
		})
	}
	return func(fault string) {
		for _, host := range hosts {
			require.NoError(t, atomicfile.Write(filepath.Join(host.DataDir, "driver", "root", faultPath), []byte(fault), 0o644))
		}
		if fault != "" {
			cluster.WaitUntilAsleep(t, service)
		}
	}
}
