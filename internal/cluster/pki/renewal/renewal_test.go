package renewal

import (
	"context"
	"crypto/x509"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
)

func TestUnstoredCertificateIsUsedAndItsWriteIsRetried(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		authority, err := pki.NewAuthority()
		require.NoError(t, err)
		dataDir := t.TempDir()
		identity, err := authority.Provision(dataDir, pki.Peer{Role: pki.RoleHost, Name: "host"})
		require.NoError(t, err)
		firstExpiry := identity.Certificate().NotAfter
		time.Sleep(pki.CertificateLifetime * 3 / 4)
		// A file at the path of the directory makes each write fail, also for root.
		directory := filepath.Dir(pki.KeyPairPath(dataDir))
		require.NoError(t, os.Rename(directory, directory+".moved"))
		require.NoError(t, os.WriteFile(directory, nil, 0o600))
		go func() {
			_ = Run(t.Context(), identity, func(_ context.Context, encodedKey []byte) ([]byte, error) {
				publicKey, err := x509.ParsePKIXPublicKey(encodedKey)
				if err != nil {
					return nil, err
				}
				return authority.Sign(identity.Peer, publicKey, pki.CertificateLifetime)
			})
		}()
		synctest.Wait()
		require.Greater(t, identity.Certificate().NotAfter, firstExpiry)

		require.NoError(t, os.Remove(directory))
		require.NoError(t, os.Rename(directory+".moved", directory))
		time.Sleep(retryInterval)
		synctest.Wait()
		reloaded, err := pki.Load(dataDir)
		require.NoError(t, err)
		time.Sleep(2 * checkInterval)
		require.Equal(t, identity.Certificate().Raw, reloaded.Certificate().Raw)
	})
}
