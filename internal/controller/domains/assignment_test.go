package domains

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/controller/store/storetest"
)

const domainName = "shop.example.com"

// openFirstReleaseStore returns services a, b and c. The domain points to a, whose record does not list it.
func openFirstReleaseStore(t *testing.T) *store.Store {
	s := storetest.Open(t)
	txn := s.Begin()
	for _, key := range []string{"a", "b", "c"} {
		s.Services.Put(txn, key, &clusterv1.ServiceRecord{Key: key})
	}
	s.Domains.Put(txn, domainName, &clusterv1.DomainRecord{Name: domainName, ServiceKey: "a"})
	_, err := txn.Commit(t.Context())
	require.NoError(t, err)
	return s
}

func TestMigrationListsDomainsOnce(t *testing.T) {
	t.Parallel()
	s := openFirstReleaseStore(t)
	registry, generation := NewRegistry(s, nil, nil), s.Services.Get("a").Generation
	for range 2 {
		require.NoError(t, registry.MigrateDomainLists(t.Context()))
		require.Equal(t, []string{domainName}, s.Services.Get("a").Domains)
		require.Equal(t, generation+1, s.Services.Get("a").Generation)
	}
}

func TestChangeCompletesAnInterruptedPush(t *testing.T) {
	t.Parallel()
	s := openFirstReleaseStore(t)
	errUnconfirmed, unreachableKey := errors.New("the host has not confirmed"), "a"
	confirmedDomains := map[string][]string{"a": {domainName}}
	registry := NewRegistry(s, nil, func(_ context.Context, key string) error {
		if key == unreachableKey {
			return errUnconfirmed
		}
		confirmedDomains[key] = s.Services.Get(key).Domains
		return nil
	})
	moveDomain := func(key string) error {
		_, err := registry.SetDomain(t.Context(), key, &cirrusv1.SetDomainRequest{Name: domainName}, true)
		return err
	}
	require.ErrorIs(t, moveDomain("b"), errUnconfirmed)
	require.ErrorIs(t, moveDomain("c"), errUnconfirmed)
	unreachableKey = ""
	require.NoError(t, moveDomain("c"))
	require.Equal(t, map[string][]string{"a": nil, "b": nil, "c": {domainName}}, confirmedDomains)
}

func TestTombstoneOutlivesAnInterruptedPush(t *testing.T) {
	t.Parallel()
	s, pushError := openFirstReleaseStore(t), errors.New("the host has not confirmed")
	registry := NewRegistry(s, nil, func(context.Context, string) error { return pushError })
	require.ErrorIs(t, registry.DeleteDomain(t.Context(), "default", domainName), pushError)
	tombstones := registry.ListTombstones(s.GetRevision())
	require.ErrorIs(t, registry.DeleteTombstones(t.Context(), tombstones), pushError)
	require.NotNil(t, s.Domains.Get(domainName))

	pushError = nil
	require.NoError(t, registry.DeleteTombstones(t.Context(), tombstones))
	require.Nil(t, s.Domains.Get(domainName))
	_, err := registry.SetDomain(t.Context(), "b", &cirrusv1.SetDomainRequest{Name: domainName}, true)
	require.NoError(t, err)
	require.NoError(t, registry.DeleteTombstones(t.Context(), tombstones))
	require.Equal(t, "b", s.Domains.Get(domainName).GetServiceKey())
}

func TestRemovalUpdatesEveryFormerService(t *testing.T) {
	t.Parallel()
	s := openFirstReleaseStore(t)
	registry := NewRegistry(s, nil, func(context.Context, string) error { return nil })
	for _, deletesService := range []bool{false, true} {
		for _, key := range []string{"a", "c", "b", "c"} {
			_, err := registry.SetDomain(t.Context(), key, &cirrusv1.SetDomainRequest{Name: domainName}, true)
			require.NoError(t, err)
		}
		require.Equal(t, []string{domainName}, s.Services.Get("a").MovedDomains)
		if deletesService {
			txn := s.Begin()
			registry.DeleteServiceDomains(txn, "c")
			s.Services.Put(txn, "c", &clusterv1.ServiceRecord{Key: "c", Deleted: true})
			_, err := txn.Commit(t.Context())
			require.NoError(t, err)
		} else {
			require.NoError(t, registry.DeleteDomain(t.Context(), "default", domainName))
		}
		for _, key := range []string{"a", "b", "c"} {
			require.Empty(t, s.Services.Get(key).MovedDomains, "service %s, deletesService %t", key, deletesService)
		}
	}
}
