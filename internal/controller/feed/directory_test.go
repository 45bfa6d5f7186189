package feed

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

func TestSpillGroupsStaySmallAsShardsSplit(t *testing.T) {
	d := newDirectory(naming.ShardLayout{InitialCount: 1024, Count: 1024})
	for index := range 2000 {
		d.publishRecord(&clusterv1.NodeRecord{Name: fmt.Sprint("host-", index), Role: clusterv1.NodeRole_NODE_ROLE_HOST}, nil)
	}
	stream := &subscriber{pending: &clusterv1.FeedUpdate{}}
	d.updateGroups(naming.ShardLayout{InitialCount: 1024, Count: 16384}, map[string]*subscriber{"host-0": stream})
	require.ElementsMatch(t, d.groups[d.computeGroup("host-0")], stream.followedNodes)
	require.InDelta(t, 192, len(stream.pending.Nodes), 64)
}
