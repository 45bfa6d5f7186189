//go:build linux

package apps

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/driver/sandbox/sandboxtest"
	"cirrus.example/cirrus/test/harness"
)

func TestAppsThatUsePostgresDuringBoot(t *testing.T) {
	t.Parallel()
	if !sandboxtest.IsChild(t) {
		buildApp(t, "examples/postgres", installCommand) // fills npm's cache for the private network
		buildApp(t, "test/apps/testdata/knex", installCommand)
	}
	if !sandboxtest.EnterPrivateNetwork(t) {
		return
	}
	sandboxtest.AddRemoteMachine(t, func() { harness.StartPostgres(t) })
	cluster := harness.StartCluster(t, smallestCluster)
	const secretFlag = "--secret=DATABASE_URL=postgres://app@" + sandboxtest.RemoteAddress + "/postgres"
	cluster.RunCommand(t, "deploy", service, buildApp(t, "examples/postgres", installCommand+" --offline"),
		"--idle-timeout=10ms", "--suspend=never", secretFlag)
	require.Equal(t, "boot", cluster.GetStatus(t, service).Revision.StartMode)

	earlierBackends := waitForLogEntries(t, cluster, "booted")[0].GetText()
	for range 10 {
		response := cluster.Get(t, service, "/")
		require.Equal(t, http.StatusOK, response.Status, "%s", cluster.ReadAppLog(t, service))
		require.Equal(t, "true", response.Header.Get("Cirrus-Wake"))
		require.NotContains(t, earlierBackends, response.Body)
		earlierBackends += response.Body
		cluster.WaitUntilAsleep(t, service)
	}
	require.NotContains(t, strings.Join(cluster.ReadAppLog(t, service), "\n"), "discarded a connection")

	cluster.Deploy(t, "migrating", buildApp(t, "test/apps/testdata/knex", installCommand+" --offline"), []string{"--idle-timeout=10ms", secretFlag}, []string{"node", "server.js"})
	for index := range 3 {
		require.Equal(t, strconv.Itoa(index+1), cluster.Get(t, "migrating", "/").Body, "%s", cluster.ReadAppLog(t, "migrating"))
		cluster.WaitUntilAsleep(t, "migrating")
	}
}
