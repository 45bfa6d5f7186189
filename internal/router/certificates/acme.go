package certificates

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/caddyserver/certmagic"
	"github.com/mholt/acmez/v3/acme"
	"go.uber.org/zap"

	"cirrus.example/cirrus/internal/router/routing"
)

const (
	// DefaultACMEDirectory is the production directory of Let's Encrypt.
	DefaultACMEDirectory = certmagic.LetsEncryptProductionCA

	acmeChallengeProtocol = "acme-tls/1"
	// handshakeRestTimeout is what remains for a handshake that waited for an issuance.
	handshakeRestTimeout = 10 * time.Second
	// issuanceWaitTimeout bounds how long a handshake holds its connection for an issuance. It exceeds lockTTL.
	issuanceWaitTimeout = 45 * time.Second
	// expiryMargin is the validity that a certificate needs for the rest of a handshake.
	expiryMargin = time.Second
)

// acmeClient obtains a custom domain's certificate during its first handshake,
// which normally shows that its DNS record is in place, and renews it during later ones.
type acmeClient struct {
	cache         *certmagic.Cache
	config        *certmagic.Config
	table         *routing.Table
	failures      sync.Map   // names in a local back-off
	projectMutex  sync.Mutex // serializes chargeProject
	prefetchQueue sync.Map   // names whose local copy may be outdated
	// failedRenewals maps a name to the expiry of its certificate, from a back-off until the domain or its certificate changes.
	failedRenewals sync.Map
}

// cancelKey is the context key of the function that ends a handshake's issuance.
type cancelKey struct{}

func newACMEClient(options Options, table *routing.Table, storage certmagic.Storage, tlsListener net.Listener) (*acmeClient, error) {
	if tlsListener == nil {
		return nil, errors.New("--acme-email needs --tls-listen")
	}
	roots, err := loadRoots(options.ACMETrustFile)
	if err != nil {
		return nil, fmt.Errorf("--acme-trust-file: %w", err)
	}
	externalAccount, err := loadExternalAccount(options)
	if err != nil {
		return nil, err
	}
	logger, err := zap.NewProduction(zap.IncreaseLevel(zap.WarnLevel), zap.AddStacktrace(zap.PanicLevel))
	if err != nil {
		return nil, fmt.Errorf("create ACME logger: %w", err)
	}
	client := &acmeClient{table: table}
	client.cache = certmagic.NewCache(certmagic.CacheOptions{
		GetConfigForCert: func(certmagic.Certificate) (*certmagic.Config, error) { return client.config, nil },
		Logger:           logger,
	})
	client.config = certmagic.New(client.cache, certmagic.Config{
		Storage:             &pairStorage{Storage: storage},
		OnDemand:            &certmagic.OnDemandConfig{DecisionFunc: client.checkCustomDomain},
		OnEvent:             client.handleEvent,
		OCSP:                certmagic.OCSPConfig{DisableStapling: true},
		DisableStorageCheck: true,
		Logger:              logger,
	})
	// certmagic finds this address in use, and so leaves challenges to getCertificate.
	address := tlsListener.Addr().(*net.TCPAddr)
	client.config.Issuers = []certmagic.Issuer{certmagic.NewACMEIssuer(client.config, certmagic.ACMEIssuer{
		CA:                   options.ACMEDirectory,
		Email:                options.ACMEEmail,
		Agreed:               true,
		ExternalAccount:      externalAccount,
		TrustedRoots:         roots,
		DisableHTTPChallenge: true,
		ListenHost:           address.IP.String(),
		AltTLSALPNPort:       address.Port,
		Logger:               logger,
	})}
	return client, nil
}

func loadExternalAccount(options Options) (*acme.EAB, error) {
	if options.ACMEKeyID == "" && options.ACMEKeyFile == "" {
		return nil, nil
	}
	if options.ACMEKeyID == "" || options.ACMEKeyFile == "" {
		return nil, errors.New("--acme-eab-key-id and --acme-eab-key-file need each other")
	}
	content, err := os.ReadFile(options.ACMEKeyFile)
	if err != nil {
		return nil, fmt.Errorf("--acme-eab-key-file: %w", err)
	}
	key := strings.TrimRight(strings.TrimSpace(strings.TrimPrefix(string(content), "\uFEFF")), "=")
	if _, err := base64.RawURLEncoding.DecodeString(key); err != nil || key == "" {
		return nil, fmt.Errorf("--acme-eab-key-file %s must contain only the HMAC key, in base64url", options.ACMEKeyFile)
	}
	return &acme.EAB{KeyID: options.ACMEKeyID, MACKey: key}, nil
}

