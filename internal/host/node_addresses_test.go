package host

import (
	"context"
	"errors"
	"fmt"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/driver/sandbox/egress"
)

func TestEgressPolicyFollowsNodeAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var cluster atomic.Pointer[egress.Cluster]
		var lookupCount atomic.Int32
		addresses := newNodeAddresses([]string{"203.0.113.1:7410"}, cluster.Store)
		addresses.lookUpName = func(context.Context, string, string) ([]netip.Addr, error) {
			if lookupCount.Add(1) != 2 {
				return nil, errors.New("the name server failed")
			}
			return []netip.Addr{netip.MustParseAddr("::ffff:203.0.113.3")}, nil
		}
		go func() { _ = addresses.followNames(t.Context()) }()
		addresses.applyMessage(&clusterv1.FeedUpdate{NodeAddresses: []*clusterv1.NodeAddresses{
			{Name: "host", PrivateListeners: []string{"203.0.113.2:7410"}},
			{Name: "router", PrivateListeners: []string{"router.test:7410"}, PublicListeners: []string{"router.test:443"}},
		}})
		require.Len(t, cluster.Load().Nodes, 2)

		time.Sleep(2 * nameRefreshInterval)
		addresses.applyMessage(&clusterv1.FeedUpdate{NodeAddresses: []*clusterv1.NodeAddresses{{Name: "host"}}})
		require.Equal(t, "{map[203.0.113.1:true 203.0.113.3:true] map[203.0.113.3:443:true]}", fmt.Sprint(*cluster.Load()))
	})
}
