package certificates

import (
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// writeKeyPair writes a new certificate and its key to one file.
func writeKeyPair(t *testing.T, path string) (chain [][]byte) {
	certificate, err := createSelfSigned()
	require.NoError(t, err)
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	encoded := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]})
	require.NoError(t, os.WriteFile(path, append(encoded, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...), 0o600))
	return certificate.Certificate
}

func TestRenewedFileIsLoadedAndADamagedOneIsIgnored(t *testing.T) {
	path := filepath.Join(t.TempDir(), "pair.pem")
	_, err := loadKeyPairFiles([]string{path}, []string{path})
	require.ErrorContains(t, err, "--tls-certificate "+path)
	writeKeyPair(t, path)
	_, err = loadKeyPairFiles([]string{path}, nil)
	require.ErrorContains(t, err, "--tls-key")
	files, err := loadKeyPairFiles([]string{path}, []string{path})
	require.NoError(t, err)

	renewed := writeKeyPair(t, path)
	require.Equal(t, renewed, files[0].getCertificate(time.Now().Add(reloadInterval)).Certificate)
	require.NoError(t, os.Truncate(path, 100))
	require.Equal(t, renewed, files[0].getCertificate(time.Now().Add(2*reloadInterval)).Certificate)
}
