package controllers_test

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/client"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// refusalPeriod exceeds several election timeouts and the wait for an absent peer.
const refusalPeriod = 9 * time.Second

// copyDisk pauses a running node while it copies its data directory to destination.
func (m *machine) copyDisk(destination string) {
	t := m.site.t
	require.NoError(t, m.process.Signal(syscall.SIGSTOP))
	_, err := syscall.Wait4(m.process.Pid, nil, syscall.WUNTRACED, nil)
	require.NoError(t, err)
	_, err = harness.CaptureOutput(exec.Command("cp", "-a", m.dataDir, destination))
	require.NoError(t, err)
	require.NoError(t, m.process.Signal(syscall.SIGCONT))
}

// saveDisk returns a function that reverts the stopped node to its current disk.
func (m *machine) saveDisk() (revertDisk func()) {
	m.copyDisk(m.dataDir + ".image")
	return func() {
		require.NoError(m.site.t, os.RemoveAll(m.dataDir))
		require.NoError(m.site.t, os.Rename(m.dataDir+".image", m.dataDir))
	}
}

// readReadiness returns the body of /readyz, or "" if the node does not answer.
func (m *machine) readReadiness() string {
	response, _ := harness.Fetch(http.DefaultClient, "http://"+m.ip+":7409/readyz")
	return strings.TrimSpace(response.Body)
}

func (m *machine) waitForProblem(text string) {
	harness.WaitUntil(m.site.t, m.name+" reports: "+text, func() bool { return strings.Contains(m.readReadiness(), text) })
}

func killMachines(machines ...*machine) {
	for _, m := range machines {
		m.stopProcess(syscall.SIGKILL)
	}
}

func startMachines(machines ...*machine) {
	for _, m := range machines {
		m.startProcess()
	}
}

func requireNeverReady(t *testing.T, machines ...*machine) {
	for deadline := time.Now().Add(refusalPeriod); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, m := range machines {
			require.NotEqual(t, "ok", m.readReadiness(), m.name)
		}
	}
}

func (s *installation) tryToken(ctx context.Context, token string) error {
	api, err := client.New(client.Config{URLs: s.listAPIURLs(), Token: token, AuthorityPEM: s.apiCertificates})
	require.NoError(s.t, err)
	defer api.Close()
	return api.Retry(ctx, func() error {
		_, err := api.GetIdentity(ctx, &cirrusv1.GetIdentityRequest{})
		return err
	})
}

func (m *machine) requireRevision(service, expected string) {
	m.waitUntilReady()
	require.Equal(m.site.t, expected, m.waitForAppInfo(service).Header.Get("Cirrus-Revision"))
}

// Controllers A and B acknowledge changes that C misses. B then returns with an older disk.
func TestQuorumOfOldDisksWaits(t *testing.T) {
	t.Parallel()
	for name, scenario := range map[string]struct{ restartsNodes, revertsRouter, usesRecover bool }{
		"for the current controller":                  {},
		"after every node has restarted":              {restartsNodes: true},
		"if a recorder was rolled back too":           {restartsNodes: true, revertsRouter: true},
		"for cirrus recover, which rewinds the feeds": {usesRecover: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := installCluster(t, "8")
			a, b, c := site.controllers[0], site.joinNode(pki.RoleController, "controller-1"), site.joinNode(pki.RoleController, "controller-2")
			router := site.joinNode(pki.RoleRouter, "router-0")
			nodes := []*machine{router, site.joinNode(pki.RoleRouter, "router-1"), site.joinNode(pki.RoleHost, "host-0")}
			site.deployTestApp("web")
			token, err := site.newClient().CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{Scope: "read", Project: "default"})
			require.NoError(t, err)
			c.stopProcess(syscall.SIGTERM)
			revertController, revertRouter := b.saveDisk(), router.saveDisk()
			site.deployTestApp("web", "--env", "VERSION=2")
			site.runCommand("token", "revoke", token.Token.Id)
			killMachines(a, b)
			revertController()
			if scenario.restartsNodes {
				killMachines(nodes...)
			}
			if scenario.revertsRouter {
				revertRouter()
			}

			startMachines(b, c)
			if scenario.restartsNodes {
				startMachines(router)
			}
			requireNeverReady(t, b, c)
			if scenario.restartsNodes {
				startMachines(nodes[1:]...)
			}
			b.waitForProblem("the disk was rolled back")

			if scenario.usesRecover {
				killMachines(b, c)
				site.runCommand("recover", "--data-dir", b.dataDir)
				b.startProcess()
				restartAfterExit(t, nodes...)
				router.requireRevision("web", "r1")
				// The evidence against the recovered disk is void.
				killMachines(b)
				b.startProcess()
				b.waitUntilReady()
				return
			}
			a.startProcess()
			b.waitUntilReady()
			require.Equal(t, connect.CodeUnauthenticated, connect.CodeOf(site.tryToken(t.Context(), token.Secret)))
			router.requireRevision("web", "r2")
			site.deployTestApp("web", "--env", "VERSION=3")
			router.requireRevision("web", "r3")
		})
	}
}

// restartAfterExit does what a supervisor does for nodes that have found a replaced store.
func restartAfterExit(t *testing.T, nodes ...*machine) {
	for _, node := range nodes {
		harness.WaitUntil(t, node.name+" exits", func() bool { return node.readReadiness() == "" })
		require.Error(t, node.wait())
		node.startProcess()
		node.waitUntilReady()
	}
}

