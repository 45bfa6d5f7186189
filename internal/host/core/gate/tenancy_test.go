package gate

import (
	"testing"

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
