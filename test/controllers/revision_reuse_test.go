package controllers_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
)

// deployVersion deploys the test app with the variable VERSION, and returns the new revision.
func (s *installation) deployVersion(service, version string) string {
	s.deployTestApp(service, "--env", "VERSION="+version)
	status, err := s.newClient().GetService(s.t.Context(), &cirrusv1.GetServiceRequest{Service: service})
	require.NoError(s.t, err)
	return status.GetService().GetTraffic()[0].GetRevision()
}

func TestRestoreReusesNoRevisionNumber(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host := site.joinNode(pki.RoleHost, "host-0")
	site.deployTestApp("web")
	restoreCommand := site.createBackup()
	lostRevisions := map[string]string{"web": site.deployVersion("web", "lost"), "later": site.deployVersion("later", "lost")}
	require.Equal(t, map[string]string{"web": "r2", "later": "r1"}, lostRevisions)
	killMachines(site.controllers[0], host)

	site.createFirstController("restored-0", restoreCommand...)
	site.joinNode(pki.RoleHost, "host-1")
	router := site.joinNode(pki.RoleRouter, "router-0")
	for service, lostRevision := range lostRevisions {
		revision := site.deployVersion(service, "restored")
		require.NotEqual(t, lostRevision, revision)
		router.requireRevision(service, revision)
		require.Contains(t, router.waitForAppInfo(revision+"--"+service).Body, "VERSION=restored")
	}
	site.runCommand("rollback", "web")
	router.requireRevision("web", "r1")
}
