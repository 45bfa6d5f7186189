package controller_test

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protojson"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/progress"
	"cirrus.example/cirrus/internal/controller"
	"cirrus.example/cirrus/test/harness"
)

// refusalPeriod exceeds several election timeouts and the wait for an absent peer.
const refusalPeriod = 9 * time.Second

func (c *testCluster) requireUnavailable() {
	for deadline := time.Now().Add(refusalPeriod); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		for _, config := range c.configs {
			_, err := c.newClient(c.secrets.AdminToken, config).ListServices(c.t.Context(), &cirrusv1.ListServicesRequest{})
			requireError(c.t, err, connect.CodeUnavailable, "")
		}
	}
}

// readDurableIndex returns the log index that one controller has recorded for another.
func (c *testCluster) readDurableIndex(observer, subject int) uint64 {
	state := &controllerv1.PeerState{}
	data, _ := os.ReadFile(filepath.Join(c.configs[observer].DataDir, "peers.json"))
	_ = protojson.Unmarshal(data, state)
	for _, member := range state.Members {
		if member.Name == c.configs[subject].Name {
			return progress.Open(c.configs[observer].DataDir, pki.RoleController).Get().DurableIndexes[member.Id]
		}
	}
	return 0
}

func (c *testCluster) hasDiscardedStore(index int) bool {
	_, err := os.Stat(filepath.Join(c.configs[index].DataDir, "store-discarded"))
	return err == nil
}

// Controllers 0 and 1 acknowledge a deploy that controller 2 misses. If controller 0
// then voted with an empty disk, it and controller 2 would elect a leader without the deploy.
func TestEmptyDiskDoesNotVote(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	c.stops[2]()
	c.deployApp("web", "one")
	c.stops[0]()
	c.stops[1]()
	require.NoError(t, os.RemoveAll(c.configs[0].DataDir))
	c.startController(0)
	c.startController(2)
	c.requireUnavailable()

	c.startController(1)
	c.waitForController(0)
	require.Len(t, c.listBlobPaths(0), 2, "a learner copies the artifacts before it votes")
	c.waitForController(2)
	c.stops[1]()
	require.Equal(t, "one", c.fetchApp("web"))
	require.Equal(t, "r2", c.deployApp("web", "two"))
}

func TestOldDiskDoesNotVote(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	c.deployApp("web", "one")
	c.stops[1]()
	oldDisk := filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(c.configs[1].DataDir)))
	c.startController(1)
	c.waitForController(1)
	const entryCount = 200 // Far more than the log had when it was copied.
	for range entryCount {
		require.NoError(t, getError(c.api.DeployRevision(t.Context(), &cirrusv1.DeployRequest{Service: "web"}, nil)))
	}
	harness.WaitUntil(t, "controller 2 has recorded the progress", func() bool { return c.readDurableIndex(2, 1) > entryCount })
	for index := range c.configs {
		c.stops[index]()
	}
	require.NoError(t, os.RemoveAll(c.configs[1].DataDir))
	require.NoError(t, os.Rename(oldDisk, c.configs[1].DataDir))
	c.startController(1)
	c.startController(2)
	c.requireUnavailable()

	c.startController(0)
	c.waitForController(1)
	require.True(t, c.hasDiscardedStore(1))
	require.Equal(t, "r201", c.getService("web").Service.Revision)
}

func TestMajorityRestartsWithoutThirdController(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	c.deployApp("web", "one")
	c.waitForBlobCount(2)
	for index := range c.configs {
		c.stops[index]()
	}
	c.startController(1)
	c.startController(2)
	require.Equal(t, "one", c.fetchApp("web"))
	require.False(t, c.hasDiscardedStore(1) || c.hasDiscardedStore(2))

	c.waitForController(1)
	c.waitForController(2)
	requireError(t, getError(c.api.RemoveNode(t.Context(), &cirrusv1.RemoveNodeRequest{Name: "controller-2"})), connect.CodeFailedPrecondition, "is running")
	require.Equal(t, "unreachable", c.getNodeState("controller-0"))
	require.NoError(t, getError(c.api.RemoveNode(t.Context(), &cirrusv1.RemoveNodeRequest{Name: "controller-0"})))
	require.Empty(t, c.getNodeState("controller-0"))
}

