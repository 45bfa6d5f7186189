package gate

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestGateAdmitsOnlyListedDomains(t *testing.T) {
	f := newFixture(t, 10, 10)
	f.service.Record.Domains = map[string]bool{"shop.test": true}
	f.acquireLease(Request{Acquire: session.Acquire{Domain: "shop.test"}})
	for _, request := range []Request{{Acquire: session.Acquire{Domain: "moved.test"}}, {Acquire: session.Acquire{Domain: "moved.test", Revision: 1}}} {
		require.Equal(t, failure.Unavailable, f.Acquire(f.service, request, f.now).Code)
	}
}

func TestRemovalOfADomainRejectsItsWaitingRequests(t *testing.T) {
	f := newFixture(t, 3, 10)
	f.service.Record.QueueTimeout = time.Minute
	f.service.Record.Domains = map[string]bool{"moved.test": true, "shop.test": true}
	for range 2 { // The first three requests wait for an instance, and the others for a slot.
		for _, domain := range []string{"", "moved.test", "shop.test"} {
			require.Equal(t, Pending, f.Acquire(f.service, Request{Acquire: session.Acquire{Domain: domain}}, f.now).Status)
		}
	}
	record := f.service.Record
	record.Generation, record.Domains = 2, map[string]bool{"shop.test": true}
	f.SetRecord(f.service, record, f.now)
	f.requireRejections(2, failure.Unavailable)

	f.finishRestores(failure.None)
	var leasedDomains []string
	for len(f.output.Decisions) > 0 {
		for _, decision := range f.takeDecisions() {
			require.Equal(t, Leased, decision.Status)
			leasedDomains = append(leasedDomains, f.leases.find(decision.Lease).domain)
			f.Release(decision.Lease, Completed, f.now)
		}
	}
	require.Equal(t, []string{"", "shop.test", "", "shop.test"}, leasedDomains)
	f.requireDormant()
}

func TestLeaseReportsTheRemovalOfItsDomain(t *testing.T) {
	for domain, isRemoved := range map[string]bool{"": false, "shop.test": false, "moved.test": true} {
		f := newFixture(t, 3, 10)
		f.service.Record.Domains = map[string]bool{"moved.test": true, "shop.test": true}
		leased := f.acquireLease(Request{Acquire: session.Acquire{Domain: domain}})
		require.False(t, f.HasUnlistedDomain(leased.Lease), domain)
		record := f.service.Record
		record.Generation, record.Domains = 2, map[string]bool{"shop.test": true}
		f.SetRecord(f.service, record, f.now)
		require.Equal(t, isRemoved, f.HasUnlistedDomain(leased.Lease), domain)
	}
}

func TestRecreatedServiceHasItsOwnCap(t *testing.T) {
	f := newFixture(t, 1, 10)
	orphaned := f.acquireLease(Request{})
	record := f.service.Record
	record.Generation, record.FirstRevision, record.Revisions = 2, 2, []Revision{{Number: 2, Weight: 100}}
	f.SetRecord(f.service, record, f.now)
	f.SetGrant(f.service, Grant{Slots: 1, IsWholeCap: true}, f.now)
	require.Empty(t, f.ListLeases("app"))
	require.Empty(t, f.ListInstances("app"))

	current := f.acquireLease(Request{})
	require.Empty(t, f.output.Stops)
	f.Release(orphaned.Lease, Completed, f.now)
	require.Equal(t, failure.ConcurrencyLimit, f.acquireOne().Code)
	f.Release(current.Lease, Completed, f.now)
	f.requireDormant()
}
