// Package pki issues and loads the certificates with which nodes authenticate
// each other. A certificate names a role and a node, never a network address,
// so a node can change its address without a new certificate.
package pki

import (
	"cmp"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/util/atomicfile"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

// Role is the kind of a node.
type Role string

// The roles.
const (
	RoleController Role = "controller"
	RoleRouter     Role = "router"
	RoleHost       Role = "host"
)

// Peer is the authenticated name of a node.
type Peer struct {
	Role Role
	Name string
	// JoinTime, in Unix microseconds, orders the data directories that have had Name. A renewal
	// of the certificate keeps it. It is zero if an earlier release issued the certificate.
	JoinTime int64
}

// PeerOf returns the node at the other end of a verified connection, or the
// zero Peer if it presented no node certificate.
func PeerOf(state tls.ConnectionState) Peer {
	if len(state.VerifiedChains) == 0 {
		return Peer{}
	}
	return parsePeer(state.VerifiedChains[0][0])
}

func parsePeer(certificate *x509.Certificate) Peer {
	if len(certificate.Subject.OrganizationalUnit) != 1 {
		return Peer{}
	}
	joinTime, _ := strconv.ParseInt(certificate.Subject.SerialNumber, 10, 64)
	return Peer{Role: Role(certificate.Subject.OrganizationalUnit[0]), Name: certificate.Subject.CommonName, JoinTime: joinTime}
}

// FormatServerName returns the TLS server name of one node, or with an empty
// name the server name that every node of the role has.
func FormatServerName(role Role, name string) string {
	roleName := string(role) + ".cirrus.internal"
	if name == "" {
		return roleName
	}
	return name + "." + roleName
}

// AuthorityCertificatePath returns the file that holds the trusted certificate.
func AuthorityCertificatePath(dataDir string) string { return filepath.Join(dataDir, "tls", "ca.crt") }

// AuthorityKeyPath returns the file that holds the authority's key on a controller.
func AuthorityKeyPath(dataDir string) string { return filepath.Join(dataDir, "tls", "ca.key") }

// KeyPairPath returns the file that holds the node's certificate and key. They
// share a file so that one rename replaces both.
func KeyPairPath(dataDir string) string { return filepath.Join(dataDir, "tls", "node.pem") }

// Identity is a node's key pair and the authority that it trusts.
type Identity struct {
	Peer
	dataDir   string
	roots     *x509.CertPool
	authority *x509.Certificate
	keyPair   atomic.Pointer[tls.Certificate]
	// revocations maps the name of a node to the last Peer.JoinTime that is revoked.
	revocations sync.Map
}

// Install writes a node's credentials to dataDir and loads them.
func Install(dataDir string, authorityPEM, certificatePEM []byte, key crypto.Signer) (*Identity, error) {
	if err := writePrivateFile(AuthorityCertificatePath(dataDir), authorityPEM); err != nil {
		return nil, err
	}
	if _, err := writeKeyPair(dataDir, certificatePEM, key); err != nil {
		return nil, err
	}
	return Load(dataDir)
}

// Load reads the credentials in dataDir.
func Load(dataDir string) (*Identity, error) {
	authorityPEM, err := checkedfile.ReadText(AuthorityCertificatePath(dataDir))
	if err != nil {
		return nil, fmt.Errorf("load node credentials: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityPEM) {
		return nil, fmt.Errorf("%s contains no PEM certificate", AuthorityCertificatePath(dataDir))
	}
	block, _ := pem.Decode(authorityPEM)
	authority, err := x509.ParseCertificate(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("parse %s: %w", AuthorityCertificatePath(dataDir), err)
	}
	keyPair, err := readKeyPair(KeyPairPath(dataDir), KeyPairPath(dataDir))
	if err != nil {
		return nil, fmt.Errorf("load node credentials: %w", err)
	}
	identity := &Identity{Peer: parsePeer(keyPair.Leaf), dataDir: dataDir, roots: roots, authority: authority}
	identity.keyPair.Store(&keyPair)
	return identity, nil
}

// Certificate returns the node's current certificate.
func (i *Identity) Certificate() *x509.Certificate {
	return i.keyPair.Load().Leaf
}

// GetAuthorityExpiry returns when the trusted authority's certificate expires.
func (i *Identity) GetAuthorityExpiry() time.Time { return i.authority.NotAfter }

// Replace stores a renewed key pair. Configurations returned earlier use it
// for new handshakes, also if the write fails.
func (i *Identity) Replace(certificatePEM []byte, key crypto.Signer) error {
	keyPair, err := writeKeyPair(i.dataDir, certificatePEM, key)
	if keyPair != nil {
		i.keyPair.Store(keyPair)
	}
	return err
}

// OverwriteKeyPair stores a key pair for which Replace has found no space. It is not atomic.
func (i *Identity) OverwriteKeyPair(certificatePEM []byte, key crypto.Signer) error {
	keyPEM, err := encodeKey(key)
	if err != nil {
		return err
	}
	return checkedfile.OverwriteText(KeyPairPath(i.dataDir), slices.Concat(certificatePEM, keyPEM))
}

// ErrRoleNotAllowed is the handshake error for a valid node of the wrong role.
var ErrRoleNotAllowed = errors.New("role is not allowed")

// RevokePeer makes this node refuse the certificates of name whose JoinTime is at most lastJoinTime.
func (i *Identity) RevokePeer(name string, lastJoinTime int64) {
	i.revocations.Store(name, lastJoinTime)
}

// CheckRevocation returns an error if RevokePeer has revoked the certificate of peer.
func (i *Identity) CheckRevocation(peer Peer) error {
	if lastJoinTime, found := i.revocations.Load(peer.Name); found && peer.JoinTime <= lastJoinTime.(int64) {
		return fmt.Errorf("the certificate of the removed %s %q is revoked", peer.Role, peer.Name)
	}
	return nil
}

// ServerTLS returns a configuration that accepts nodes of allowedRoles, or of every role if none is given.
func (i *Identity) ServerTLS(allowedRoles ...Role) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		ClientAuth:             tls.RequireAndVerifyClientCert,
		ClientCAs:              i.roots,
		SessionTicketsDisabled: true,
		GetCertificate:         func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return i.keyPair.Load(), nil },
		VerifyConnection: func(state tls.ConnectionState) error {
			return cmp.Or(PeerOf(state).CheckRole(allowedRoles...), i.CheckRevocation(PeerOf(state)))
		},
	}
}

