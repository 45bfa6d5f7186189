// Package controllers_test tests the controllers as real processes.
package controllers_test

import (
	"cmp"
	"context"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/controllertest"
	"cirrus.example/cirrus/test/harness"
)

func TestMain(m *testing.M) {
	harness.Main(m)
}

// installation is a cluster made as an operator makes one, with cirrus init and cirrus join.
// Each node has a loopback address of its own.
type installation struct {
	t         testing.TB
	directory string
	// executable, if set, runs in place of a build of the checkout.
	executable string
	// controllers are those that clients and new nodes use.
	controllers         []*machine
	controllerArguments []string
	adminToken          string
	// apiCertificates has the self-signed API certificate of each controller.
	apiCertificates string
}

type machine struct {
	site     *installation
	role     pki.Role
	name, ip string
	dataDir  string
	// commandPrefix precedes the node's command line, and extraArguments override its flags.
	commandPrefix, extraArguments []string
	process                       *os.Process
	// wait returns when the process has exited.
	wait func() error
}

// installCluster starts the first controller.
func installCluster(t testing.TB, shardCount string, controllerArguments ...string) *installation {
	site := newInstallation(t)
	site.controllerArguments = controllerArguments
	site.createFirstController("controller-0", "init", "--domain", "localhost", "--shards", shardCount)
	return site
}

func newInstallation(t testing.TB) *installation {
	harness.SkipInShortTier(t)
	directory, err := os.MkdirTemp("", "cirrus-test-")
	require.NoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			harness.PrintLogs(t, directory)
		}
		require.NoError(t, os.RemoveAll(directory))
	})
	return &installation{t: t, directory: directory}
}

func (s *installation) createFirstController(name string, command ...string) {
	first := s.newMachine(pki.RoleController, name)
	s.controllers = []*machine{first}
	s.runCommand(append(command, "--name", name, "--data-dir", first.dataDir)...)
	s.adminToken = strings.TrimSpace(readFile(s.t, filepath.Join(first.dataDir, "admin-token")))
	first.startProcess()
	first.waitUntilReady()
}

func readFile(t testing.TB, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func (s *installation) newMachine(role pki.Role, name string) *machine {
	m := &machine{site: s, role: role, name: name, ip: controllertest.NewLoopbackIP()}
	m.dataDir = filepath.Join(s.directory, name+"-"+m.ip)
	if role == pki.RoleController {
		_, err := harness.CaptureOutput(exec.Command("openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes",
			"-subj", "/CN="+m.ip, "-addext", "subjectAltName=IP:"+m.ip, "-keyout", m.dataDir+".key", "-out", m.dataDir+".crt"))
		require.NoError(s.t, err)
		s.apiCertificates += readFile(s.t, m.dataDir+".crt")
		require.NoError(s.t, os.WriteFile(filepath.Join(s.directory, "api.crt"), []byte(s.apiCertificates), 0o600))
	}
	return m
}

func (s *installation) listAddresses(prefix, port string) (addresses []string) {
	for _, controller := range s.controllers {
		addresses = append(addresses, prefix+controller.ip+":"+port)
	}
	return addresses
}

func (s *installation) listAPIURLs() []string {
	return s.listAddresses("https://", "7400")
}

// newClient uses every controller unless urls are given.
func (s *installation) newClient(urls ...string) *client.Client {
	if len(urls) == 0 {
		urls = s.listAPIURLs()
	}
	api, err := client.New(client.Config{URLs: urls, Token: s.adminToken, AuthorityPEM: s.apiCertificates})
	require.NoError(s.t, err)
	s.t.Cleanup(api.Close)
	return api
}

func (s *installation) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(cmp.Or(s.executable, harness.BuildProgram(s.t, "cmd/cirrus")), arguments...)
	command.Env = append(os.Environ(), "CIRRUS_API_URL="+strings.Join(s.listAPIURLs(), ","), "CIRRUS_TOKEN="+s.adminToken,
		"CIRRUS_CA_FILE="+filepath.Join(s.directory, "api.crt"), "AWS_ACCESS_KEY_ID="+bucketAccessKey, "AWS_SECRET_ACCESS_KEY="+bucketSecretKey)
	return command
}

func (s *installation) tryCommand(arguments ...string) error {
	_, err := harness.CaptureOutput(s.newCommand(arguments...))
	return err
}

