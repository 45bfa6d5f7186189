package keypair

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateRSAKey uses primes of 512 bits, which makes a large key quick to generate.
func generateRSAKey(t *testing.T, bitCount int) crypto.Signer {
	key, err := rsa.GenerateMultiPrimeKey(rand.Reader, bitCount/512, bitCount) //nolint:staticcheck // GenerateKey would take minutes
	require.NoError(t, err)
	return key
}

func generateECDSAKey(t *testing.T, curve elliptic.Curve) crypto.Signer {
	key, err := ecdsa.GenerateKey(curve, rand.Reader)
	require.NoError(t, err)
	return key
}

func TestParseRefusesKeysThatAreTooCostlyOrCannotSign(t *testing.T) {
	for _, test := range []struct {
		key           crypto.Signer
		expectedError string
	}{
		{generateRSAKey(t, 4096), ""},
		{generateRSAKey(t, 8704), "RSA key of 8704 bits"},
		{generateECDSAKey(t, elliptic.P521()), ""},
		{generateECDSAKey(t, elliptic.P224()), "P-224"},
	} {
		template := &x509.Certificate{}
		certificate, err := x509.CreateCertificate(rand.Reader, template, template, test.key.Public(), generateECDSAKey(t, elliptic.P256()))
		require.NoError(t, err)
		key, err := x509.MarshalPKCS8PrivateKey(test.key)
		require.NoError(t, err)
		_, err = Parse(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}))
		if test.expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, test.expectedError)
		}
	}
}
