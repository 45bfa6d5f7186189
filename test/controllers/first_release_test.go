package controllers_test

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// firstReleaseArchive has the data directories of one node of each role, a backup and two tokens.
const firstReleaseArchive = "testdata/first-release.tar.gz"

var firstReleaseExecutable = flag.String("first-release-executable", "", "TestWriteFirstReleaseArchive: a build of commit eb3fcdb")

func runTar(t *testing.T, arguments ...string) {
	_, err := harness.CaptureOutput(exec.Command("tar", arguments...))
	require.NoError(t, err)
}

func extractFirstRelease(t *testing.T) *installation {
	t.Parallel()
	site := newInstallation(t)
	runTar(t, "-xzf", firstReleaseArchive, "--no-same-owner", "-C", site.directory)
	return site
}

func TestDataDirectoriesOfFirstReleaseOpen(t *testing.T) {
	site := extractFirstRelease(t)
	nodes := map[pki.Role]*machine{}
	for _, role := range []pki.Role{pki.RoleController, pki.RoleRouter, pki.RoleHost} {
		nodes[role] = site.newMachine(role, string(role)+"-0")
		require.NoError(t, os.Rename(filepath.Join(site.directory, string(role)), nodes[role].dataDir))
		nodes[role].extraArguments = []string{"--controllers", nodes[pki.RoleController].ip + ":7401"}
	}
	site.controllers = []*machine{nodes[pki.RoleController]}
	site.adminToken = strings.TrimSpace(readFile(t, filepath.Join(nodes[pki.RoleController].dataDir, "admin-token")))
	// The router is first, so it knows of a host only if it reads its stored table.
	nodes[pki.RoleRouter].startProcess()
	harness.WaitUntil(t, "the router has tried its stored host", func() bool {
		return strings.Contains(nodes[pki.RoleRouter].readReadiness(), "no host answers")
	})
	for _, role := range []pki.Role{pki.RoleController, pki.RoleHost} {
		nodes[role].startProcess()
		nodes[role].waitUntilReady()
	}
	nodes[pki.RoleRouter].waitUntilReady()
	requireFirstReleaseContent(t, site, nodes[pki.RoleRouter])
	logs, err := harness.CaptureOutput(site.newCommand("logs", "web", "--project", "team"))
	require.NoError(t, err)
	require.Contains(t, logs, "/before-upgrade")

	site.joinNode(pki.RoleHost, "host-1")
	site.waitForSplit(16)
	require.Equal(t, "file content, three, secret-value", nodes[pki.RoleRouter].waitForAppInfo("web.team").Body)
}

func TestBackupOfFirstReleaseRestores(t *testing.T) {
	site := extractFirstRelease(t)
	site.createFirstController("restored-0", "restore", filepath.Join(site.directory, "cirrus.backup"), "--key-file", filepath.Join(site.directory, "backup.key"))
	site.joinNode(pki.RoleHost, "host-1")
	requireFirstReleaseContent(t, site, site.joinNode(pki.RoleRouter, "router-1"))
}

// requireFirstReleaseContent checks everything that TestWriteFirstReleaseArchive stored.
func requireFirstReleaseContent(t *testing.T, site *installation, router *machine) {
	require.Equal(t, "file content, two, secret-value", router.waitForAppInfo("web.team").Body)
	response, err := harness.Fetch(router.newHTTPClient(), "http://www.example.com/")
	require.NoError(t, err)
	require.Equal(t, "file content, two, secret-value", response.Body)

	require.NoError(t, site.tryToken(t.Context(), readFile(t, filepath.Join(site.directory, "valid-token"))))
	require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(site.tryToken(t.Context(), readFile(t, filepath.Join(site.directory, "revoked-token")))))
	api := site.newClient()
	projects, err := api.ListProjects(t.Context(), &cirrusv1.ListProjectsRequest{})
	require.NoError(t, err)
	require.Len(t, projects.Projects, 2)
	require.EqualValues(t, 7, projects.Projects[1].Quota.GetMaxServices())
	_, err = api.GetService(t.Context(), &cirrusv1.GetServiceRequest{Project: "team", Service: "deleted"})
	require.Equal(t, connect.CodeNotFound, connect.CodeOf(err))
	usage, err := api.GetUsage(t.Context(), &cirrusv1.GetUsageRequest{Project: "team", Service: "web"})
	require.NoError(t, err)
	require.GreaterOrEqual(t, usage.RequestCount, int64(firstReleaseRequestCount))

	site.runCommand("rollback", "web", "--project", "team")
	require.Equal(t, "file content, one, secret-value", router.waitForAppInfo("web.team").Body)
	site.runCommand("update", "web", "--project", "team", "--env", "LABEL=three")
	require.Equal(t, "file content, three, secret-value", router.waitForAppInfo("web.team").Body)
	site.joinNode(pki.RoleController, "controller-1")
}

