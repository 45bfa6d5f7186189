package controllers_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/controllerlist"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
	"cirrus.example/cirrus/test/harness/knownbug"
)

// moveToSmallDisk gives a node that is not running a file system of 16 MiB, or 256 MiB for a controller.
// It returns a function that takes all free blocks.
func (m *machine) moveToSmallDisk() (fillDisk func()) {
	t := m.site.t
	if os.Geteuid() != 0 {
		t.Skip("mounting a small file system needs root")
	}
	diskSize := 16 << 20
	if m.role == pki.RoleController {
		diskSize = 256 << 20 // etcd preallocates two log segments of 64 MB
	}
	require.NoError(t, os.Rename(m.dataDir, m.dataDir+".joined"))
	require.NoError(t, os.Mkdir(m.dataDir, 0o700))
	require.NoError(t, syscall.Mount("tmpfs", m.dataDir, "tmpfs", 0, fmt.Sprintf("size=%d,mode=0700", diskSize)))
	t.Cleanup(func() { require.NoError(t, syscall.Unmount(m.dataDir, syscall.MNT_DETACH)) })
	require.NoError(t, os.CopyFS(m.dataDir, os.DirFS(m.dataDir+".joined")))
	filler, err := os.Create(filepath.Join(m.dataDir, "filler"))
	require.NoError(t, err)
	t.Cleanup(func() { filler.Close() })
	zeros := make([]byte, diskSize)
	return func() {
		_, err := filler.Write(zeros)
		require.ErrorIs(t, err, syscall.ENOSPC)
	}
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

func TestControllerWithAFullDiskBecomesUnhealthy(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "8")
	controller := site.controllers[0]
	controller.stopProcess(syscall.SIGTERM)
	fillDisk := controller.moveToSmallDisk()
	controller.startProcess()
	controller.waitUntilReady()
	fillDisk()

	ctx, cancel := context.WithTimeout(t.Context(), 8*time.Second) // four intervals of the disk probe
	defer cancel()
	_, err := site.newClient().CreateToken(ctx, &cirrusv1.CreateTokenRequest{Scope: "join-host"})
	<-ctx.Done()
	var violation error
	if readiness := controller.readReadiness(); !strings.Contains(readiness, syscall.ENOSPC.Error()) {
		violation = errors.Join(fmt.Errorf("/readyz returned %q, expected the disk's error", readiness), err)
	}
	knownbug.Expect(t, "a controller with a full disk stays ready or exits", violation)
}
