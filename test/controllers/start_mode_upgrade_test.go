package controllers_test

import (
	"encoding/json"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// The third release clones a Python server by default.
func TestUpgradedNodeClonesNoRevisionInTheDefaultMode(t *testing.T) {
	t.Parallel()
	earlierExecutable := harness.BuildRelease(t, harness.ThirdRelease)
	for _, upgradedRole := range []pki.Role{pki.RoleHost, pki.RoleController} {
		t.Run(string(upgradedRole)+" first", func(t *testing.T) {
			t.Parallel()
			site := newInstallation(t)
			site.executable = earlierExecutable
			site.createFirstController("controller-0", "init", "--domain", "localhost", "--shards", "8")
			controller := site.controllers[0]
			host, router := site.joinNode(pki.RoleHost, "host-0"), site.joinNode(pki.RoleRouter, "router-0")
			site.runCommand("deploy", "web", harness.GetRepositoryPath("bench/runtimes/python"), "--idle-timeout=10ms", "--suspend=never", "--", "python3", "server.py")
			countBoots := func() int {
				bootIDs := map[string]bool{}
				for range 2 {
					harness.WaitUntil(t, "the service has no instance", func() bool {
						status, err := site.newClient().GetService(t.Context(), &cirrusv1.GetServiceRequest{Service: "web"})
						return err == nil && len(status.GetInstances()) == 0 && len(status.GetUnreachableHosts()) == 0
					})
					var info harness.AppInfo
					require.NoError(t, json.Unmarshal([]byte(router.waitForAppInfo("web").Body), &info))
					bootIDs[info.BootID] = true
				}
				return len(bootIDs)
			}
			require.Equal(t, 1, countBoots())

			site.executable = ""
			upgraded := map[pki.Role]*machine{pki.RoleHost: host, pki.RoleController: controller}[upgradedRole]
			upgraded.stopProcess(syscall.SIGINT)
			upgraded.startProcess()
			upgraded.waitUntilReady()
			if upgraded == controller { // The earlier host keeps its snapshot until the app boots again.
				site.runCommand("restart", "web")
			}
			require.Equal(t, 2, countBoots())
		})
	}
}
