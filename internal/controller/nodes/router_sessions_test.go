package nodes

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store/storetest"
	"cirrus.example/cirrus/internal/membership"
	"cirrus.example/cirrus/internal/membership/wire"
)

func TestSilentRouterIsGoneOnlyIfEveryLiveHostDeniesASession(t *testing.T) {
	t.Parallel()
	s := openStoreWithShard(t, &clusterv1.ShardRecord{Replicas: []string{"source", "successor"}})
	putHost(t, s, "dead", membership.Dead)
	storetest.Put(t, s, s.Nodes, "router", &clusterv1.NodeRecord{
		Name: "router", Role: clusterv1.NodeRole_NODE_ROLE_ROUTER, State: clusterv1.NodeState_NODE_STATE_SUSPECT, RemovalRequested: true,
	})
	for _, answer := range []struct {
		sessionCount int
		err          error
		isGone       bool
	}{{sessionCount: 1}, {err: context.DeadlineExceeded}, {isGone: true}} {
		service := New(s, Config{CountRouterSessions: func(_ context.Context, hostName, _ string) (int, error) {
			switch hostName {
			case "dead":
				return 0, context.DeadlineExceeded
			case "successor":
				return answer.sessionCount, answer.err
			}
			return 0, nil
		}})
		require.Equal(t, answer.isGone, service.declareRouterGone(t.Context(), "router") == nil)
		require.Equal(t, answer.isGone, wire.DecodeRecord(s.Nodes.Get("router")).DeclaredGone)
	}
}
