package certificates

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"testing"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

// crashingStorage accepts remainingWrites writes. It stands for a router that then dies.
type crashingStorage struct {
	certmagic.Storage
	remainingWrites int
}

func (s *crashingStorage) Store(ctx context.Context, key string, value []byte) error {
	if s.remainingWrites == 0 {
		return certmagic.ErrNoRetry{Err: errors.New("the router has crashed")}
	}
	s.remainingWrites--
	return s.Storage.Store(ctx, key, value)
}

func (*crashingStorage) Delete(context.Context, string) error { return nil }

func TestCrashAtAnyWriteOfARenewalLeavesAUsablePair(t *testing.T) {
	for writeCount := range 3 {
		runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
			router := authority.startRouter(t)
			require.NotNil(t, fetchCertificate(router))
			time.Sleep(renewalAge)
			crashing, err := NewStore(Options{ACMEEmail: "admin@" + testDomain, ACMEDirectory: "https://acme.test/"}, router.table, &crashingStorage{authority, writeCount}, fakeListener{})
			require.NoError(t, err)
			defer crashing.Close()
			crashing.acme.config.Issuers = []certmagic.Issuer{authority}
			fetchCertificate(crashing)
			require.EqualValues(t, 2, authority.orderCount.Load())
			authority.isFailing.Store(true)
			require.NotNil(t, fetchCertificate(authority.startRouter(t)), "after %d writes", writeCount)
		})
	}
}

func TestSeparatelyStoredKeyIsUsedOnlyIfItMatches(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		original := fetchCertificate(authority.startRouter(t))
		certificatePEM := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: original.Raw})
		require.NoError(t, authority.Store(t.Context(), certmagic.StorageKeys.SiteCert("fake", testDomain), certificatePEM))
		require.Equal(t, original, fetchCertificate(authority.startRouter(t)))

		other, err := createSelfSigned()
		require.NoError(t, err)
		keyPEM, err := certmagic.PEMEncodePrivateKey(other.PrivateKey)
		require.NoError(t, err)
		require.NoError(t, authority.Store(t.Context(), certmagic.StorageKeys.SitePrivateKey("fake", testDomain), keyPEM))
		require.NotNil(t, fetchCertificate(authority.startRouter(t)))
		require.EqualValues(t, 2, authority.orderCount.Load())
	})
}

func TestBackoffAppliesToAllRouters(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		authority.isFailing.Store(true)
		require.Nil(t, fetchCertificate(authority.startRouter(t)))
		authority.isFailing.Store(false)
		time.Sleep(minBackoff - time.Second)
		other := authority.startRouter(t)
		require.Nil(t, fetchCertificate(other))
		require.EqualValues(t, 1, authority.orderCount.Load())
		time.Sleep(2 * time.Second)
		require.NotNil(t, fetchCertificate(other))
	})
}

func TestFailedRenewalIsListedUntilOneSucceeds(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		router, other := authority.startRouter(t), authority.startRouter(t)
		certificate := fetchCertificate(router)
		time.Sleep(renewalAge)
		require.Empty(t, router.ListFailedRenewals())
		authority.isFailing.Store(true)
		for _, store := range []*Store{router, other} {
			fetchCertificate(store)
			time.Sleep(time.Hour) // The local back-off ends.
			require.Equal(t, map[string]time.Time{testDomain: certificate.NotAfter}, store.ListFailedRenewals())
		}
		authority.isFailing.Store(false)
		fetchCertificate(router)
		require.Empty(t, router.ListFailedRenewals())
		other.QueuePrefetch([]*clusterv1.DomainRecord{{Name: testDomain}})
		require.Empty(t, other.ListFailedRenewals())
	})
}

type slowIssuer struct{ *fakeAuthority }

func (i slowIssuer) Issue(ctx context.Context, request *x509.CertificateRequest) (*certmagic.IssuedCertificate, error) {
	time.Sleep(2 * time.Minute)
	return i.fakeAuthority.Issue(ctx, request)
}

func TestSlowOrderOutlivesItsHandshake(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		router, startTime := authority.startRouter(t), time.Now()
		router.acme.config.Issuers = []certmagic.Issuer{slowIssuer{authority}}
		require.Nil(t, fetchCertificate(router))
		require.Less(t, time.Since(startTime), time.Minute)
		time.Sleep(2 * time.Minute)
		require.NotNil(t, fetchCertificate(router))
		require.EqualValues(t, 1, authority.orderCount.Load())
	})
}
