//go:build linux

package differential

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/test/harness"
)

// loadingServer listens at once, and is loaded after LOAD_MS. Until then it answers 503. The body counts its requests.
const loadingServer = `let isLoaded = false, requestCount = 0;
setTimeout(() => fs.promises.readdir(".").then(() => isLoaded = true), process.env.LOAD_MS);
http.createServer((_, response) => response.writeHead(isLoaded ? 200 : 503).end(String(++requestCount))).listen(process.env.PORT)`

const loadingProxyConfig = `daemon off; master_process off; pid %[1]s/nginx.pid; events {}
http {
	access_log off;
	client_body_temp_path %[1]s; proxy_temp_path %[1]s; fastcgi_temp_path %[1]s; uwsgi_temp_path %[1]s; scgi_temp_path %[1]s;
	server { listen %[2]s; location / { proxy_pass http://%[3]s; } }
}`

// startListeningProcess runs the command that newCommand returns for a free address, until the test ends.
func startListeningProcess(t *testing.T, newCommand func(address string) *exec.Cmd) (address string) {
	port, err := dev.FindFreePort()
	require.NoError(t, err)
	address = net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	command := newCommand(address)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	harness.WaitUntil(t, command.Path+" listens", func() bool {
		connection, err := net.Dial("tcp", address)
		return err == nil && connection.Close() == nil
	})
	return address
}

func TestLoadingAppGetsItsFirstRequestAsBehindNginx(t *testing.T) {
	t.Parallel()
	const slowLoad = "LOAD_MS=3600000"
	appAddress := startListeningProcess(t, func(address string) *exec.Cmd {
		_, port, _ := strings.Cut(address, ":")
		command := exec.Command("/usr/bin/node", "-e", loadingServer)
		command.Env = []string{"PORT=" + port, slowLoad}
		return command
	})
	proxyAddress := startListeningProcess(t, func(address string) *exec.Cmd {
		directory := t.TempDir()
		configPath := filepath.Join(directory, "nginx.conf")
		require.NoError(t, os.WriteFile(configPath, fmt.Appendf(nil, loadingProxyConfig, directory, address, appAddress), 0o600))
		return exec.Command("/usr/sbin/nginx", "-e", "stderr", "-c", configPath)
	})
	expected, err := harness.Fetch(&http.Client{Transport: &http.Transport{DisableKeepAlives: true}}, "http://"+proxyAddress+"/")
	require.NoError(t, err)
	require.Equal(t, http.StatusServiceUnavailable, expected.Status)

	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	command := []string{"node", "-e", loadingServer}
	cluster.Deploy(t, "slow", t.TempDir(), []string{"--env=" + slowLoad, "--idle-timeout=10ms"}, command)
	for range 3 { // The first wake is a resume. After a 503 the instance stops, so the others are boots.
		cluster.WaitUntilAsleep(t, "slow")
		response := cluster.Get(t, "slow", "/")
		require.Equal(t, expected.Status, response.Status)
		require.Equal(t, expected.Body, response.Body, "the app must get only the client's request")
	}

	cluster.Deploy(t, "ready", t.TempDir(), []string{"--env=LOAD_MS=500", "--start-mode=boot", "--readiness-path=/"}, command)
	require.Equal(t, http.StatusOK, cluster.Get(t, "ready", "/").Status)
}
