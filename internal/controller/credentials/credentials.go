// Package credentials holds the secrets that all controllers share, and creates the
// data directory of a new node.
package credentials

import (
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/seal"
	"cirrus.example/cirrus/internal/controller/rpcerror"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/atomicfile"
	"cirrus.example/cirrus/internal/util/checkedfile"
)

const minAdminTokenLength = 16

// Files is the content of the files that every controller has in common.
type Files struct {
	AuthorityCertificatePEM []byte `json:"authority_certificate_pem"`
	AuthorityKeyPEM         []byte `json:"authority_key_pem"`
	AdminToken              string `json:"admin_token"`
}

// Credentials is Files with what is derived from them. None of it is in the store.
type Credentials struct {
	Files
	Authority *pki.Authority
	// Fingerprint identifies the authority's certificate.
	Fingerprint     string
	DataKey         *seal.Key
	DataKeyMaterial []byte
	HashKey         []byte

	authorityPair tls.Certificate
}

// GetAdminTokenPath returns the file that holds the admin token.
func GetAdminTokenPath(dataDir string) string {
	return filepath.Join(dataDir, "admin-token")
}

// Load reads the credentials in a controller's data directory.
func Load(dataDir string) (*Credentials, error) {
	certificatePEM, certificateError := checkedfile.ReadText(pki.AuthorityCertificatePath(dataDir))
	keyPEM, keyError := checkedfile.ReadText(pki.AuthorityKeyPath(dataDir))
	token, tokenError := checkedfile.ReadText(GetAdminTokenPath(dataDir))
	err := errors.Join(certificateError, keyError, tokenError)
	if err != nil {
		return nil, fmt.Errorf("load the controller's credentials: %w", err)
	}
	c := &Credentials{Files: Files{certificatePEM, keyPEM, strings.TrimSpace(string(token))}}
	if len(c.AdminToken) < minAdminTokenLength {
		return nil, fmt.Errorf("%s has %d characters, below the minimum of %d", GetAdminTokenPath(dataDir), len(c.AdminToken), minAdminTokenLength)
	}
	if c.Authority, err = pki.LoadAuthority(dataDir); err != nil {
		return nil, err
	}
	if c.authorityPair, err = tls.X509KeyPair(certificatePEM, keyPEM); err != nil {
		return nil, err
	}
	keyBlock, _ := pem.Decode(keyPEM)
	derived, err := hkdf.Key(sha256.New, keyBlock.Bytes, nil, "cirrus controller keys 1", 2*seal.KeySize)
	if err != nil {
		return nil, err
	}
	c.Fingerprint, c.DataKeyMaterial, c.HashKey = computeFingerprint(c.authorityPair.Leaf), derived[:seal.KeySize], derived[seal.KeySize:]
	c.DataKey, err = seal.NewKey(c.DataKeyMaterial)
	return c, err
}

func computeFingerprint(certificate *x509.Certificate) string {
	sum := sha256.Sum256(certificate.Raw)
	return hex.EncodeToString(sum[:16])
}

// Save writes f to a controller's data directory.
func (f Files) Save(dataDir string) error {
	return errors.Join(
		atomicfile.MkdirAll(filepath.Dir(pki.AuthorityKeyPath(dataDir)), 0o700),
		checkedfile.WriteText(pki.AuthorityCertificatePath(dataDir), f.AuthorityCertificatePEM),
		checkedfile.WriteText(pki.AuthorityKeyPath(dataDir), f.AuthorityKeyPEM),
		checkedfile.WriteText(GetAdminTokenPath(dataDir), []byte(f.AdminToken+"\n")),
	)
}

// Generate writes the credentials of a new cluster to dataDir.
func Generate(dataDir string) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	return errors.Join(authority.Save(dataDir), checkedfile.WriteText(GetAdminTokenPath(dataDir), []byte(rand.Text()+"\n")))
}

// SignNodeKey returns the PEM certificate of peer for a public key in PKIX form.
func (c *Credentials) SignNodeKey(peer pki.Peer, publicKeyDER []byte) ([]byte, error) {
	publicKey, err := x509.ParsePKIXPublicKey(publicKeyDER)
	if err != nil {
		return nil, rpcerror.NewInvalidArgument("public_key: %w", err)
	}
	if err := rpcerror.CheckArguments(naming.ValidateName("name", peer.Name)); err != nil {
		return nil, err
	}
	return c.Authority.Sign(peer, publicKey, pki.CertificateLifetime)
}

// CreateDataDirectory runs fill on dataDir, which must be empty or absent, and empties it again if fill fails.
func CreateDataDirectory(dataDir string, fill func() error) error {
	names, err := listOwnEntries(dataDir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(names) > 0 {
		return fmt.Errorf("--data-dir %s is not empty: it contains %q", dataDir, names[0])
	}
	if err := atomicfile.MkdirAll(dataDir, 0o700); err != nil {
		return err
	}
	if err = fill(); err != nil {
		names, _ = listOwnEntries(dataDir)
		for _, name := range names {
			err = errors.Join(err, os.RemoveAll(filepath.Join(dataDir, name)))
		}
	}
	return err
}

// listOwnEntries omits the directory that a new file system has.
func listOwnEntries(dataDir string) ([]string, error) {
	entries, err := os.ReadDir(dataDir)
	var names []string
	for _, entry := range entries {
		if entry.Name() != "lost+found" {
			names = append(names, entry.Name())
		}
	}
	return names, err
}
