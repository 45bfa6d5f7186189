package observability

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

func waitForEvent(t *testing.T, cluster *harness.Cluster, pattern string) {
	t.Helper()
	harness.WaitUntil(t, "an event matches "+pattern, func() bool {
		table, _ := cluster.TryCommand("events") // The call can fail during an election.
		return regexp.MustCompile(pattern).MatchString(table)
	})
}

func TestEventsNameEachChangeAndItsToken(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	token, err := cluster.API.CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{Description: "ci\x1b[2J"})
	require.NoError(t, err)
	cluster.DeployTestApp(t, "web", "--secret=PASSWORD=hunter2")
	for _, arguments := range []string{"update web --no-traffic", "traffic web r1=90 r2=10", "rollback web"} {
		_, err := runWithToken(cluster, token.Secret, strings.Fields(arguments)...)
		require.NoError(t, err)
	}
	_, err = runWithToken(cluster, token.Secret, "deploy", "web", harness.BuildTestApp(t), "--", "/bin/sh", "-c", "echo private output; exit 1")
	require.ErrorContains(t, err, "private output")
	_, err = runWithToken(cluster, token.Secret, "traffic", "web", "r9=100")
	require.Error(t, err)
	_, err = runWithToken(cluster, token.Secret, "events")
	require.ErrorContains(t, err, "permission_denied")
	for range 2 {
		_, err := cluster.API.DeleteService(t.Context(), &cirrusv1.DeleteServiceRequest{Service: "web", IdempotencyKey: "once"})
		require.NoError(t, err)
	}
	_, err = cluster.API.RevokeToken(t.Context(), &cirrusv1.RevokeTokenRequest{Id: token.Token.Id})
	require.NoError(t, err)

	var events []string
	for _, match := range findMatches(`\n\S+ \S+ +(.*)`, cluster.RunCommand(t, "events", "--contains", "default/WEB")) {
		events = append(events, strings.Join(strings.Fields(match[1]), " "))
	}
	caller := " default/web " + token.Token.Id + ` (ci\x1b[2J) `
	require.Equal(t, []string{
		"deploy default/web initial created r1; traffic r1=100%",
		"deploy" + caller + "created r2; traffic r1=100%",
		"traffic" + caller + "traffic r1=90% r2=10%",
		"rollback" + caller + "traffic r1=100%",
		"failed_deploy" + caller + "the revision did not start (failed_precondition); traffic is unchanged",
		"delete default/web initial deleted the service",
	}, events)
	for flags, expectedCount := range map[string]int{
		"--kind=deploy": 2, "--kind=join": 2, "--kind=deploy --tail=1 --since=1h": 1, "--contains=" + token.Token.Id: 4,
		"--kind=deploy --since=" + time.Now().Format(time.RFC3339Nano): 0,
	} {
		require.Equal(t, 1+expectedCount, strings.Count(cluster.RunCommand(t, append(strings.Fields(flags), "events")...), "\n"), flags)
	}
	_, err = cluster.TryCommand("events", "--kind=crash")
	require.ErrorContains(t, err, `kind "crash" is not one of`)
}

func TestEventsAndMetricsFollowTheNodes(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Routers: 1})
	waitForSeries := func(series string) {
		harness.WaitUntil(t, "controller-0 exports "+series, func() bool {
			response, err := harness.Fetch(http.DefaultClient, "http://"+cluster.GetNode("controller-0").AdminAddress+"/metrics")
			return err == nil && strings.Contains(response.Body, "\n"+series+"\n")
		})
	}
	waitForSeries(`cirrus_controller_nodes{role="host",state="active"} 3`)
	waitForSeries(`cirrus_controller_unavailable_shards 0`)
	waitForEvent(t, cluster, `election +controller-`)

	cluster.SignalNode("host-0", syscall.SIGKILL)
	waitForEvent(t, cluster, `start +host-0 +- +restarted with version .*, without a clean shutdown`)
	cluster.SignalNode("router-0", syscall.SIGTERM)
	waitForEvent(t, cluster, `(?s)stop +router-0 .* start +router-0 +- +restarted with version [^,\n]*\n`)
	cluster.RunCommand(t, "node", "drain", "host-2")
	waitForEvent(t, cluster, `drain +host-2 +initial +drain requested`)
	waitForSeries(`cirrus_controller_nodes{role="host",state="draining"} 1`)

	cluster.SignalNode("host-1", syscall.SIGSTOP)
	waitForEvent(t, cluster, `failure +host-1 +- +is silent`)
	waitForSeries(`cirrus_controller_nodes{role="host",state="active"} 1`)
	cluster.SignalNode("host-1", syscall.SIGCONT)
	waitForEvent(t, cluster, `recovery +host-1 `)

	cluster.SignalNode("controller-2", syscall.SIGSTOP)
	defer cluster.SignalNode("controller-2", syscall.SIGCONT)
	waitForEvent(t, cluster, `failure +controller-2 +- +does not answer`)
	cluster.SignalNode("controller-2", syscall.SIGKILL)
	waitForEvent(t, cluster, `(?s)failure +controller-2 .* start +controller-2 `)
	t.Log("\n" + cluster.RunCommand(t, "events"))
}

