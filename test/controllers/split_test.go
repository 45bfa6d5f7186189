package controllers_test

import (
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/test/harness"
)

// waitForSplit returns once the cluster has shardCount shards and every host has a home.
func (s *installation) waitForSplit(shardCount int32) {
	api := s.newClient()
	harness.WaitUntil(s.t, fmt.Sprint("every host has one of ", shardCount, " homes"), func() bool {
		listing, err := api.ListNodes(s.t.Context(), &cirrusv1.ListNodesRequest{})
		return err == nil && listing.ShardCount == shardCount && !slices.ContainsFunc(listing.Nodes, func(node *cirrusv1.Node) bool {
			return node.Role == string(pki.RoleHost) && node.HomeShardCount == 0
		})
	})
}

func TestShardsSplitAsHostsJoinAndKeepStreamsCapsAndDeploys(t *testing.T) {
	t.Parallel()
	site := installCluster(t, "1")
	site.joinNode(pki.RoleHost, "host-0")
	router := site.joinNode(pki.RoleRouter, "router-0")
	site.waitForSplit(8)
	services := []string{"a", "b", "c", "d", "e", "f"}
	var endedStreamCount atomic.Int32
	for _, service := range services {
		site.deployTestApp(service, "--max-concurrency", "1")
		stream, err := router.newHTTPClient().Get(harness.FormatURL(service, "/events?count=100000&interval=100ms"))
		require.NoError(t, err)
		defer stream.Body.Close()
		require.Equal(t, http.StatusOK, stream.StatusCode)
		go func() {
			_, _ = io.Copy(io.Discard, stream.Body)
			endedStreamCount.Add(1)
		}()
	}
	requireStatus := func(expected int) {
		for _, service := range services {
			response, err := harness.Fetch(router.newHTTPClient(), harness.FormatURL(service, "/info"))
			require.NoError(t, err)
			require.Equal(t, expected, response.Status, response.Body)
		}
	}
	for index := 1; index < 4; index++ {
		site.joinNode(pki.RoleHost, fmt.Sprint("host-", index))
		requireStatus(http.StatusTooManyRequests)
	}
	site.waitForSplit(32)
	requireStatus(http.StatusTooManyRequests)

	controller := site.controllers[0]
	controller.stopProcess(syscall.SIGKILL)
	controller.startProcess()
	controller.waitUntilReady()
	for _, service := range services {
		site.runCommand("update", service, "--max-concurrency", "2")
	}
	requireStatus(http.StatusOK)
	require.Zero(t, endedStreamCount.Load())
}
