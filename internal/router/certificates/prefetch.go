package certificates

import (
	"context"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"log/slog"
	"time"

	"github.com/caddyserver/certmagic"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
)

const prefetchInterval = time.Second

// QueuePrefetch makes RunPrefetch copy the ACME certificates of changed domains.
// A controller rewrites a domain's record whenever its certificate is stored.
func (s *Store) QueuePrefetch(changed []*clusterv1.DomainRecord) {
	if s.acme == nil {
		return
	}
	for _, record := range changed {
		s.acme.failedRenewals.Delete(record.GetName())
		if !record.GetDeleted() && len(record.GetCertificatePem()) == 0 {
			s.acme.prefetchQueue.Store(record.GetName(), struct{}{})
		}
	}
}

// RunPrefetch keeps the local copy in storage current until ctx ends, so that the router
// can serve a domain without a controller even if it has had no handshake for it.
func (s *Store) RunPrefetch(ctx context.Context, storage *ClusterStorage) error {
	for s.acme != nil && waitForDelay(ctx, prefetchInterval) {
		for name := range s.acme.prefetchQueue.Range {
			s.acme.prefetchQueue.Delete(name)
			if err := storage.copyCertificate(ctx, s.acme.config.Issuers[0].IssuerKey(), name.(string)); err != nil && !errors.Is(err, fs.ErrNotExist) {
				slog.Debug("cannot copy a certificate yet", "domain", name, "error", err)
				s.acme.prefetchQueue.Store(name, struct{}{})
				if !waitForDelay(ctx, prefetchInterval) {
					break
				}
			}
		}
	}
	return nil
}

func (s *ClusterStorage) copyCertificate(ctx context.Context, issuerKey, name string) error {
	certificateKey := certmagic.StorageKeys.SiteCert(issuerKey, name)
	isCurrent := s.hasRecentCopy(ctx, certificateKey)
	// The certificate is last, so that isCurrent stays false after an interrupted copy.
	for _, key := range []string{certmagic.StorageKeys.SiteMeta(issuerKey, name), certmagic.StorageKeys.SitePrivateKey(issuerKey, name), certificateKey} {
		if isCurrent && s.local.Exists(ctx, key) {
			continue
		}
		if _, err := s.fetchValue(ctx, key); err != nil {
			return err
		}
	}
	return nil
}

// hasRecentCopy reports whether the local certificate is in the first half of its lifetime, and so not due for renewal.
func (s *ClusterStorage) hasRecentCopy(ctx context.Context, certificateKey string) bool {
	encoded, _ := s.local.Load(ctx, certificateKey) // empty on an error
	block, _ := pem.Decode(encoded)
	if block == nil {
		return false
	}
	leaf, err := x509.ParseCertificate(block.Bytes)
	return err == nil && time.Since(leaf.NotBefore) < time.Until(leaf.NotAfter)
}
