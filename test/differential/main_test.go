//go:build linux

// Package differential sends the same traffic to real servers directly and
// through a cluster, and compares what the clients and the apps receive.
package differential

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"io"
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

func TestMain(m *testing.M) { harness.Main(m) }

// serverCommands holds a shell command for each service. A name that ends in -h2c selects that protocol.
var serverCommands = map[string]string{
	"node":             "node server.js",
	"node-h2c":         "node server.js h2c",
	"gunicorn":         "gunicorn --bind 127.0.0.1:$PORT server:wsgi_app",
	"gunicorn-threads": "gunicorn --bind 127.0.0.1:$PORT --threads 4 server:wsgi_app",
	"uvicorn":          "uvicorn --port $PORT --lifespan off --no-access-log server:asgi_app",
	"go":               "./goserver",
	"go-h2c":           "./goserver",
}

type protocol string

const (
	http10   protocol = "http1.0"
	http11   protocol = "http1"
	http1TLS protocol = "http1-tls"
	h2c      protocol = "h2c"
	http2TLS protocol = "http2-tls"
)

var clientProtocols = []protocol{http10, http11, http1TLS, h2c, http2TLS}

func getAppProtocol(service string) protocol {
	if strings.HasSuffix(service, "-h2c") {
		return h2c
	}
	return http11
}

func startCluster(t *testing.T) *harness.Cluster {
	t.Parallel()
	return harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
}

func getAppDirectory(t *testing.T, command string) string {
	if command == "./goserver" {
		return filepath.Dir(harness.BuildProgram(t, "test/differential/testdata/goserver"))
	}
	return harness.GetRepositoryPath("test/differential/testdata/scripts")
}

func deployServer(t *testing.T, cluster *harness.Cluster, service, command string, flags ...string) {
	flags = append(flags, "--idle-timeout=10m", "--protocol="+string(getAppProtocol(service)))
	cluster.Deploy(t, service, getAppDirectory(t, command), flags, []string{"sh", "-c", "exec " + command})
}

// startDirectServer runs a service's server outside the cluster, and returns a client in its protocol.
func startDirectServer(t *testing.T, service string) http.RoundTripper {
	port, err := dev.FindFreePort()
	require.NoError(t, err)
	server := exec.Command("sh", "-c", "exec "+serverCommands[service])
	server.Dir = getAppDirectory(t, serverCommands[service])
	// Instances see only the runtimes in /usr.
	server.Env = append(os.Environ(), "PATH=/usr/local/bin:/usr/bin", "PYTHONDONTWRITEBYTECODE=1", "PORT="+strconv.Itoa(port))
	server.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	require.NoError(t, server.Start())
	t.Cleanup(func() { _, _ = syscall.Kill(-server.Process.Pid, syscall.SIGKILL), server.Wait() })
	address := net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
	harness.WaitUntil(t, service+" listens", func() bool {
		conn, err := net.Dial("tcp", address)
		return err == nil && conn.Close() == nil
	})
	return newClient(t, address, getAppProtocol(service))
}

func newRouterClient(t *testing.T, cluster *harness.Cluster, clientProtocol protocol) http.RoundTripper {
	router := cluster.GetNode("router-0")
	if clientProtocol.usesTLS() {
		return newClient(t, router.TLSAddress, clientProtocol)
	}
	return newClient(t, router.Address, clientProtocol)
}

func (p protocol) usesTLS() bool { return p == http1TLS || p == http2TLS }

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newClient returns a client that connects to address whatever the URL says.
func newClient(t *testing.T, address string, clientProtocol protocol) http.RoundTripper {
	transport := &http.Transport{
		Protocols:             new(http.Protocols),
		DisableCompression:    true,
		ExpectContinueTimeout: harness.WaitTimeout,
		TLSClientConfig:       &tls.Config{InsecureSkipVerify: true}, // the router's certificate is self-signed
		DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
			return (&net.Dialer{}).DialContext(ctx, network, address)
		},
	}
	transport.Protocols.SetHTTP1(clientProtocol == http11 || clientProtocol == http1TLS)
	transport.Protocols.SetHTTP2(clientProtocol == http2TLS)
	transport.Protocols.SetUnencryptedHTTP2(clientProtocol == h2c)
	t.Cleanup(transport.CloseIdleConnections)
	return roundTripFunc(func(request *http.Request) (*http.Response, error) {
		if clientProtocol == http10 {
			return sendHTTP10(address, request)
		}
		if clientProtocol.usesTLS() {
			request.URL.Scheme = "https"
		}
		return transport.RoundTrip(request)
	})
}

func sendHTTP10(address string, request *http.Request) (*http.Response, error) {
	var text bytes.Buffer
	if err := request.Write(&text); err != nil {
		return nil, err
	}
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(request.Context(), func() { _ = conn.Close() })()
	if _, err := conn.Write(bytes.Replace(text.Bytes(), []byte("HTTP/1.1"), []byte("HTTP/1.0"), 1)); err != nil {
		return nil, err
	}
	response, err := io.ReadAll(conn)
	if err != nil {
		return nil, err
	}
	return http.ReadResponse(bufio.NewReader(bytes.NewReader(response)), request)
}
