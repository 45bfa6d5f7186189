package protocols

import (
	"bytes"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// waitForStatus waits until curl prints expectedStatus, since routers learn of domains asynchronously.
func waitForStatus(t *testing.T, expectedStatus, address string, arguments ...string) {
	t.Helper()
	harness.WaitUntil(t, fmt.Sprint("curl ", arguments, " gets status ", expectedStatus), func() bool {
		output, _ := newCurl(t, address, append(arguments, "-w", "%{http_code}")...).Output()
		return strings.HasSuffix(string(output), expectedStatus)
	})
}

func TestCustomDomainWithASuppliedCertificate(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	router := cluster.GetNode("router-0")
	for range 2 { // the second certificate replaces the first
		certificateFile, keyFile := createCertificate(t, "DNS:shop.test")
		cluster.RunCommand(t, "domain", "add", "app", "shop.test", "--certificate", certificateFile, "--key", keyFile)
		waitForStatus(t, "200", router.TLSAddress, "--cacert", certificateFile, "https://Shop.Test/")
	}
	cluster.RunCommand(t, "domain", "remove", "shop.test")
	waitForStatus(t, "404", router.Address, "http://shop.test/")
}

// addStoredDomain adds domain with a new certificate, and returns that certificate's file once router has stored it.
func addStoredDomain(t *testing.T, cluster *harness.Cluster, router clusterfile.Node, service, domain string) string {
	certificateFile, keyFile := createCertificate(t, "DNS:"+domain)
	cluster.RunCommand(t, "domain", "add", service, domain, "--certificate", certificateFile, "--key", keyFile)
	harness.WaitUntil(t, "the router has stored "+domain, func() bool {
		table, _ := os.ReadFile(filepath.Join(router.DataDir, "routing-table"))
		return strings.Contains(string(table), domain)
	})
	return certificateFile
}

func restartRouter(t *testing.T, cluster *harness.Cluster, router clusterfile.Node) {
	cluster.SignalNode(router.Name, syscall.SIGKILL)
	harness.WaitUntil(t, "the router has restarted", func() bool {
		return cluster.GetNode(router.Name).PID != router.PID && isListening(router.TLSAddress)
	})
}

func isCertificateSelfSigned(t *testing.T, router clusterfile.Node, domain string) bool {
	var connection *tls.Conn
	harness.WaitUntil(t, "a handshake for "+domain+" succeeds", func() bool {
		var err error
		connection, err = tls.Dial("tcp", router.TLSAddress, &tls.Config{ServerName: domain, InsecureSkipVerify: true})
		return err == nil
	})
	defer connection.Close()
	return len(connection.ConnectionState().PeerCertificates[0].DNSNames) == 0
}

func TestStaleRouterPresentsNoCertificateOfAPreviousOwner(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	cluster.DeployTestApp(t, "next")
	cluster.DeployTestApp(t, "deleted")
	cluster.DeployTestApp(t, "replaced")
	router := cluster.GetNode("router-0")
	certificateFiles := map[string]string{}
	for domain, service := range map[string]string{
		"kept.test": "app", "moved.test": "app", "sibling.test": "app", "released.test": "app",
		"deleted.test": "deleted", "retired.test": "deleted", "replaced.test": "replaced",
	} {
		certificateFiles[domain] = addStoredDomain(t, cluster, router, service, domain)
	}
	cluster.SignalNode(router.Name, syscall.SIGSTOP)
	cluster.RunCommand(t, "domain", "remove", "moved.test")
	cluster.RunCommand(t, "domain", "add", "next", "moved.test")
	for _, domain := range []string{"sibling.test", "retired.test", "released.test"} {
		cluster.RunCommand(t, "domain", "add", "next", domain)
	}
	cluster.RunCommand(t, "domain", "remove", "released.test")
	cluster.RunCommand(t, "delete", "deleted")
	cluster.RunCommand(t, "delete", "replaced")
	cluster.DeployTestApp(t, "replaced")
	cluster.RunCommand(t, "domain", "add", "replaced", "replaced.test")
	cluster.SignalNode("controller-0", syscall.SIGSTOP)
	defer cluster.SignalNode("controller-0", syscall.SIGCONT)
	restartRouter(t, cluster, router)

	waitForStatus(t, "200", router.TLSAddress, "--cacert", certificateFiles["kept.test"], "https://kept.test/")
	for _, domain := range []string{"moved.test", "deleted.test", "replaced.test", "released.test"} {
		// On a loaded machine, a check can time out.
		harness.WaitUntil(t, "the router presents its self-signed certificate for "+domain, func() bool { return isCertificateSelfSigned(t, router, domain) })
	}
	for _, domain := range []string{"sibling.test", "retired.test"} {
		require.False(t, isCertificateSelfSigned(t, router, domain), "%s moved within its project", domain)
	}
}

func TestStaleRouterWithoutHostsPresentsNoRemovedCertificate(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t)
	router := cluster.GetNode("router-0")
	addStoredDomain(t, cluster, router, "app", "removed.test")
	cluster.SignalNode(router.Name, syscall.SIGSTOP)
	cluster.RunCommand(t, "domain", "remove", "removed.test")
	for _, node := range append(cluster.ListNodes(pki.RoleController), cluster.ListNodes(pki.RoleHost)...) {
		cluster.SignalNode(node.Name, syscall.SIGSTOP)
		t.Cleanup(func() { cluster.SignalNode(node.Name, syscall.SIGCONT) })
	}
	restartRouter(t, cluster, router)
	harness.WaitUntil(t, "the router serves another name", func() bool { return isCertificateSelfSigned(t, router, "unknown.test") })
	_, err := tls.Dial("tcp", router.TLSAddress, &tls.Config{ServerName: "removed.test", InsecureSkipVerify: true})
	require.Error(t, err, "the router presented a certificate that nothing has confirmed")
}