func TestMetricsWarnOfAHostThatLostItsDisk(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web")
	cluster.Get(t, "web", "/")
	host := cluster.GetNode("host-0")
	cluster.SignalNode(host.Name, syscall.SIGSTOP)
	for _, name := range []string{"disk-id", "metrics"} {
		require.NoError(t, os.Rename(filepath.Join(host.DataDir, name), filepath.Join(host.DataDir, "lost-"+name)))
	}
	cluster.SignalNode(host.Name, syscall.SIGKILL)
	waitForEvent(t, cluster, `start +host-0 .* another data directory`)
	harness.WaitUntil(t, "the host answers", func() bool { return len(readMetrics(t, cluster, "web").UnreachableHosts) == 0 })
	_, warnings := runWithWarnings(t, cluster, "metrics", "web")
	require.Contains(t, warnings, "lost some counts: host-0")
	cluster.DeployTestApp(t, "later")
	require.Empty(t, readMetrics(t, cluster, "later").IncompleteHosts)
}

func runPromtool(t *testing.T, input string, arguments ...string) {
	t.Helper()
	command := exec.Command("promtool", arguments...)
	command.Dir, command.Stdin = harness.GetRepositoryPath("packaging/prometheus"), strings.NewReader(input)
	output, err := command.CombinedOutput()
	require.NoError(t, err, "promtool %q: %s", arguments, output)
}

func TestAlertRulesFireAndUseExportedSeries(t *testing.T) {
	t.Parallel()
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	runPromtool(t, "", "check", "rules", "--lint=all", "--lint-fatal", "alerts.yml")
	runPromtool(t, "", "test", "rules", "alerts_test.yml")
	cluster.DeployTestApp(t, "web")
	cluster.Get(t, "web", "/")
	var exported string
	for _, role := range []pki.Role{pki.RoleController, pki.RoleRouter, pki.RoleHost} {
		node := cluster.ListNodes(role)[0]
		response, err := harness.Fetch(http.DefaultClient, "http://"+node.AdminAddress+"/metrics")
		require.NoError(t, err)
		exported += response.Body
		// The sum over the node's certificate and the authority's.
		years := (harness.ReadMetric(t, node, "cirrus_node_certificate_expiry_timestamp_seconds") - 2*float64(time.Now().Unix())) / (365 * 86400)
		require.InDelta(t, 1+20, years, 0.1)
		require.Less(t, harness.ReadMetric(t, node, "cirrus_node_disk_free_bytes"), harness.ReadMetric(t, node, "cirrus_node_disk_size_bytes"))
	}
	require.Positive(t, harness.ReadMetric(t, cluster.GetNode("controller-0"), "cirrus_controller_store_bytes"))
	rules, err := os.ReadFile(harness.GetRepositoryPath("packaging/prometheus/alerts.yml"))
	require.NoError(t, err)
	for _, match := range findMatches(`\b(cirrus|etcd)_\w+`, string(rules)) {
		require.Contains(t, exported, "\n# TYPE "+match[0]+" ")
	}

	waitUntilStored(t, cluster, "web", 1)
	_, scrape := scrapeProject(t, cluster, cluster.ReadClusterFile().Token, "")
	runPromtool(t, scrape, "check", "metrics")
}

func TestCertificateExpiryIncludesACustomDomain(t *testing.T) {
	t.Parallel()
	const name = "shop.example.com"
	cluster := harness.StartCluster(t, harness.Options{Controllers: 1, Routers: 1, Hosts: 1})
	cluster.DeployTestApp(t, "web")
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	template := &x509.Certificate{DNSNames: []string{name}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	_, err = cluster.API.SetDomain(t.Context(), &cirrusv1.SetDomainRequest{
		Service: "web", Name: name,
		CertificatePem: string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})),
		PrivateKeyPem:  string(pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})),
	})
	require.NoError(t, err)
	readExported := func() string {
		response, err := harness.Fetch(http.DefaultClient, "http://"+cluster.GetNode("controller-0").AdminAddress+"/metrics")
		require.NoError(t, err)
		require.Equal(t, http.StatusOK, response.Status, response.Body)
		return response.Body
	}
	require.Contains(t, readExported(), fmt.Sprintf("\ncirrus_node_certificate_expiry_timestamp_seconds{certificate=%q} %g\n", "domain:"+name, float64(template.NotAfter.Unix())))
	_, err = cluster.API.DeleteDomain(t.Context(), &cirrusv1.DeleteDomainRequest{Name: name})
	require.NoError(t, err)
	require.NotContains(t, readExported(), name)
}
