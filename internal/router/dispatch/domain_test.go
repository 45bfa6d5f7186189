package dispatch_test

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestRejectedRequestFollowsMovedDomain(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		f := routertest.Start(t, func(http.ResponseWriter, *http.Request) {})
		assignDomain := func(service string) {
			f.Table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: "shop.test", ServiceKey: service}}})
		}
		assignDomain("previous")
		moveDomain := sync.OnceFunc(func() { assignDomain("current") })
		f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
			if request.Service == "current" && request.Domain == "shop.test" {
				return host.GrantLease(7)
			}
			moveDomain()
			return forwarder.Decision{Rejection: session.Rejection{Code: failure.Unavailable, Retry: session.RetryElsewhere}}
		})
		client := f.NewClient(protocol)
		request := client.NewRequest(http.MethodGet, "", nil)
		request.Host = "shop.test"
		response := routertest.ReadResult(client.Do(request))
		require.NoError(t, response.Err)
		require.Equal(t, "r7", response.Header.Get("Cirrus-Revision"))
	})
}
