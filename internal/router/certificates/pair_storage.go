package certificates

import (
	"context"
	"crypto/tls"
	"encoding/pem"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"

	"github.com/caddyserver/certmagic"
)

// The parts of certmagic's storage keys, certificates/ISSUER/NAME/NAME.crt and so on.
const (
	certificatePrefix = "certificates/"
	certificateSuffix = ".crt"
	privateKeySuffix  = ".key"
)

// pairStorage makes a certificate and its private key change together. certmagic stores the key first,
// and a crash before its next call would leave a pair that neither loads nor is ever ordered again.
// So the key is appended to the certificate's value, and is read from there.
type pairStorage struct {
	certmagic.Storage
	// stagedKeys holds each private key, by the path without a suffix, until its certificate follows.
	stagedKeys sync.Map
}

func cutPairSuffix(key, suffix string) (path string, isFound bool) {
	path, isFound = strings.CutSuffix(key, suffix)
	return path, isFound && strings.HasPrefix(key, certificatePrefix)
}

func (s *pairStorage) Store(ctx context.Context, key string, value []byte) error {
	if path, isPrivateKey := cutPairSuffix(key, privateKeySuffix); isPrivateKey {
		s.stagedKeys.Store(path, value)
		return nil
	}
	path := strings.TrimSuffix(key, certificateSuffix)
	privateKey, isStaged := s.stagedKeys.LoadAndDelete(path)
	if !isStaged {
		return s.Storage.Store(ctx, key, value)
	}
	if err := s.Storage.Store(ctx, key, slices.Concat(value, []byte("\n"), privateKey.([]byte))); err != nil {
		return err
	}
	// During a rolling upgrade, older routers read this copy.
	return s.Storage.Store(ctx, path+privateKeySuffix, privateKey.([]byte))
}

// Load reports a private key that does not match its certificate as missing, which causes a new order.
func (s *pairStorage) Load(ctx context.Context, key string) ([]byte, error) {
	path, isPrivateKey := cutPairSuffix(key, privateKeySuffix)
	if !isPrivateKey {
		return s.Storage.Load(ctx, key)
	}
	certificate, err := s.Storage.Load(ctx, path+certificateSuffix)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(certificate); block != nil; block, rest = pem.Decode(rest) {
		if strings.HasSuffix(block.Type, "PRIVATE KEY") {
			return pem.EncodeToMemory(block), nil
		}
	}
	privateKey, err := s.Storage.Load(ctx, key)
	if err != nil {
		return nil, err
	}
	if _, err := tls.X509KeyPair(certificate, privateKey); err != nil {
		return nil, fmt.Errorf("load %s: %w: %w", key, fs.ErrNotExist, err)
	}
	return privateKey, nil
}

func (s *pairStorage) Exists(ctx context.Context, key string) bool {
	if _, isPrivateKey := cutPairSuffix(key, privateKeySuffix); !isPrivateKey {
		return s.Storage.Exists(ctx, key)
	}
	_, err := s.Load(ctx, key)
	return err == nil
}

// Delete keeps certificates. certmagic deletes them only to undo a failed Store, which here leaves a valid pair.
func (s *pairStorage) Delete(ctx context.Context, key string) error {
	if strings.HasPrefix(key, certificatePrefix) {
		return nil
	}
	return s.Storage.Delete(ctx, key)
}
