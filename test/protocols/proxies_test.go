package protocols

import (
	"fmt"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness"
)

const nginxConfig = `
daemon off; master_process off; pid %[1]s/pid; events {}
http {
	access_log off; underscores_in_headers on;
	client_body_temp_path %[1]s/body; proxy_temp_path %[1]s/proxy; fastcgi_temp_path %[1]s/fastcgi; uwsgi_temp_path %[1]s/uwsgi; scgi_temp_path %[1]s/scgi;
	upstream routers { server %[2]s; keepalive 8; }
	server {
		listen %[3]s ssl; ssl_certificate %[4]s; ssl_certificate_key %[5]s;
		location / {
			proxy_pass http://routers; proxy_bind 127.0.0.2; proxy_http_version 1.1;
			proxy_set_header Connection ""; proxy_set_header Host $host;
			proxy_set_header X-Forwarded-For $remote_addr; proxy_set_header X-Forwarded-Proto $scheme;
		}
	}
}`

func TestClientsOfAPoolingProxyAreNotPinned(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, "--trusted-proxies=127.0.0.2")
	router, address := cluster.GetNode("router-0"), findFreeAddress(t)
	certificateFile, keyFile := createCertificate(t, "DNS:app.localhost")
	startServer(t, exec.Command("/usr/sbin/nginx", "-e", "stderr", "-c",
		writeFile(t, fmt.Sprintf(nginxConfig, t.TempDir(), router.Address, address, certificateFile, keyFile))), address)
	// fetchHeads sends each request on a connection of its own.
	fetchHeads := func(requestCount int) string {
		return runCurl(t, address, "-i", "--interface", "127.0.0.9", "--cacert", certificateFile, "-H", "Connection: close",
			"-H", "X_Forwarded_For: 192.0.2.1", fmt.Sprintf("https://app.localhost/?[1-%d]", requestCount))
	}

	head := fetchHeads(1)
	require.EqualValues(t, 1, harness.ReadMetric(t, router, "cirrus_router_connections"), "nginx must keep its connection")

	cluster.Deploy(t, "app", buildApp(t), []string{"--env", "VERSION=2"}, []string{"./app"})
	require.Contains(t, fetchHeads(1), "Cirrus-Revision: r2\r\n")
	cluster.RunCommand(t, "traffic", "app", "r1=50", "r2=50")
	heads := fetchHeads(40)
	require.InDelta(t, 20, strings.Count(heads, "Cirrus-Revision: r1\r\n"), 2)
	require.InDelta(t, 20, strings.Count(heads, "Cirrus-Revision: r2\r\n"), 2)

	require.Contains(t, head, "Seen-X-Forwarded-Proto: https\r\n")
	require.Contains(t, head, `Seen-Forwarded: for=127.0.0.9;host="app.localhost";proto=https, for=127.0.0.2;host="app.localhost";proto=https`+"\r\n")
	require.NotContains(t, head, "192.0.2.1")
}

func (s *clientSuite) testProxyProtocolSSLExtension(t *testing.T) {
	certificateFile, keyFile := createCertificate(t, "DNS:app.localhost")
	bundleFile := writeFile(t, runProgram(t, "cat", certificateFile, keyFile))
	for scheme, bindOptions := range map[string]string{"http": "", "https": "ssl crt " + bundleFile} {
		address := findFreeAddress(t)
		startServer(t, exec.Command("/usr/sbin/haproxy", "-q", "-n", "10", "-f", writeFile(t,
			fmt.Sprintf("listen balancer\n bind %s %s\n server router %s source 127.0.0.2 send-proxy-v2-ssl\n", address, bindOptions, s.router.Address))), address)
		output := runCurl(t, address, "-i", "--http1.1", "--cacert", certificateFile, scheme+"://app.localhost/")
		require.Contains(t, output, "Seen-X-Forwarded-Proto: "+scheme+"\r\n")
		require.Contains(t, output, ";proto="+scheme+"\r\n")
	}
}
