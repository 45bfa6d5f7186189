// Package protocols tests the routers of a real cluster with real clients: curl,
// h2load, grpcurl, the ws package, Chromium, nginx, HAProxy and the Pebble ACME server.
package protocols

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cli/dev"
	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func runProgram(t *testing.T, name string, arguments ...string) string {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
	return string(output)
}

// startServer runs command until the test ends, and waits until it listens at address.
func startServer(t *testing.T, command *exec.Cmd, address string) {
	command.Stdout, command.Stderr = t.Output(), t.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	harness.WaitUntil(t, command.Path+" listens", func() bool { return isListening(address) })
}

func isListening(address string) bool {
	conn, err := net.Dial("tcp", address)
	return err == nil && conn.Close() == nil
}

func findFreeAddress(t *testing.T) string {
	port, err := dev.FindFreePort()
	require.NoError(t, err)
	return net.JoinHostPort("127.0.0.1", strconv.Itoa(port))
}

func writeFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// createCertificate returns a self-signed certificate for a name such as DNS:a.test.
func createCertificate(t *testing.T, alternativeName string) (certificateFile, keyFile string) {
	certificateFile, keyFile = writeFile(t, ""), writeFile(t, "")
	runProgram(t, "openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
		"-subj", "/CN="+alternativeName, "-addext", "subjectAltName="+alternativeName, "-out", certificateFile, "-keyout", keyFile)
	return certificateFile, keyFile
}

// newCurl returns a curl command that connects to address whatever its URL says.
func newCurl(t *testing.T, address string, arguments ...string) *exec.Cmd {
	return exec.CommandContext(t.Context(), "curl", append([]string{"-q", "-sS", "--noproxy", "*", "--connect-to", "::" + address}, arguments...)...)
}

func runCurl(t *testing.T, address string, arguments ...string) string {
	t.Helper()
	return runProgram(t, "curl", newCurl(t, address, arguments...).Args[1:]...)
}

func startCluster(t *testing.T, routerFlags ...string) *harness.Cluster {
	options := harness.Options{Controllers: 1, Routers: 3, Hosts: 1}
	for _, flag := range routerFlags {
		options.Arguments = append(options.Arguments, "--router-arg="+flag)
	}
	cluster := harness.StartCluster(t, options)
	cluster.Deploy(t, "app", buildApp(t), nil, []string{"./app"})
	return cluster
}

func buildApp(t *testing.T) string {
	return filepath.Dir(harness.BuildProgram(t, "test/protocols/app"))
}
