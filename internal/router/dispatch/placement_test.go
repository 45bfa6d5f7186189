package dispatch

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/reactor"
)

func TestSpreadNeedsNoDialWithMoreHostsThanTheSessionBudget(t *testing.T) {
	spread := &clusterv1.Spread{ServiceKey: "app"}
	update := &clusterclient.Update{
		Cluster: &clusterv1.ClusterRecord{ShardCount: 1},
		Shards:  []*clusterv1.ShardRecord{{Home: "host-0", Spreads: []*clusterv1.Spread{spread}}},
	}
	for index := range 2000 {
		name := fmt.Sprint("host-", index)
		update.Nodes = append(update.Nodes, &clusterv1.NodeRecord{Name: name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE})
		if index < 64 {
			spread.ReadyHosts = append(spread.ReadyHosts, name)
		}
	}
	var table routing.Table
	table.Apply(update)
	loops, err := reactor.NewGroup(4)
	require.NoError(t, err)
	defer loops.Close()
	group := &Group{config: Config{Table: &table, SessionBudget: 1024}} // NewGroup would dial the hosts.
	for _, loop := range loops.Loops() {
		group.dispatchers = append(group.dispatchers, &Dispatcher{group: group, config: &group.config, loop: loop})
	}

	for _, dispatcher := range group.dispatchers {
		selected := dispatcher.SelectDispatcher("app", 0)
		for _, name := range spread.ReadyHosts {
			require.True(t, selected.keepsSession(table.GetHost(name)), name)
		}
	}
}