func (s *installation) runCommand(arguments ...string) {
	require.NoError(s.t, s.tryCommand(arguments...))
}

func (s *installation) createJoinToken(role pki.Role) (secret string) {
	api := s.newClient()
	require.NoError(s.t, api.Retry(s.t.Context(), func() error {
		response, err := api.CreateToken(s.t.Context(), &cirrusv1.CreateTokenRequest{Scope: "join-" + string(role)})
		secret = response.GetSecret()
		return err
	}))
	return secret
}

// createJoinedMachine returns a node that has not started yet.
func (s *installation) createJoinedMachine(role pki.Role, name string) *machine {
	m := s.newMachine(role, name)
	s.runCommand("join", string(role), s.listAPIURLs()[0], "--token", s.createJoinToken(role), "--name", name, "--data-dir", m.dataDir)
	return m
}

func (s *installation) joinNode(role pki.Role, name string) *machine {
	m := s.createJoinedMachine(role, name)
	m.startProcess()
	m.waitUntilReady()
	if role == pki.RoleController {
		s.controllers = append(s.controllers, m)
	}
	return m
}

func (s *installation) deployTestApp(service string, flags ...string) {
	s.runCommand(append(append([]string{"deploy", service, harness.BuildTestApp(s.t), harness.CloneFlag}, flags...), "--", "./testapp")...)
}

// startLogged runs command until the test ends, and returns a function that waits for it.
func startLogged(t testing.TB, command *exec.Cmd, logPath string) (wait func() error) {
	log, err := os.OpenFile(logPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	require.NoError(t, err)
	defer log.Close()
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, command.Start())
	wait = sync.OnceValue(command.Wait)
	t.Cleanup(func() {
		_ = command.Process.Kill()
		_ = wait()
	})
	return wait
}

func (m *machine) startProcess() {
	arguments := []string{
		string(m.role), "--data-dir", m.dataDir, "--machine", m.ip, "--advertise-host", m.ip, "--cluster-listen", m.ip + ":7401",
		"--admin-listen", m.ip + ":7409",
	}
	switch m.role {
	case pki.RoleController:
		arguments = append(arguments, "--api-listen", m.ip+":7400", "--store-listen", m.ip+":7402", "--api-certificate", m.dataDir+".crt", "--api-key", m.dataDir+".key")
		arguments = append(arguments, m.site.controllerArguments...)
	case pki.RoleRouter:
		arguments = append(arguments, "--listen", m.ip+":7400", "--tls-listen", m.ip+":7402")
	case pki.RoleHost:
		arguments = append(arguments, "--session-listen", m.ip+":7400", "--allow-partial-isolation")
	}
	command := m.site.newCommand(append(arguments, m.extraArguments...)...)
	if m.commandPrefix != nil {
		command.Path, command.Args = "/usr/bin/env", slices.Concat([]string{"env"}, m.commandPrefix, command.Args)
	}
	m.wait = startLogged(m.site.t, command, m.dataDir+".log")
	m.process = command.Process
	if m.role == pki.RoleHost {
		m.site.t.Cleanup(func() { m.stopProcess(syscall.SIGINT) }) // Lets it remove its cgroups.
	}
}

func (m *machine) stopProcess(signal syscall.Signal) {
	_ = m.process.Signal(signal)
	_ = m.wait()
}

func (m *machine) waitUntilReady() {
	harness.WaitUntil(m.site.t, m.name+" is ready", func() bool {
		response, err := harness.Fetch(http.DefaultClient, "http://"+m.ip+":7409/readyz")
		return err == nil && response.Status == http.StatusOK
	})
}

// waitForAppInfo returns the test app's answer to /info through the router m.
func (m *machine) waitForAppInfo(service string) (response harness.Response) {
	harness.WaitUntil(m.site.t, service+" answers", func() bool {
		connection := harness.Connect(m.site.t, clusterfile.Node{Address: m.ip + ":7400"})
		defer connection.Close()
		response, _ = connection.Get(service, "/info")
		return response.Status == http.StatusOK
	})
	return response
}

// newHTTPClient returns a client that sends every request through the router m, on a new connection.
func (m *machine) newHTTPClient() *http.Client {
	return &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, network, _ string) (net.Conn, error) {
		return (&net.Dialer{}).DialContext(ctx, network, m.ip+":7400")
	}}}
}