func TestACMECertificateIsSharedAndSurvivesARestartWithoutControllers(t *testing.T) {
	t.Parallel()
	checkACMECertificate(t, "")
}

func TestACMEWithAnExternalAccountBinding(t *testing.T) {
	t.Parallel()
	key := base64.RawURLEncoding.EncodeToString(bytes.Repeat([]byte{0xfb}, 32))
	checkACMECertificate(t, fmt.Sprintf(`, "externalAccountBindingRequired": true, "externalAccountMACKeys": {"customer": %q}`, key),
		"--acme-eab-key-id=customer", "--acme-eab-key-file="+writeFile(t, key+"\n"))
}

// checkACMECertificate adds pebbleSettings, which are JSON members, to the authority's configuration.
func checkACMECertificate(t *testing.T, pebbleSettings string, routerFlags ...string) {
	directoryAddress, managementAddress, dnsAddress, dnsManagementAddress := findFreeAddress(t), findFreeAddress(t), findFreeAddress(t), findFreeAddress(t)
	trustFile, keyFile := createCertificate(t, "IP:127.0.0.1")
	cluster := startCluster(t, append(routerFlags,
		"--acme-email=admin@shop.test", "--acme-directory=https://"+directoryAddress+"/dir", "--acme-trust-file="+trustFile)...)
	ordering, validating := cluster.GetNode("router-0"), cluster.GetNode("router-1")
	_, validationPort, _ := net.SplitHostPort(validating.TLSAddress)

	startServer(t, exec.Command("pebble-challtestsrv", "-dns01", dnsAddress, "-management", dnsManagementAddress,
		"-defaultIPv4=127.0.0.1", "-defaultIPv6=", "-http01=", "-https01=", "-tlsalpn01="), dnsManagementAddress)
	startServer(t, exec.Command("env", "PEBBLE_VA_NOSLEEP=1", "PEBBLE_WFE_NONCEREJECT=0", "pebble", "-dnsserver", dnsAddress, "-config", writeFile(t, fmt.Sprintf(
		`{"pebble": {"listenAddress": %q, "managementListenAddress": %q, "certificate": %q, "privateKey": %q, "tlsPort": %s%s}}`,
		directoryAddress, managementAddress, trustFile, keyFile, validationPort, pebbleSettings))), managementAddress)
	rootFile := writeFile(t, runCurl(t, managementAddress, "--cacert", trustFile, "https://127.0.0.1/roots/0"))

	cluster.RunCommand(t, "domain", "add", "app", "shop.test")
	waitForStatus(t, "200", ordering.Address, "http://shop.test/")
	waitForStatus(t, "200", validating.Address, "http://shop.test/")
	fetchCertificates := func(address string) string {
		return runCurl(t, address, "--fail", "--cacert", rootFile, "-w", "%{certs}", "https://shop.test/")
	}
	issued := fetchCertificates(ordering.TLSAddress)
	require.Contains(t, issued, "Pebble")
	harness.WaitUntil(t, "the other router has copied the certificate without a handshake", func() bool {
		paths, _ := filepath.Glob(filepath.Join(validating.DataDir, "acme/certificates/*/shop.test/shop.test.*"))
		return len(paths) == 3
	})
	require.Error(t, newCurl(t, ordering.TLSAddress, "--cacert", rootFile, "https://unregistered.test/").Run())

	cluster.SignalNode("controller-0", syscall.SIGSTOP)
	defer cluster.SignalNode("controller-0", syscall.SIGCONT)
	require.Equal(t, issued, fetchCertificates(validating.TLSAddress))
	restartRouter(t, cluster, ordering)
	require.Equal(t, issued, fetchCertificates(ordering.TLSAddress))
}
