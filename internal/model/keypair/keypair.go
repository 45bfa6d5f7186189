// Package keypair parses the certificate and key that a project supplies for a custom domain.
package keypair

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/tls"
	"errors"
	"fmt"
)

// crypto/tls signs with no smaller RSA key, and its clients accept no larger one.
// The cost of a handshake grows with the cube of the size.
const (
	minRSABits = 1024
	maxRSABits = 8192
)

// Parse is tls.X509KeyPair for the keys with which a handshake succeeds at a bounded cost.
func Parse(certificatePEM, keyPEM []byte) (*tls.Certificate, error) {
	pair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("certificate_pem and private_key_pem are not a key pair: %w", err)
	}
	switch key := pair.PrivateKey.(type) {
	case *rsa.PrivateKey:
		if bitCount := key.N.BitLen(); bitCount < minRSABits || bitCount > maxRSABits {
			return nil, fmt.Errorf("private_key_pem is an RSA key of %d bits, outside the range of %d to %d", bitCount, minRSABits, maxRSABits)
		}
	case *ecdsa.PrivateKey:
		if key.Curve == elliptic.P224() {
			return nil, errors.New("private_key_pem uses the curve P-224; TLS supports P-256, P-384 and P-521")
		}
	}
	return &pair, nil
}