const firstReleaseRequestCount = 50

func TestWriteFirstReleaseArchive(t *testing.T) {
	if *firstReleaseExecutable == "" {
		t.Skip("needs -first-release-executable")
	}
	site := newInstallation(t)
	site.executable = *firstReleaseExecutable
	site.createFirstController("controller-0", "init", "--domain", "localhost", "--shards", "8")
	controller := site.controllers[0]
	controller.stopProcess(syscall.SIGTERM)
	authority, err := tls.LoadX509KeyPair(pki.AuthorityCertificatePath(controller.dataDir), pki.AuthorityKeyPath(controller.dataDir))
	require.NoError(t, err)
	removeExpiry(t, pki.AuthorityCertificatePath(controller.dataDir), authority)
	controller.startProcess()
	controller.waitUntilReady()
	host, router := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")

	site.runCommand("project", "set", "team", "--max-services", "7")
	for _, service := range []string{"web", "deleted"} {
		site.runCommand("deploy", service, "testdata/app", "--project", "team", "--env", "LABEL=one", "--secret", "KEY=secret-value", "--", "python3", "app.py")
	}
	site.runCommand("delete", "deleted", "--project", "team")
	site.runCommand("update", "web", "--project", "team", "--env", "LABEL=two")
	_, err = site.newClient().SetDomain(t.Context(), &cirrusv1.SetDomainRequest{Project: "team", Service: "web", Name: "www.example.com"})
	require.NoError(t, err)
	for _, fileName := range []string{"valid-token", "revoked-token"} {
		token, err := site.newClient().CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{Project: "team", Scope: "read"})
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(site.directory, fileName), []byte(token.Secret), 0o600))
		if fileName == "revoked-token" {
			site.runCommand("token", "revoke", token.Token.Id)
		}
	}
	router.waitForAppInfo("web.team")
	for range firstReleaseRequestCount {
		_, err = harness.Fetch(router.newHTTPClient(), harness.FormatURL("web.team", "/before-upgrade"))
		require.NoError(t, err)
	}
	router.stopProcess(syscall.SIGTERM)
	host.stopProcess(syscall.SIGTERM) // Reports the usage.
	site.createBackup()
	controller.stopProcess(syscall.SIGTERM)
	for _, node := range []*machine{router, host, controller} {
		removeExpiry(t, pki.KeyPairPath(node.dataDir), authority)
		require.NoError(t, os.Rename(node.dataDir, filepath.Join(site.directory, string(node.role))))
	}
	// Snapshots and the driver's files are valid only on the machine that wrote them.
	runTar(t, "--sparse", "-czf", firstReleaseArchive, "-C", site.directory, "--exclude", "host/snapshots", "--exclude", "host/driver",
		"controller", "router", "host", "cirrus.backup", "backup.key", "valid-token", "revoked-token")
}

// removeExpiry signs the first certificate in the PEM file at path again, with the
// end date that RFC 5280 reserves for no expiry.
func removeExpiry(t *testing.T, path string, authority tls.Certificate) {
	block, rest := pem.Decode([]byte(readFile(t, path)))
	certificate, err := x509.ParseCertificate(block.Bytes)
	require.NoError(t, err)
	certificate.NotBefore, certificate.NotAfter = time.Unix(0, 0), time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC)
	block.Bytes, err = x509.CreateCertificate(rand.Reader, certificate, authority.Leaf, certificate.PublicKey, authority.PrivateKey)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, append(pem.EncodeToMemory(block), rest...), 0o600))
}
