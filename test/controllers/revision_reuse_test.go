package controllers_test

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness/knownbug"
)

func TestRestoreReusesNoRevisionNumber(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	host := site.joinNode(pki.RoleHost, "host-0")
	site.deployTestApp("web")
	restoreCommand := site.createBackup()
	site.deployTestApp("web", "--env", "VERSION=lost")
	killMachines(site.controllers[0], host)

	site.createFirstController("restored-0", restoreCommand...)
	site.joinNode(pki.RoleHost, "host-1")
	site.deployTestApp("web", "--env", "VERSION=restored")
	response := site.joinNode(pki.RoleRouter, "router-0").waitForAppInfo("web")
	require.Contains(t, response.Body, "VERSION=restored")
	var err error
	if response.Header.Get("Cirrus-Revision") == "r2" {
		err = errors.New("the first deploy after the restore is r2, as was the deploy after the backup")
	}
	knownbug.Expect(t, "a restore reuses the numbers of revisions that followed the backup", err)
}
