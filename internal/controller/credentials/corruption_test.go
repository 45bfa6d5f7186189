package credentials

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
)

// The data key is derived from the bytes of the authority's key file, some of which no parser checks.
func TestFlippedBitInCredentialsIsRepaired(t *testing.T) {
	dataDir := t.TempDir()
	require.NoError(t, Generate(dataDir))
	expected, err := Load(dataDir)
	require.NoError(t, err)
	expectedIdentity, err := expected.Authority.Provision(dataDir, pki.Peer{Role: pki.RoleController, Name: "one"})
	require.NoError(t, err)
	for _, path := range []string{GetAdminTokenPath(dataDir), pki.AuthorityKeyPath(dataDir), pki.AuthorityCertificatePath(dataDir), pki.KeyPairPath(dataDir)} {
		original, err := os.ReadFile(path)
		require.NoError(t, err)
		for index := 0; index < len(original); index += len(original) / 12 {
			corrupt := bytes.Clone(original)
			corrupt[index] ^= 1
			require.NoError(t, os.WriteFile(path, corrupt, 0o600))
			identity, err := pki.Load(dataDir)
			require.NoError(t, err)
			require.Equal(t, expectedIdentity.Certificate().Raw, identity.Certificate().Raw)
			actual, err := Load(dataDir)
			require.NoError(t, err)
			require.Equal(t, expected.Files, actual.Files)
			require.Equal(t, expected.DataKeyMaterial, actual.DataKeyMaterial)
		}
	}
}
