// Package renewal replaces a node's key and certificate at half of the certificate's lifetime.
package renewal

import (
	"context"
	"log/slog"
	"time"

	"cirrus.example/cirrus/internal/cluster/pki"
)

const (
	checkInterval = time.Hour
	retryInterval = 5 * time.Second
)

// SignFunc returns the node's PEM certificate for a public key in PKIX form.
type SignFunc func(ctx context.Context, publicKey []byte) ([]byte, error)

// Run keeps the certificate of identity valid, and returns nil when ctx ends. Open connections are not affected.
func Run(ctx context.Context, identity *pki.Identity, sign SignFunc) error {
	for {
		delay, certificate := checkInterval, identity.Certificate()
		if time.Until(certificate.NotAfter) < certificate.NotAfter.Sub(certificate.NotBefore)/2 {
			if err := renewCertificate(ctx, identity, sign); err != nil {
				slog.Warn("cannot renew the node's certificate", "expiry", certificate.NotAfter, "error", err)
				delay = retryInterval
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
	}
}

func renewCertificate(ctx context.Context, identity *pki.Identity, sign SignFunc) error {
	key, publicKey, err := pki.GenerateKeyPair()
	if err != nil {
		return err
	}
	certificatePEM, err := sign(ctx, publicKey)
	if err != nil {
		return err
	}
	return identity.Replace(certificatePEM, key)
}