// Controller 0 has every change, and the other two return with disks from before the last one.
func TestMajorityOfOldDisksDoesNotVote(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	c.deployApp("web", "one")
	for _, index := range []int{1, 2} {
		c.stops[index]()
		require.NoError(t, os.CopyFS(c.configs[index].DataDir+".old", os.DirFS(c.configs[index].DataDir)))
		c.startController(index)
		c.waitForController(index)
	}
	c.deployApp("web", "two")
	for index := range c.configs {
		c.stops[index]()
	}
	for _, index := range []int{1, 2} {
		require.NoError(t, os.RemoveAll(c.configs[index].DataDir))
		require.NoError(t, os.Rename(c.configs[index].DataDir+".old", c.configs[index].DataDir))
		c.startController(index)
	}
	c.requireUnavailable()
}

func TestChangeIsAcknowledgedOnlyWithRecordersOrEveryController(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	c.deployApp("web", "one")
	c.waitForRecorders()
	setProject := func() error {
		return getError(c.api.SetProject(t.Context(), &cirrusv1.SetProjectRequest{Name: "team"}))
	}
	c.hosts[0].Stop()
	require.NoError(t, c.api.Retry(t.Context(), setProject))

	c.stops[2]()
	harness.WaitUntil(t, "a change is committed but not acknowledged", func() bool {
		err := getError(c.newClient(c.secrets.AdminToken, c.configs[0]).CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{Scope: "join-host"}))
		require.Error(t, err)
		return strings.Contains(err.Error(), "nodes [controller-2 host-0] do not answer")
	})
	require.NoError(t, getError(c.api.RemoveNode(t.Context(), &cirrusv1.RemoveNodeRequest{Name: "controller-2"})))
	require.NoError(t, c.api.Retry(t.Context(), setProject))
}

// waitForRecorders returns once every controller knows a recorder.
func (c *testCluster) waitForRecorders() {
	for _, config := range c.configs {
		harness.WaitUntil(c.t, "the controller knows a recorder", func() bool {
			return len(progress.Open(config.DataDir, pki.RoleController).Get().Recorders.GetCurrent()) > 0
		})
	}
}

func TestStorePortAcceptsOnlyControllers(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	for role, isAllowed := range map[pki.Role]bool{pki.RoleController: true, pki.RoleHost: false} {
		transport := &http.Transport{TLSClientConfig: c.provisionNode(role, "caller").Identity.ClientTLS(pki.RoleController, ""), DisableKeepAlives: true}
		_, err := harness.Fetch(&http.Client{Transport: transport}, "https://"+c.configs[0].StoreListen+"/members")
		require.Equal(t, isAllowed, err == nil, "role %s: %v", role, err)
	}
}

// cirrus join stores the controllers of that moment, and a later one may lead.
func TestEmptyDiskFindsLeaderThroughFollower(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	leaderIndex := -1
	harness.WaitUntil(t, "a controller leads", func() bool {
		listing, _ := c.api.ListNodes(t.Context(), &cirrusv1.ListNodesRequest{})
		leaderIndex = slices.IndexFunc(c.configs, func(config controller.Config) bool {
			return slices.ContainsFunc(listing.GetNodes(), func(node *cirrusv1.Node) bool { return node.Leader && node.Name == config.Name })
		})
		return leaderIndex >= 0
	})
	followerIndex, erasedIndex := (leaderIndex+1)%3, (leaderIndex+2)%3
	c.stops[erasedIndex]()
	require.NoError(t, os.RemoveAll(c.configs[erasedIndex].DataDir))
	c.configs[erasedIndex].Controllers, c.configs[erasedIndex].InitialCluster = []string{c.configs[followerIndex].ClusterListen}, nil
	c.startController(erasedIndex)
	c.waitForController(erasedIndex)
}
