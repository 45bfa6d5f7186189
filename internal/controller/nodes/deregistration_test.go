package nodes

import (
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/membership"
)

func TestRouterDeregistersWithASlowController(t *testing.T) {
	t.Parallel()
	c := startTestCluster(t, membership.DefaultTiming(), testShardCount)
	var isSlow atomic.Bool
	serviceMux, delayingMux := http.NewServeMux(), http.NewServeMux()
	c.service.Register(serviceMux)
	delayingMux.HandleFunc("/", func(writer http.ResponseWriter, request *http.Request) {
		if isSlow.Load() {
			time.Sleep(c.timing.RenewInterval * 3 / 2)
		}
		serviceMux.ServeHTTP(writer, request)
	})
	config := c.buildNodeConfig(pki.RoleRouter, "router")
	config.Controllers = []string{c.serveRPC(c.issueIdentity(pki.RoleController, "controller"), delayingMux)}
	router := c.startNode(config)
	<-router.Registered()

	isSlow.Store(true)
	c.waitUntil("the router is deregistered", func() bool { return router.Deregister(t.Context()) == nil })
	require.Equal(t, clusterv1.NodeState_NODE_STATE_DEAD, c.store.Nodes.Get("router").State)
}
