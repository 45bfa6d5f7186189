package testbed

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/bench/workload"
	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/test/fault/promise"
	"cirrus.example/cirrus/test/harness"
)

// nginxConfig neither repeats nor buffers a request. Status 444 closes the
// connection, so a client sees a router's failure as it would without the proxy.
const (
	nginxConfig = `
daemon off; master_process off; pid %[1]s/pid; events { worker_connections 4096; }
http {
	access_log off;
	client_body_temp_path %[1]s/body; proxy_temp_path %[1]s/proxy; fastcgi_temp_path %[1]s/fastcgi; uwsgi_temp_path %[1]s/uwsgi; scgi_temp_path %[1]s/scgi;
	proxy_http_version 1.1; proxy_set_header Connection ""; proxy_set_header Host $host; proxy_set_header X-Forwarded-For $remote_addr;
	proxy_next_upstream off; proxy_buffering off; proxy_request_buffering off; proxy_read_timeout 1h;
	%[2]s
}`
	nginxRouterConfig = `
	upstream %[1]s { server %[2]s; keepalive 16; keepalive_timeout %[4]dms; }
	server {
		listen %[3]s; error_page 502 504 = @close;
		location / { proxy_pass http://%[1]s; }
		location @close { return 444; }
	}`
	firstProxyPort = 8000
)

// getProxyAddress returns the address at which the proxy forwards to this router.
func (m *Machine) getProxyAddress() string {
	network := m.cluster.network
	return fmt.Sprint(network.formatIP(network.getProxyIndex()), ":", firstProxyPort+m.networkIndex)
}

// startProxy runs nginx on a machine of its own, if the workload uses it. No fault affects that machine.
func (c *Cluster) startProxy() {
	if !slices.ContainsFunc(c.options.Workload.Traffic, func(traffic workload.Traffic) bool { return traffic.Endpoint == workload.EndpointProxy }) {
		return
	}
	var servers strings.Builder
	for _, router := range c.Routers {
		fmt.Fprintf(&servers, nginxRouterConfig, router.Name, router.Address, router.getProxyAddress(), promise.ProxyIdleTimeout.Milliseconds()/2)
	}
	directory := c.t.TempDir()
	configPath := filepath.Join(directory, "nginx.conf")
	require.NoError(c.t, os.WriteFile(configPath, fmt.Appendf(nil, nginxConfig, directory, &servers), 0o600))
	stack, err := c.network.createStack(c.network.getProxyIndex())
	require.NoError(c.t, err)
	exited := make(chan struct{})
	c.t.Cleanup(func() { <-exited })
	go func() {
		defer close(exited)
		defer stack.namespace.Close()
		err := stack.runInside(func() error {
			return dev.RunProcess(c.t.Context(), "/usr/sbin/nginx", []string{"-e", "stderr", "-c", configPath}, filepath.Join(c.directory, "proxy.log"), func(int) {})
		})
		if c.t.Context().Err() == nil {
			c.t.Errorf("nginx exited: %v", err)
		}
	}()
	harness.WaitUntil(c.t, "nginx listens", func() bool {
		connection, err := net.Dial("tcp", c.Routers[len(c.Routers)-1].getProxyAddress())
		return err == nil && connection.Close() == nil
	})
}