func TestPowerLossWithOneDeadMachineRecovers(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	router := site.joinNode(pki.RoleRouter, "router-0")
	lost := []*machine{site.controllers[0], site.joinNode(pki.RoleRouter, "router-1")}
	survivors := []*machine{
		site.joinNode(pki.RoleController, "controller-1"), site.joinNode(pki.RoleController, "controller-2"),
		router, site.joinNode(pki.RoleRouter, "router-2"), site.joinNode(pki.RoleHost, "host-0"),
	}
	site.deployTestApp("web")
	// A controller that merely missed a change must still vote.
	killMachines(survivors[0])
	site.deployTestApp("web", "--env", "VERSION=2")
	killMachines(append(lost, survivors...)...)
	startMachines(survivors...)
	router.requireRevision("web", "r2")
}

func TestOnlyControllerWithOldDiskStopsWhenNodesReturn(t *testing.T) {
	t.Parallel()
	for name, hasRecordedProgress := range map[string]bool{"recorded progress": true, "stored feed": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			site := installCluster(t, "8")
			controller, router, host := site.controllers[0], site.joinNode(pki.RoleRouter, "router-0"), site.joinNode(pki.RoleHost, "host-0")
			site.deployTestApp("web")
			revertDisk := controller.saveDisk()
			for index := range 20 { // More writes than the reverted store makes by itself.
				_, err := site.newClient().SetDomain(t.Context(), &cirrusv1.SetDomainRequest{Service: "web", Name: fmt.Sprintf("d%d.example.com", index)})
				require.NoError(t, err)
			}
			harness.WaitUntil(t, "the router stores the last domain", func() bool {
				return strings.Contains(readFile(t, filepath.Join(router.dataDir, "routing-table")), "d19.example.com")
			})
			killMachines(controller, router, host)
			revertDisk()
			controller.startProcess()
			controller.waitUntilReady()
			if hasRecordedProgress {
				host.startProcess()
			} else {
				require.NoError(t, os.Remove(filepath.Join(router.dataDir, "log-progress-v1")))
				router.startProcess()
			}
			controller.waitForProblem("the store was rolled back")

			killMachines(controller, router, host)
			site.runCommand("recover", "--data-dir", controller.dataDir)
			startMachines(controller, host)
			host.waitUntilReady()
			site.deployTestApp("web")
		})
	}
}

func TestControllersThatStartBeforeTheRecordersCheckTheirDisksLater(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	site.joinNode(pki.RoleController, "controller-1")
	site.joinNode(pki.RoleController, "controller-2")
	controllers, host := site.controllers, site.joinNode(pki.RoleHost, "host-0")
	site.deployTestApp("web")
	restartControllersFirst := func(changeDisk func(dataDir string)) {
		killMachines(host)
		killMachines(controllers...)
		for _, controller := range controllers {
			changeDisk(controller.dataDir)
		}
		startMachines(controllers...)
		for _, controller := range controllers {
			controller.waitUntilReady()
		}
		site.runCommand("project", "set", "team")
		host.startProcess()
	}
	restartControllersFirst(func(dataDir string) {
		_, err := harness.CaptureOutput(exec.Command("cp", "-a", dataDir, dataDir+".old"))
		require.NoError(t, err)
	})
	host.waitUntilReady()
	site.deployTestApp("web", "--env", "VERSION=2")

	swapDisks := func(dataDir string) {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, dataDir, unix.AT_FDCWD, dataDir+".old", unix.RENAME_EXCHANGE))
	}
	restartControllersFirst(swapDisks)
	controllers[0].waitForProblem("the store was rolled back")

	restartControllersFirst(swapDisks)
	host.waitUntilReady()
	site.joinNode(pki.RoleRouter, "router-0").requireRevision("web", "r2")
}

// Without a leader, only etcd learns that the member on the old disk was replaced.
func TestDiskOfReplacedMemberRejoinsAfterStartWithoutLeader(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	a, b, c := site.controllers[0], site.joinNode(pki.RoleController, "controller-1"), site.joinNode(pki.RoleController, "controller-2")
	store := filepath.Join(c.dataDir, "store")
	killMachines(c)
	require.NoError(t, os.Rename(store, store+".old"))
	c.startProcess()
	c.waitUntilReady()
	token, err := site.newClient().CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{Scope: "read", Project: "default"})
	require.NoError(t, err)

	killMachines(b, c)
	require.NoError(t, os.RemoveAll(store))
	require.NoError(t, os.Rename(store+".old", store))
	c.startProcess()
	c.waitForProblem("do not answer")
	b.startProcess()
	for _, controller := range []*machine{a, b, c} {
		controller.waitUntilReady()
	}
	killMachines(a)
	require.NoError(t, site.tryToken(t.Context(), token.Secret))
}

// The second release overwrites a recorder's evidence without comparing it with the stored starts.
func TestDowngradeAfterAnUnverifiedStartIsNoRollback(t *testing.T) {
	t.Parallel()
	earlierExecutable := harness.BuildRelease(t, harness.SecondRelease)
	site := installCluster(t, "8")
	controller, router := site.controllers[0], site.joinNode(pki.RoleRouter, "router-0")
	site.runCommand("project", "set", "first")
	restartController := func(executable string) {
		killMachines(controller)
		site.executable = executable
		controller.startProcess()
		controller.waitUntilReady()
	}
	killMachines(router)
	restartController("")
	site.runCommand("project", "set", "unverified")

	killMachines(controller)
	site.executable = earlierExecutable
	router.startProcess()
	restartController(earlierExecutable)
	router.waitUntilReady()
	site.runCommand("project", "set", "downgraded")

	restartController("")
	site.runCommand("project", "set", "upgraded")
	require.Equal(t, "ok", controller.readReadiness())
}