// CheckRole returns ErrRoleNotAllowed unless allowedRoles is empty or contains p's role.
func (p Peer) CheckRole(allowedRoles ...Role) error {
	if len(allowedRoles) > 0 && !slices.Contains(allowedRoles, p.Role) {
		return fmt.Errorf("%w: node %q has role %q, expected one of %v", ErrRoleNotAllowed, p.Name, p.Role, allowedRoles)
	}
	return nil
}

// ClientTLS returns a configuration that connects only to the named node of
// role, or to any node of role if name is empty.
func (i *Identity) ClientTLS(role Role, name string) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		RootCAs:              i.roots,
		ServerName:           FormatServerName(role, name),
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return i.keyPair.Load(), nil },
	}
}

func readKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificatePEM, certificateError := checkedfile.ReadText(certificatePath)
	keyPEM, keyError := checkedfile.ReadText(keyPath)
	if err := cmp.Or(certificateError, keyError); err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificatePEM, keyPEM)
}

func writeKeyPair(dataDir string, certificatePEM []byte, key crypto.Signer) (*tls.Certificate, error) {
	keyPEM, err := encodeKey(key)
	if err != nil {
		return nil, err
	}
	keyPair, err := tls.X509KeyPair(certificatePEM, keyPEM)
	if err != nil {
		return nil, fmt.Errorf("install node credentials: %w", err)
	}
	return &keyPair, writePrivateFile(KeyPairPath(dataDir), slices.Concat(certificatePEM, keyPEM))
}

func writePrivateFile(path string, data []byte) error {
	if err := atomicfile.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return checkedfile.WriteText(path, data)
}
