package node_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/controller/controllertest"
)

// startAdmin returns once the node has reported its start as systemd expects.
func startAdmin(t *testing.T, role pki.Role) *node.Config {
	path, ip := filepath.Join(t.TempDir(), "notify"), controllertest.NewLoopbackIP()
	manager, err := net.ListenPacket("unixgram", path)
	require.NoError(t, err)
	defer manager.Close()
	t.Setenv("NOTIFY_SOCKET", path)
	config := &node.Config{Identity: pkitest.NewIssuer(t)(role, "node"), AdminListen: ip + ":7409", HealthListen: ip + ":7408"}
	result := make(chan error, 1)
	go func() {
		result <- config.ServeAdmin(t.Context(), prometheus.NewRegistry(), func() error { return nil })
	}()
	t.Cleanup(func() { assert.NoError(t, <-result) })
	require.NoError(t, manager.SetDeadline(time.Now().Add(time.Minute)))
	message := make([]byte, 64)
	length, _, err := manager.ReadFrom(message)
	require.NoError(t, err)
	require.Equal(t, "READY=1", string(message[:length]))
	return config
}

func fetchPath(t *testing.T, address, proxyHeader, path string) (status int, body string) {
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	defer connection.Close()
	fmt.Fprintf(connection, "%sGET %s HTTP/1.0\r\n\r\n", proxyHeader, path)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return response.StatusCode, string(content)
}

func TestHealthChecksMayHaveAProxyHeader(t *testing.T) {
	config := startAdmin(t, pki.RoleRouter)
	for _, address := range []string{config.AdminListen, config.HealthListen} {
		for _, header := range []string{"", "PROXY UNKNOWN\r\n", "\r\n\r\n\x00\r\nQUIT\n\x20\x00\x00\x00"} {
			status, _ := fetchPath(t, address, header, "/readyz")
			require.Equal(t, http.StatusOK, status, "header %q", header)
		}
	}
	for _, path := range []string{"/metrics", "/debug/pprof/"} {
		status, _ := fetchPath(t, config.HealthListen, "", path)
		require.Equal(t, http.StatusNotFound, status, path)
	}
}

func TestOnlyControllersExportTheSeriesOfEtcd(t *testing.T) {
	gauge := prometheus.NewGauge(prometheus.GaugeOpts{Name: "etcd_registered_by_init"})
	prometheus.MustRegister(gauge)
	defer prometheus.Unregister(gauge)
	for role, assertion := range map[pki.Role]require.ComparisonAssertionFunc{
		pki.RoleController: require.Contains, pki.RoleRouter: require.NotContains, pki.RoleHost: require.NotContains,
	} {
		_, metrics := fetchPath(t, startAdmin(t, role).AdminListen, "", "/metrics")
		assertion(t, metrics, "\netcd_")
		require.Contains(t, metrics, "\ngo_goroutines ")
		require.Contains(t, metrics, "\nprocess_cpu_seconds_total ")
	}
}
