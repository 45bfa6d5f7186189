package certificates

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/router/routing"
)

const (
	testDomain          = "shop.test"
	certificateLifetime = 90 * 24 * time.Hour
	renewalAge          = certificateLifetime * 3 / 4
)

// fakeAuthority is the issuer and the shared storage of routers on a fake clock.
// test/protocols covers the ACME protocol itself.
type fakeAuthority struct {
	certmagic.FileStorage
	isFailing             atomic.Bool
	orderCount, lockCount atomic.Int64
}

func (a *fakeAuthority) IssuerKey() string { return "fake" }

func (a *fakeAuthority) Issue(_ context.Context, request *x509.CertificateRequest) (*certmagic.IssuedCertificate, error) {
	if a.orderCount.Add(1); a.isFailing.Load() {
		return nil, errors.New("validation failed")
	}
	signer, err := createSelfSigned()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{DNSNames: request.DNSNames, NotBefore: time.Now(), NotAfter: time.Now().Add(certificateLifetime)}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, request.PublicKey, signer.PrivateKey)
	return &certmagic.IssuedCertificate{Certificate: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: encoded})}, err
}

func (a *fakeAuthority) Lock(ctx context.Context, name string) error {
	a.lockCount.Add(1)
	return a.FileStorage.Lock(ctx, name)
}

type fakeListener struct{ net.Listener }

func (fakeListener) Addr() net.Addr { return &net.TCPAddr{} }

func runWithAuthority(t *testing.T, test func(*testing.T, *fakeAuthority)) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Hour) // Background retries must end inside the bubble.
		test(t, &fakeAuthority{FileStorage: certmagic.FileStorage{Path: t.TempDir()}})
	})
}

func (a *fakeAuthority) startRouter(t *testing.T) *Store {
	table := &routing.Table{}
	table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{Name: testDomain, ServiceKey: "shop"}}})
	store, err := NewStore(Options{ACMEEmail: "admin@" + testDomain, ACMEDirectory: "https://acme.test/"}, table, a, fakeListener{})
	require.NoError(t, err)
	store.acme.config.Issuers = []certmagic.Issuer{a}
	t.Cleanup(store.Close)
	return store
}

// fetchCertificate returns nil if the handshake fails. It waits for a background renewal.
func fetchCertificate(store *Store) *x509.Certificate { return fetchCertificateFor(store, testDomain) }

func fetchCertificateFor(store *Store, name string) *x509.Certificate {
	clientConn, serverConn := net.Pipe()
	defer synctest.Wait()
	defer clientConn.Close()
	go func() { _ = tls.Server(serverConn, store.BuildTLSConfig()).Handshake() }()
	client := tls.Client(clientConn, &tls.Config{ServerName: name, InsecureSkipVerify: true})
	if client.Handshake() != nil {
		return nil
	}
	return client.ConnectionState().PeerCertificates[0]
}

func TestCertificateIsRenewedOnceForAllRouters(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		routers := []*Store{authority.startRouter(t), authority.startRouter(t)}
		original := fetchCertificate(routers[0])
		time.Sleep(certificateLifetime / 2)
		require.Equal(t, original, fetchCertificate(routers[1]))
		require.EqualValues(t, 1, authority.orderCount.Load())

		time.Sleep(renewalAge - certificateLifetime/2)
		for _, router := range routers {
			require.Equal(t, original, fetchCertificate(router), "a handshake must not wait for the renewal")
			require.True(t, fetchCertificate(router).NotAfter.After(original.NotAfter))
		}
		require.EqualValues(t, 2, authority.orderCount.Load())
	})
}

func TestExpiredCertificateIsReplacedDuringTheHandshake(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		router := authority.startRouter(t)
		require.NotNil(t, fetchCertificate(router))
		time.Sleep(certificateLifetime + time.Hour)
		require.True(t, fetchCertificate(router).NotAfter.After(time.Now()))
	})
}

func TestCertificateIsNotServedAroundItsExpiry(t *testing.T) {
	for _, offset := range []time.Duration{-500 * time.Millisecond, 0, 500 * time.Millisecond, time.Second} {
		runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
			router := authority.startRouter(t)
			original := fetchCertificate(router)
			time.Sleep(time.Until(original.NotAfter) + offset)
			require.True(t, fetchCertificate(router).NotAfter.After(original.NotAfter), "at NotAfter + %v", offset)
		})
	}
}

func TestFailedOrderFailsHandshakesAtOnceAndBacksOff(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		router := authority.startRouter(t)
		authority.isFailing.Store(true)
		for range 10 {
			start := time.Now()
			require.Nil(t, fetchCertificate(router))
			require.Zero(t, time.Since(start))
			authority.isFailing.Store(false)
			time.Sleep(minBackoff/10 + time.Second)
		}
		require.EqualValues(t, 1, authority.orderCount.Load())
		require.EqualValues(t, 1, authority.lockCount.Load())
		require.NotNil(t, fetchCertificate(router))
	})
}

func TestRouterInBackoffServesTheCertificateOfAnotherRouter(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		router := authority.startRouter(t)
		authority.isFailing.Store(true)
		require.Nil(t, fetchCertificate(router))
		authority.isFailing.Store(false)
		require.NoError(t, authority.Delete(t.Context(), failurePrefix+testDomain)) // as if the record had not reached the storage
		issued := fetchCertificate(authority.startRouter(t))
		require.NotNil(t, issued)
		require.Equal(t, issued, fetchCertificate(router))
	})
}

func TestFailedRenewalKeepsTheValidCertificateAndBacksOff(t *testing.T) {
	runWithAuthority(t, func(t *testing.T, authority *fakeAuthority) {
		router := authority.startRouter(t)
		original := fetchCertificate(router)
		time.Sleep(renewalAge)
		authority.isFailing.Store(true)
		for range 10 {
			require.Equal(t, original, fetchCertificate(router))
			authority.isFailing.Store(false)
			time.Sleep(minBackoff/10 + time.Second)
		}
		require.EqualValues(t, 2, authority.orderCount.Load())
		require.EqualValues(t, 2, authority.lockCount.Load())
		require.Equal(t, original, fetchCertificate(router))
		require.True(t, fetchCertificate(router).NotAfter.After(original.NotAfter))
	})
}
