package provision

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/api/host/v1/hostv1connect"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/dircache"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/peers"
	"cirrus.example/cirrus/internal/host/snapshots"
)

var testRequest = Request{ServiceKey: "web", Revision: 1, SnapshotKey: strings.Repeat("5a", 32), ArtifactDigest: strings.Repeat("a7", 32)}

// testCluster is a set of provisioners that replicate one service, and their controller.
type testCluster struct {
	t                  *testing.T
	issueIdentity      func(pki.Role, string) *pki.Identity
	dataKey            *seal.Key
	nodes              map[string]*clusterv1.NodeRecord
	areControllersDown atomic.Bool
	baseDirectories    sync.Map // by artifact key
}

func newTestCluster(t *testing.T) *testCluster {
	dataKey, err := seal.NewKey(make([]byte, seal.KeySize))
	require.NoError(t, err)
	return &testCluster{t: t, issueIdentity: pkitest.NewIssuer(t), dataKey: dataKey, nodes: map[string]*clusterv1.NodeRecord{}}
}

func (c *testCluster) checkAvailable() error {
	if c.areControllersDown.Load() {
		return errors.New("no controller answered")
	}
	return nil
}

func (c *testCluster) FetchArtifact(_ context.Context, project, digest, directory, baseDirectory string) ([]string, error) {
	c.baseDirectories.Store(project+"."+digest, baseDirectory)
	return []string{filepath.Join(directory, "app")}, errors.Join(c.checkAvailable(), os.WriteFile(filepath.Join(directory, "app"), nil, 0o644))
}

func (c *testCluster) GetBootSpec(context.Context, string, uint64) (*hostv1.BootSpec, error) {
	sealed := c.dataKey.Seal([]byte("hunter2"), seal.FormatSecretContext("default", "TOKEN"))
	return &hostv1.BootSpec{Project: "default", SealedSecrets: map[string][]byte{"TOKEN": sealed}}, c.checkAvailable()
}

func (c *testCluster) addHost(name string, fake *fakedriver.Driver) *Provisioner {
	t, identity := c.t, c.issueIdentity(pki.RoleHost, name)
	store, storeError := snapshots.Open(snapshots.Config{Directory: t.TempDir(), Verifier: fake, DataKey: c.dataKey})
	artifacts, artifactsError := dircache.Open(t.TempDir())
	logStore, logsError := logs.Open(t.TempDir())
	listener, listenError := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, errors.Join(storeError, artifactsError, logsError, listenError))
	t.Cleanup(logStore.Flush)
	c.nodes[name] = &clusterv1.NodeRecord{State: clusterv1.NodeState_NODE_STATE_ACTIVE, ClusterAddress: listener.Addr().String()}

	records := catalog.New(name)
	records.Apply(&clusterclient.Update{
		Cluster: &clusterv1.ClusterRecord{ShardCount: 1},
		Shards:  []*clusterv1.ShardRecord{{Replicas: []string{"a", "b", "c"}, Joining: []string{"c"}}},
		Services: []*clusterv1.ServiceRecord{{
			Key:       "web",
			Revisions: []*clusterv1.RevisionRecord{{Revision: 1, SnapshotKey: testRequest.SnapshotKey, ArtifactDigest: testRequest.ArtifactDigest}},
			Traffic:   []*clusterv1.TrafficTarget{{Revision: 1, Percent: 100}},
		}},
	})
	provisioner := New(t.Context(), Config{
		HostName: name, Driver: fake, DataKey: c.dataKey, Snapshots: store, Artifacts: artifacts, Logs: logStore, Catalog: records,
		Controllers: c, Peers: peers.NewNetwork(t.Context(), peers.Config{Identity: identity}), GarbageDelay: time.Hour,
		FindNode: func(name string) *clusterv1.NodeRecord { return c.nodes[name] },
	})
	_, handler := hostv1connect.NewPeerServiceHandler(&peers.Service{Snapshots: store, CompatibilityClass: fake.CompatibilityClass(), Rebuild: provisioner.RebuildForPeer})
	go func() { _ = node.ServeRPC(t.Context(), listener, identity, handler) }()
	return provisioner
}

func acquireAndRelease(t *testing.T, p *Provisioner) Files {
	files, err := p.Acquire(t.Context(), testRequest)
	if assert.NoError(t, err) {
		files.Release()
	}
	return files
}

func TestBaseOfAnArtifactIsAnEarlierOneOfTheSameService(t *testing.T) {
	cluster := newTestCluster(t)
	provisioner := cluster.addHost("a", &fakedriver.Driver{})
	previous := acquireAndRelease(t, provisioner).Artifact.Path
	for serviceKey, expected := range map[string]string{"web": previous, "web.other": ""} {
		require.NoError(t, provisioner.PrefetchArtifact(t.Context(), serviceKey, "a8"))
		baseDirectory, _ := cluster.baseDirectories.Load(formatArtifactKey(serviceKey, "a8"))
		require.Equal(t, expected, baseDirectory)
	}
}

