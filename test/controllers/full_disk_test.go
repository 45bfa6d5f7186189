package controllers_test

import (
	"context"
	"crypto/tls"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
	"cirrus.example/cirrus/test/harness/smalldisk"
)

// moveToSmallDisk gives a node that is not running a file system of 16 MiB, or 256 MiB for a controller.
// It returns a function that takes all free blocks.
func (m *machine) moveToSmallDisk() (fillDisk func()) {
	t := m.site.t
	diskSize := 16 << 20
	if m.role == pki.RoleController {
		diskSize = 256 << 20 // etcd preallocates two log segments of 64 MB
	}
	require.NoError(t, os.Rename(m.dataDir, m.dataDir+".joined"))
	require.NoError(t, os.Mkdir(m.dataDir, 0o700))
	fillDisk = smalldisk.Mount(t, m.dataDir, diskSize)
	require.NoError(t, os.CopyFS(m.dataDir, os.DirFS(m.dataDir+".joined")))
	return fillDisk
}

func TestRouterWithAFullDiskMovesToARestoredCluster(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	router := site.createJoinedMachine(pki.RoleRouter, "router-0")
	fillDisk := router.moveToSmallDisk()
	isActive := func() bool { return site.getNode(router.name).GetState() == "active" }
	router.startProcess()
	harness.WaitUntil(t, "the router registers", isActive)
	restoreCommand := site.createBackup()
	killMachines(site.controllers[0])
	fillDisk()

	site.createFirstController("restored-0", restoreCommand...)
	harness.WaitUntil(t, "the router exits", func() bool {
		fillDisk()
		return router.readReadiness() == ""
	})
	require.Error(t, router.wait())
	require.Equal(t, site.listAddresses("", "7401"), controllerlist.Load(router.dataDir, nil))
	fillDisk()
	router.startProcess()
	harness.WaitUntil(t, "the router has moved", isActive)
}

func TestHostIsUpgradedOnAFullDisk(t *testing.T) {
	t.Parallel()
	earlierExecutable := harness.BuildRelease(t, harness.SecondRelease)
	site := installCluster(t, "8")
	host := site.createJoinedMachine(pki.RoleHost, "host-0")
	fillDisk := host.moveToSmallDisk()
	site.executable = earlierExecutable
	host.startProcess()
	host.waitUntilReady()
	host.stopProcess(syscall.SIGTERM)
	classes, err := filepath.Glob(filepath.Join(host.dataDir, "snapshots", "*-s[0-9]"))
	require.NoError(t, err)
	require.Len(t, classes, 1)
	require.NoError(t, os.WriteFile(filepath.Join(classes[0], "snapshot"), make([]byte, 8<<20), 0o600))
	fillDisk()

	site.executable = ""
	host.startProcess()
	host.waitUntilReady()
}

func TestRouterWithAFullDiskRenewsItsCertificate(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	router := site.createJoinedMachine(pki.RoleRouter, "router-0")
	fillDisk := router.moveToSmallDisk()
	authority, err := pki.LoadAuthority(site.controllers[0].dataDir)
	require.NoError(t, err)
	identity, err := pki.Load(router.dataDir)
	require.NoError(t, err)
	key, err := pki.GenerateKey()
	require.NoError(t, err)
	certificatePEM, err := authority.Sign(identity.Peer, key.Public(), 4*time.Minute)
	require.NoError(t, err)
	require.NoError(t, identity.Replace(certificatePEM, key))
	// The first start allocates the router's files. Without a controller it cannot renew.
	killMachines(site.controllers[0])
	router.startProcess()
	harness.WaitUntil(t, "the router answers", func() bool { return router.readReadiness() != "" })
	fillDisk()

	site.controllers[0].startProcess()
	harness.WaitUntil(t, "the stored certificate is renewed", func() bool {
		keyPair, err := tls.LoadX509KeyPair(pki.KeyPairPath(router.dataDir), pki.KeyPairPath(router.dataDir))
		return err == nil && time.Until(keyPair.Leaf.NotAfter) > pki.CertificateLifetime/2
	})
	killMachines(router)
	fillDisk()
	_, err = pki.Load(router.dataDir)
	require.NoError(t, err)
}

// installOnSmallDisk returns the only controller of a new cluster, and the result of its moveToSmallDisk.
func installOnSmallDisk(t *testing.T) (controller *machine, fillDisk func()) {
	controller = installCluster(t, "8").controllers[0]
	controller.stopProcess(syscall.SIGTERM)
	fillDisk = controller.moveToSmallDisk()
	controller.startProcess()
	controller.waitUntilReady()
	return controller, fillDisk
}

func TestControllerWithAFullDiskBecomesUnhealthy(t *testing.T) {
	t.Parallel()
	controller, fillDisk := installOnSmallDisk(t)
	harness.WaitUntil(t, "/readyz and ListNodes report the full disk", func() bool {
		fillDisk() // The removal of a temporary file can free a block.
		return strings.Contains(controller.readReadiness(), syscall.ENOSPC.Error()) && controller.site.getNode(controller.name).GetState() == "unhealthy"
	})

	require.NoError(t, os.Truncate(filepath.Join(controller.dataDir, "filler"), 0))
	controller.waitUntilReady()
	controller.site.runCommand("token", "create", "--scope", "join-host")
}

func TestControllerWithAFullDiskSurvivesChanges(t *testing.T) {
	t.Parallel()
	const batchCount, batchSize = 60, 200
	controller, fillDisk := installOnSmallDisk(t)
	// The database has almost 16 MiB of unused blocks at its end. Without them, few changes need a new block.
	databasePaths, err := filepath.Glob(filepath.Join(controller.dataDir, "*", "member", "snap", "db"))
	require.NoError(t, err)
	require.Len(t, databasePaths, 1)
	database, err := os.OpenFile(databasePaths[0], os.O_WRONLY, 0)
	require.NoError(t, err)
	defer database.Close()
	content := readFile(t, databasePaths[0])
	holeOffset := len(strings.TrimRight(content, "\x00")) + 64<<10 // with a margin for concurrent commits
	require.NoError(t, unix.Fallocate(int(database.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(holeOffset), int64(len(content))))
	fillDisk()

	apiClient := controller.site.newClient()
	var violation error
	for batchIndex := 0; batchIndex < batchCount && violation == nil; batchIndex++ {
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second) // The changes are committed, but never acknowledged.
		var calls sync.WaitGroup
		for range batchSize {
			calls.Go(func() { _, _ = apiClient.CreateToken(ctx, &cirrusv1.CreateTokenRequest{Scope: "join-host"}) })
		}
		calls.Wait()
		cancel()
		if controller.readReadiness() == "" {
			violation = errors.New("the controller no longer answers /readyz")
		}
	}
	knownbug.Expect(t, "a controller exits when its database cannot grow", violation)
}
