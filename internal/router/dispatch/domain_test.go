package dispatch_test

import (
	"net/http"
	"sync"
	"testing"
	"time"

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
		assignDomain(f, "previous")
		moveDomain := sync.OnceFunc(func() { assignDomain(f, "current") })
		f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
			if request.Service == "current" && request.Domain == "shop.test" {
				return host.GrantLease(7)
			}
			moveDomain()
			return forwarder.Decision{Rejection: session.Rejection{Code: failure.Unavailable, Retry: session.RetryElsewhere}}
		})
		require.Equal(t, "r7", fetchDomainRevision(t, f, protocol))
	})
}

func TestLeasedRequestFollowsADomainThatMovesBeforeItsDelivery(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		f := routertest.Start(t, func(http.ResponseWriter, *http.Request) {})
		assignDomain(f, "previous")
		f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
			if request.Service == "current" {
				return host.GrantLease(7)
			}
			assignDomain(f, "current")
			host.RejectsNextDomain.Store(true)
			return host.GrantLease(1)
		})
		require.Equal(t, "r7", fetchDomainRevision(t, f, protocol))
	})
}

func TestMovedDomainRestartsTheWaitTimeout(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		const waitTimeout = 500 * time.Millisecond
		f := routertest.Start(t, func(http.ResponseWriter, *http.Request) {})
		assignDomain(f, "previous")
		f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, waiter forwarder.Waiter) forwarder.Decision {
			if request.Service == "current" {
				if request.Age >= waitTimeout {
					return forwarder.Decision{Rejection: session.Rejection{Code: failure.WakeTimeout}}
				}
				return host.GrantLease(7)
			}
			time.AfterFunc(2*waitTimeout, func() {
				assignDomain(f, "current")
				waiter.Deliver(forwarder.Decision{Rejection: session.Rejection{Code: failure.Unavailable, Retry: session.RetryElsewhere}})
			})
			return forwarder.Decision{Leased: session.Leased{IsQueued: true, WaitTimeout: time.Hour}}
		})
		require.Equal(t, "r7", fetchDomainRevision(t, f, protocol))
	})
}

func assignDomain(f *routertest.Fixture, service string) {
	f.Table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: "shop.test", ServiceKey: service}}})
}

// fetchDomainRevision returns the revision that answers a request for the domain of assignDomain.
func fetchDomainRevision(t *testing.T, f *routertest.Fixture, protocol string) string {
	client := f.NewClient(protocol)
	request := client.NewRequest(http.MethodGet, "", nil)
	request.Host = "shop.test"
	response := routertest.ReadResult(client.Do(request))
	require.NoError(t, response.Err)
	return response.Header.Get("Cirrus-Revision")
}