func loadRoots(path string) (*x509.CertPool, error) {
	if path == "" {
		return nil, nil
	}
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("%s contains no PEM certificate", path)
	}
	return roots, nil
}

func (c *acmeClient) checkCustomDomain(_ context.Context, name string) error {
	if c.table.GetDomain(name) == nil {
		return fmt.Errorf("%q is not a custom domain", name)
	}
	return nil
}

func (c *acmeClient) handleEvent(ctx context.Context, event string, data map[string]any) error {
	isRenewal, _ := data["renewal"].(bool)
	switch name, _ := data["identifier"].(string); event {
	case "cert_obtaining":
		if err := c.beginOrder(ctx, name, isRenewal); err != nil {
			return certmagic.ErrNoRetry{Err: err}
		}
	case "cert_failed":
		c.recordFailure(context.WithoutCancel(ctx), name)
		// certmagic would hold the handshake and the cluster's lock until its retry, a minute later.
		if cancel, isHandshake := ctx.Value(cancelKey{}).(context.CancelFunc); isHandshake {
			cancel()
		}
	case "cert_obtained":
		c.recordSuccess(ctx, name, isRenewal)
	}
	return nil
}

func (c *acmeClient) getCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	name, isChallenge := routing.NormalizeHost(hello.ServerName), slices.Contains(hello.SupportedProtos, acmeChallengeProtocol)
	if _, hasFailed := c.failures.Load(name); hasFailed && !isChallenge {
		return c.findValidCertificate(hello.Context(), name)
	}
	certificate, err := c.waitForCertificate(hello)
	if err != nil || isChallenge {
		return certificate, err
	}
	return certificate, hello.Conn.SetDeadline(time.Now().Add(handshakeRestTimeout))
}

// waitForCertificate lets an issuance outlive the handshake, since other handshakes wait for the same one.
func (c *acmeClient) waitForCertificate(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	var certificate *tls.Certificate
	result := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithCancel(context.WithoutCancel(hello.Context()))
		defer cancel()
		var err error
		certificate, err = c.getUnexpiredCertificate(context.WithValue(ctx, cancelKey{}, cancel), hello)
		result <- err
	}()
	select {
	case err := <-result:
		return certificate, err
	case <-time.After(issuanceWaitTimeout):
		return nil, fmt.Errorf("no certificate for %q was issued within %v", hello.ServerName, issuanceWaitTimeout)
	}
}

// getUnexpiredCertificate lets a certificate expire, and so waits for its renewal, if a client could reject it.
// certmagic serves one until a second after its NotAfter, whereas OpenSSL rejects it from NotAfter on.
func (c *acmeClient) getUnexpiredCertificate(ctx context.Context, hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
	const maxAttemptCount = 3
	for attempt := 1; ; attempt++ {
		certificate, err := c.config.GetCertificateWithContext(ctx, hello)
		if err != nil || certificate.Leaf == nil || time.Until(certificate.Leaf.NotAfter) > expiryMargin || attempt == maxAttemptCount {
			return certificate, err
		}
		time.Sleep(time.Until(certificate.Leaf.NotAfter) + time.Second + 10*time.Millisecond)
	}
}

// findValidCertificate serves during a back-off, when certmagic would take the
// cluster's lock in every handshake. Another router may have stored a certificate.
func (c *acmeClient) findValidCertificate(ctx context.Context, name string) (*tls.Certificate, error) {
	for _, cached := range c.cache.AllMatchingCertificates(name) {
		if !cached.Expired() {
			return &cached.Certificate, nil
		}
	}
	if stored, err := c.config.CacheManagedCertificate(ctx, name); err == nil && !stored.Expired() {
		return &stored.Certificate, nil
	}
	return nil, newBackoffError(name)
}
