package pki

import (
	"cmp"
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"fmt"
	"strconv"
	"time"
)

const (
	// CertificateLifetime is how long a node certificate is valid.
	CertificateLifetime = 365 * 24 * time.Hour

	authorityLifetime = 20 * CertificateLifetime
	// clockSkewAllowance backdates certificates for nodes whose wall clock is behind.
	clockSkewAllowance = 24 * time.Hour
)

// Authority is the cluster's certificate authority. Only controllers store it.
type Authority struct {
	certificate *x509.Certificate
	key         crypto.PrivateKey
}

// NewAuthority creates the authority of a new cluster.
func NewAuthority() (*Authority, error) {
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	template := &x509.Certificate{
		Subject:               pkix.Name{CommonName: "Cirrus cluster authority"},
		NotBefore:             time.Now().Add(-clockSkewAllowance),
		NotAfter:              time.Now().Add(authorityLifetime),
		KeyUsage:              x509.KeyUsageCertSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, fmt.Errorf("create authority certificate: %w", err)
	}
	certificate, err := x509.ParseCertificate(der)
	return &Authority{certificate: certificate, key: key}, err
}

// LoadAuthority reads the authority that Save wrote to dataDir.
func LoadAuthority(dataDir string) (*Authority, error) {
	pair, err := readKeyPair(AuthorityCertificatePath(dataDir), AuthorityKeyPath(dataDir))
	if err != nil {
		return nil, fmt.Errorf("load certificate authority: %w", err)
	}
	return &Authority{certificate: pair.Leaf, key: pair.PrivateKey}, nil
}

// Save writes the authority's certificate and private key to dataDir.
func (a *Authority) Save(dataDir string) error {
	keyPEM, err := encodeKey(a.key)
	if err != nil {
		return err
	}
	if err := writePrivateFile(AuthorityCertificatePath(dataDir), a.CertificatePEM()); err != nil {
		return err
	}
	return writePrivateFile(AuthorityKeyPath(dataDir), keyPEM)
}

// CertificatePEM returns the certificate that nodes trust.
func (a *Authority) CertificatePEM() []byte {
	return encodeCertificate(a.certificate.Raw)
}

// Sign returns a PEM certificate that binds publicKey to peer.
func (a *Authority) Sign(peer Peer, publicKey crypto.PublicKey, lifetime time.Duration) ([]byte, error) {
	der, err := x509.CreateCertificate(rand.Reader, &x509.Certificate{
		Subject:     pkix.Name{CommonName: peer.Name, OrganizationalUnit: []string{string(peer.Role)}, SerialNumber: strconv.FormatInt(peer.JoinTime, 10)},
		DNSNames:    []string{FormatServerName(peer.Role, peer.Name), FormatServerName(peer.Role, "")},
		NotBefore:   time.Now().Add(-clockSkewAllowance),
		NotAfter:    time.Now().Add(lifetime),
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}, a.certificate, publicKey, a.key)
	if err != nil {
		return nil, fmt.Errorf("sign certificate of %s %q: %w", peer.Role, peer.Name, err)
	}
	return encodeCertificate(der), nil
}

// Provision generates a key and a certificate for peer and installs them in dataDir. peer.JoinTime defaults to the current time.
func (a *Authority) Provision(dataDir string, peer Peer) (*Identity, error) {
	peer.JoinTime = cmp.Or(peer.JoinTime, time.Now().UnixMicro())
	key, err := GenerateKey()
	if err != nil {
		return nil, err
	}
	certificatePEM, err := a.Sign(peer, key.Public(), CertificateLifetime)
	if err != nil {
		return nil, err
	}
	return Install(dataDir, a.CertificatePEM(), certificatePEM, key)
}

// GenerateKey returns a new private key for a node.
func GenerateKey() (crypto.Signer, error) {
	return ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
}

// GenerateKeyPair returns a new private key for a node, and its public key in PKIX form.
func GenerateKeyPair() (key crypto.Signer, publicKeyDER []byte, err error) {
	if key, err = GenerateKey(); err == nil {
		publicKeyDER, err = x509.MarshalPKIXPublicKey(key.Public())
	}
	return key, publicKeyDER, err
}

func encodeCertificate(der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})
}

func encodeKey(key crypto.PrivateKey) ([]byte, error) {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: der}), err
}
