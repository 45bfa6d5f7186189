package feed

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

func TestHostReceivesOnlyNodesThatItMayCall(t *testing.T) {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 2*shardsPerSpillGroup))
	hub, self := NewHub(s, nil, func() []string { return nil }), pki.Peer{Role: pki.RoleHost, Name: "self"}
	namesByMembership := map[bool][]string{}
	for index := range 20 {
		name := fmt.Sprint("host-", index)
		isMember := hub.directory.computeGroup(name) == hub.directory.computeGroup(self.Name)
		namesByMembership[isMember] = append(namesByMembership[isMember], name)
	}
	groupMember, replica, unrelated := namesByMembership[true][0], namesByMembership[false][0], namesByMembership[false][1]
	writeNodes := func() {
		for _, name := range []string{self.Name, groupMember, replica, unrelated} {
			storetest.Put(t, s, s.Nodes, name, &clusterv1.NodeRecord{Name: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST})
		}
	}
	// openFeed returns a function that lists the nodes that were sent up to the current revision.
	openFeed := func(knownNodes ...string) func() []string {
		updates := make(chan *clusterv1.FeedUpdate, 100)
		go func() {
			_ = hub.Serve(t.Context(), self, &clusterv1.WatchFeedRequest{KnownNodes: knownNodes}, func(update *clusterv1.FeedUpdate) error {
				updates <- update
				return context.Cause(t.Context())
			})
		}()
		return func() (names []string) {
			for revision := int64(0); revision < s.GetRevision(); hub.ReportProgress(self) {
				update := <-updates
				revision = update.StoreRevision
				for _, record := range update.Nodes {
					names = append(names, record.Name)
				}
			}
			return names
		}
	}

	receiveNodes := openFeed()
	require.Empty(t, receiveNodes())
	storetest.Put(t, s, s.Nodes, groupMember, &clusterv1.NodeRecord{Name: groupMember, Role: clusterv1.NodeRole_NODE_ROLE_HOST})
	writeNodes()
	require.Subset(t, receiveNodes(), []string{self.Name, groupMember}, "the group member registered before this host")
	storetest.Put(t, s, s.Shards, "0", &clusterv1.ShardRecord{Replicas: []string{self.Name}})
	storetest.Put(t, s, s.Shards, "0", &clusterv1.ShardRecord{Replicas: []string{self.Name, replica}})
	require.Equal(t, []string{replica}, receiveNodes())
	writeNodes()
	require.ElementsMatch(t, []string{self.Name, groupMember, replica}, receiveNodes())

	storetest.Put(t, s, s.Shards, "0", &clusterv1.ShardRecord{Replicas: []string{replica}})
	require.ElementsMatch(t, []string{self.Name, groupMember}, openFeed()())
	require.ElementsMatch(t, []string{self.Name, groupMember, replica}, openFeed(replica)())
}

func TestNewControllerIsAnnouncedWithItsRecord(t *testing.T) {
	s := storetest.Open(t)
	require.NoError(t, s.CreateCluster(t.Context(), "localhost", 1))
	var addresses atomic.Pointer[[]string]
	addresses.Store(&[]string{"old:7401"})
	hub, updates := NewHub(s, nil, func() []string { return *addresses.Load() }), make(chan *clusterv1.FeedUpdate, 100)
	go func() {
		_ = hub.Serve(t.Context(), pki.Peer{Role: pki.RoleRouter, Name: "router"}, &clusterv1.WatchFeedRequest{}, func(update *clusterv1.FeedUpdate) error {
			updates <- update
			return context.Cause(t.Context())
		})
	}()
	announced := (<-updates).Controllers

	addresses.Store(&[]string{"new:7401", "old:7401"})
	storetest.Put(t, s, s.Controllers, "new", &controllerv1.ControllerRecord{ApiUrl: "https://new:7400"})
	for revision := int64(0); revision < s.GetRevision(); {
		update := <-updates
		revision, announced = update.StoreRevision, append(announced, update.Controllers...)
	}
	require.Contains(t, announced, "new:7401")
}
