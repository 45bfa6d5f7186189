// Package certificates chooses the certificate for each client TLS handshake.
// In order of preference it is the one supplied with a custom domain, a file
// given by the operator, one obtained by ACME, or a self-signed one.
package certificates

import (
	"context"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"runtime"
	"sync"
	"time"

	"github.com/caddyserver/certmagic"

	"cirrus.example/cirrus/internal/router/routing"
)

// Options are the settings that an operator chooses.
type Options struct {
	// CertificateFiles and KeyFiles are PEM files, paired by position.
	CertificateFiles, KeyFiles []string
	// ACMEEmail enables ACME for custom domains, and accepts the authority's terms.
	ACMEEmail     string
	ACMEDirectory string
	// ACMETrustFile, if set, replaces the system roots for connections to ACMEDirectory.
	ACMETrustFile string
	// ACMEKeyID and ACMEKeyFile, if set, bind a new account to an external one (RFC 8555, section 7.3.4).
	ACMEKeyID, ACMEKeyFile string
}

// Store is safe for concurrent use.
type Store struct {
	// RefreshDomain, if set before the first handshake, is called before a domain's supplied certificate is used.
	// It returns the domain's current entry, or nil if it was removed. An error fails the handshake.
	RefreshDomain func(context.Context, *routing.Domain) (*routing.Domain, error)

	table         *routing.Table
	files         []*keyPairFile
	acme          *acmeClient // nil if ACME is disabled
	signing       *signingLimiter
	getSelfSigned func() (*tls.Certificate, error)
}

// NewStore loads the certificate files. tlsListener, which may be nil without
// ACME, is where the authority's TLS-ALPN-01 challenges arrive.
func NewStore(options Options, table *routing.Table, storage certmagic.Storage, tlsListener net.Listener) (*Store, error) {
	files, err := loadKeyPairFiles(options.CertificateFiles, options.KeyFiles)
	if err != nil {
		return nil, err
	}
	store := &Store{table: table, files: files, signing: newSigningLimiter(max(1, runtime.GOMAXPROCS(0)/2)), getSelfSigned: sync.OnceValues(createSelfSigned)}
	if options.ACMEEmail != "" {
		if store.acme, err = newACMEClient(options, table, storage, tlsListener); err != nil {
			return nil, err
		}
	}
	return store, nil
}

// Close stops background renewals.
func (s *Store) Close() {
	if s.acme != nil {
		s.acme.cache.Stop()
	}
}

// BuildTLSConfig returns the server configuration for client connections.
func (s *Store) BuildTLSConfig() *tls.Config {
	return &tls.Config{
		MinVersion:     tls.VersionTLS12,
		NextProtos:     []string{"h2", "http/1.1", "http/1.0", acmeChallengeProtocol},
		GetCertificate: s.selectCertificate,
	}
}

func (s *Store) selectCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	domain := s.table.GetDomain(routing.NormalizeHost(hello.ServerName))
	if domain != nil && domain.GetCertificate != nil && s.RefreshDomain != nil {
		var err error
		if domain, err = s.RefreshDomain(hello.Context(), domain); err != nil {
			return nil, err
		}
	}
	if domain != nil && domain.GetCertificate != nil {
		certificate, err := domain.GetCertificate()
		if err != nil {
			return nil, err
		}
		return s.signing.limitCertificate(certificate, domain.GetProject()), nil
	}
	for _, file := range s.files {
		if certificate := file.getCertificate(time.Now()); hello.SupportsCertificate(certificate) == nil {
			return certificate, nil
		}
	}
	if domain != nil && s.acme != nil {
		return s.acme.getCertificate(hello)
	}
	return s.getSelfSigned()
}

// createSelfSigned returns a certificate that no client trusts. It serves
// `curl -k` on a development cluster, and its subject explains the error elsewhere.
func createSelfSigned() (*tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, fmt.Errorf("generate key: %w", err)
	}
	template := &x509.Certificate{
		Subject:   pkix.Name{CommonName: "Cirrus has no certificate for this host name"},
		NotBefore: time.Now().Add(-time.Hour),
		NotAfter:  time.Now().AddDate(10, 0, 0),
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create self-signed certificate: %w", err)
	}
	return &tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key}, nil
}
