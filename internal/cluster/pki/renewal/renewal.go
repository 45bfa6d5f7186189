// Package renewal replaces a node's key and certificate at half of the certificate's lifetime.
package renewal

import (
	"context"
	"errors"
	"log/slog"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/cluster/pki"
)

const (
	checkInterval = time.Hour
	retryInterval = 5 * time.Second
	// overwritePeriod is the last part of the stored certificate's lifetime. Only then is
	// it overwritten in place on a full disk, since a power loss can tear that write.
	overwritePeriod = 30 * 24 * time.Hour
)

// SignFunc returns the node's PEM certificate for a public key in PKIX form.
type SignFunc func(ctx context.Context, publicKey []byte) ([]byte, error)

// Run keeps the certificate of identity valid, and returns nil when ctx ends. Open connections are not affected.
func Run(ctx context.Context, identity *pki.Identity, sign SignFunc) error {
	stored := identity.Certificate() // After a failed write, identity has a newer certificate than the disk.
	for {
		delay := checkInterval
		if time.Until(stored.NotAfter) < stored.NotAfter.Sub(stored.NotBefore)/2 {
			if err := renewCertificate(ctx, identity, sign, stored.NotAfter); err != nil {
				slog.Warn("cannot renew the node's certificate", "expiry", stored.NotAfter, "error", err)
				delay = retryInterval
			} else {
				stored = identity.Certificate()
			}
		}
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(delay):
		}
	}
}

func renewCertificate(ctx context.Context, identity *pki.Identity, sign SignFunc, storedExpiry time.Time) error {
	key, publicKey, err := pki.GenerateKeyPair()
	if err != nil {
		return err
	}
	certificatePEM, err := sign(ctx, publicKey)
	if err != nil {
		return err
	}
	err = identity.Replace(certificatePEM, key)
	if (errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)) && time.Until(storedExpiry) < overwritePeriod {
		return identity.OverwriteKeyPair(certificatePEM, key)
	}
	return err
}