func TestConcurrentRequestsShareOneBuild(t *testing.T) {
	fake := &fakedriver.Driver{}
	provisioner := newTestCluster(t).addHost("a", fake)
	var callers sync.WaitGroup
	for range 20 {
		callers.Go(func() { acquireAndRelease(t, provisioner) })
	}
	callers.Wait()
	require.EqualValues(t, 1, fake.BuildCount.Load())
}

func TestStoredFilesNeedNoController(t *testing.T) {
	cluster := newTestCluster(t)
	provisioner := cluster.addHost("a", &fakedriver.Driver{})
	require.True(t, acquireAndRelease(t, provisioner).HasBooted)
	cluster.areControllersDown.Store(true)
	require.False(t, acquireAndRelease(t, provisioner).HasBooted)
}

func TestDownloadSkipsASourceWithACorruptCopy(t *testing.T) {
	cluster := newTestCluster(t)
	corrupt, intact, empty := cluster.addHost("a", &fakedriver.Driver{}), cluster.addHost("b", &fakedriver.Driver{}), cluster.addHost("c", &fakedriver.Driver{})
	acquireAndRelease(t, intact)
	require.NoError(t, corrupt.config.Snapshots.Create(testRequest.SnapshotKey, func(path string, _ driver.EncryptionKey) error { return os.WriteFile(path, []byte("damaged"), 0o600) }))
	require.False(t, acquireAndRelease(t, empty).HasBooted)
}

func TestHostOfAnotherClassBuildsItsOwnSnapshot(t *testing.T) {
	cluster := newTestCluster(t)
	first, second := cluster.addHost("a", &fakedriver.Driver{Class: "1"}), cluster.addHost("b", &fakedriver.Driver{Class: "2"})
	acquireAndRelease(t, first)
	require.True(t, acquireAndRelease(t, second).HasBooted)
}

func TestSnapshotThatFailsToRestoreIsNotDownloadedAgain(t *testing.T) {
	cluster := newTestCluster(t)
	first, second := cluster.addHost("a", &fakedriver.Driver{}), cluster.addHost("b", &fakedriver.Driver{})
	acquireAndRelease(t, first)
	require.NoError(t, second.RejectSnapshot(acquireAndRelease(t, second).Snapshot, driver.ErrCorruptSnapshot))
	require.True(t, acquireAndRelease(t, second).HasBooted)
}

func TestBuildFailureCarriesRedactedOutput(t *testing.T) {
	provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{BeforeBuild: func(spec driver.BuildSpec) error {
		spec.Log([]byte(spec.Environment[0]))
		return &driver.BuildError{Cause: errors.New("exit status 1"), Output: spec.Environment[0] + "\xff"}
	}})
	_, err := provisioner.Acquire(t.Context(), testRequest)
	require.EqualError(t, err, "exit status 1\napp output:\nTOKEN=[redacted]\uFFFD")
	entries, _, err := provisioner.config.Logs.Read("web")
	require.NoError(t, err)
	require.Equal(t, "TOKEN=[redacted]", entries[0].Text)
}

func TestFullDiskIsNotReportedAsAFailureOfTheApp(t *testing.T) {
	fake := &fakedriver.Driver{BeforeBuild: func(driver.BuildSpec) error { return &driver.BuildError{Cause: syscall.ENOSPC} }}
	provisioner := newTestCluster(t).addHost("a", fake)
	_, err := provisioner.Acquire(t.Context(), testRequest)
	require.EqualError(t, err, "the disk of host a is full: no space left on device")
	fake.BeforeBuild = nil
	acquireAndRelease(t, provisioner)
}

func TestOnlyOldUnreferencedFilesAreCollected(t *testing.T) {
	provisioner := newTestCluster(t).addHost("a", &fakedriver.Driver{})
	artifactPath := acquireAndRelease(t, provisioner).Artifact.Path
	require.NoError(t, provisioner.collectGarbage(time.Now().Add(2*time.Hour)))
	provisioner.config.Catalog.Apply(&clusterclient.Update{Services: []*clusterv1.ServiceRecord{{Key: "web", Deleted: true}}})
	require.NoError(t, provisioner.collectGarbage(time.Now()))
	require.DirExists(t, artifactPath)
	require.NoError(t, provisioner.verifySnapshot(testRequest.SnapshotKey))

	require.NoError(t, provisioner.collectGarbage(time.Now().Add(2*time.Hour)))
	require.NoDirExists(t, artifactPath)
	require.ErrorIs(t, provisioner.verifySnapshot(testRequest.SnapshotKey), snapshots.ErrNotFound)
}

func TestJoiningReplicaConfirmsOnlyWithTheFiles(t *testing.T) {
	provisioner := newTestCluster(t).addHost("c", &fakedriver.Driver{})
	ctx, cancel := context.WithCancel(t.Context())
	provisioner.Run(ctx, func(shardIndexes ...uint32) {
		defer cancel()
		require.Equal(t, []uint32{0}, shardIndexes)
		require.NoError(t, provisioner.verifySnapshot(testRequest.SnapshotKey))
	})
}
