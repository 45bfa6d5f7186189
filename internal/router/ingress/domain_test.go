package ingress

import (
	"net/http"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestRejectedRequestFollowsMovedDomain(t *testing.T) {
	runForEachProtocol(t, func(t *testing.T, protocol string) {
		f := startFixture(t, func(http.ResponseWriter, *http.Request) {})
		assignDomain := func(service string) {
			f.table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: "shop.test", ServiceKey: service}}})
		}
		assignDomain("previous")
		moveDomain := sync.OnceFunc(func() { assignDomain("current") })
		f.hosts[0].setDecision(func(host *scriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
			if request.Service == "current" && request.Domain == "shop.test" {
				return host.grantLease(7)
			}
			moveDomain()
			return forwarder.Decision{Rejection: session.Rejection{Code: failure.Unavailable, Retry: session.RetryElsewhere}}
		})
		client := f.newClient(protocol)
		request := client.newRequest(http.MethodGet, "", nil)
		request.Host = "shop.test"
		response := readResult(client.Do(request))
		require.NoError(t, response.err)
		require.Equal(t, "r7", response.Header.Get("Cirrus-Revision"))
	})
}
