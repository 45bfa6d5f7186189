package certificates

import (
	"context"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/router/routing"
)

// newStoreWithSuppliedKey returns a store in which testDomain has a supplied certificate with a key on curve.
func newStoreWithSuppliedKey(t *testing.T, curve elliptic.Curve) *Store {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	require.NoError(t, err)
	certificate, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{}, &x509.Certificate{}, key.Public(), key)
	require.NoError(t, err)
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	require.NoError(t, err)
	table := &routing.Table{}
	table.Apply(&clusterclient.Update{Domains: []*clusterv1.DomainRecord{{
		Name: testDomain, ServiceKey: "shop",
		CertificatePem: pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}),
		PrivateKeyPem:  pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}),
	}}})
	store, err := NewStore(Options{}, table, nil, nil)
	require.NoError(t, err)
	t.Cleanup(store.Close)
	return store
}

func TestSuppliedKeyNeedsASigningSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		store := newStoreWithSuppliedKey(t, elliptic.P256())
		certificate, err := store.BuildTLSConfig().GetCertificate(&tls.ClientHelloInfo{ServerName: testDomain})
		require.NoError(t, err)
		signDigest := func() error {
			_, err := certificate.PrivateKey.(crypto.Signer).Sign(rand.Reader, make([]byte, sha256.Size), crypto.SHA256)
			return err
		}
		require.NoError(t, signDigest())
		require.True(t, store.signing.total.TryAcquire(store.signing.slotCount))
		require.ErrorIs(t, signDigest(), context.DeadlineExceeded)
	})
}

// Controllers of earlier releases stored keys without calling keypair.Parse.
func TestStoredKeyOutsideTheLimitsIsRefused(t *testing.T) {
	_, err := newStoreWithSuppliedKey(t, elliptic.P224()).BuildTLSConfig().GetCertificate(&tls.ClientHelloInfo{ServerName: testDomain})
	require.ErrorContains(t, err, "P-224")
}
