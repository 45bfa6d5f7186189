package controller_test

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/api/cluster/v1/clusterv1connect"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/model/artifact"
	"cirrus.example/cirrus/test/harness"
)

func TestStalledBucketBlocksNoDownloadFromDisk(t *testing.T) {
	const hostSlotCount = 8 // the most that one host holds
	c := startCluster(t, clusterOptions{})
	c.deployApp("web", "content")
	var stalledCount atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch query := r.URL.Query(); {
		case query.Has("location"):
			fmt.Fprint(w, "<LocationConstraint/>")
		case strings.Contains(query.Get("prefix"), "blobs-v1/default/"):
			stalledCount.Add(1)
			<-r.Context().Done()
			stalledCount.Add(-1)
		default:
			w.WriteHeader(http.StatusForbidden)
		}
	}))
	defer server.Close()
	c.stops[0]()
	c.configs[0].Bucket.URL, c.configs[0].Bucket.Credentials = server.URL+"/artifacts", "none"
	c.startController(0)
	c.waitForController(0)
	require.Equal(t, "content", c.fetchApp("web"))

	ctx, cancel := context.WithCancel(t.Context())
	var downloads sync.WaitGroup
	defer downloads.Wait()
	defer cancel()
	// Unlike a host's client, this one has no timeout that would free the slots.
	httpClient := node.NewRPCClient(c.hosts[0].Config.Identity, pki.RoleController, "")
	defer httpClient.CloseIdleConnections()
	client := clusterv1connect.NewClusterServiceClient(httpClient, node.FormatRPCURL(c.configs[0].ClusterListen))
	for index := range 16 * hostSlotCount {
		downloads.Go(func() {
			_, _ = client.GetBlob(ctx, connect.NewRequest(&clusterv1.GetBlobRequest{Project: "default", Digest: artifact.ComputeDigest(fmt.Append(nil, index))}))
		})
	}
	harness.WaitUntil(t, "the downloads wait for the bucket", func() bool { return stalledCount.Load() >= hostSlotCount })
	require.Equal(t, "content", c.fetchApp("web"))
	// The margin covers the controller's own requests, and a retry that overlaps a canceled request.
	require.LessOrEqual(t, int(stalledCount.Load()), 3*hostSlotCount, "downloads without a slot have reached the bucket")
}
