package credentials

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPICertificateChainsOnlyToItsOwnCluster(t *testing.T) {
	var clusters [2]*Credentials
	for index := range clusters {
		directory := t.TempDir()
		require.NoError(t, Generate(directory))
		var err error
		clusters[index], err = Load(directory)
		require.NoError(t, err)
	}
	own, other := clusters[0], clusters[1]
	require.NotEqual(t, own.DataKeyMaterial, other.DataKeyMaterial)
	config, err := own.NewAPITLSConfig([]string{"controller.example.com", "192.0.2.1"}, "", "")
	require.NoError(t, err)
	pair, err := config.GetCertificate(&tls.ClientHelloInfo{})
	require.NoError(t, err)
	leaf, err := x509.ParseCertificate(pair.Certificate[0])
	require.NoError(t, err)
	require.NoError(t, errors.Join(leaf.VerifyHostname("controller.example.com"), leaf.VerifyHostname("192.0.2.1")))
	require.NoError(t, verifyPinnedChain([]*x509.Certificate{leaf, own.authorityPair.Leaf}, own.Fingerprint))
	require.Error(t, verifyPinnedChain([]*x509.Certificate{leaf, own.authorityPair.Leaf}, other.Fingerprint))
	require.Error(t, verifyPinnedChain([]*x509.Certificate{leaf, other.authorityPair.Leaf}, other.Fingerprint))
}

func TestCreateDataDirectoryNeverOverwrites(t *testing.T) {
	directory := t.TempDir()
	generate := func() error { return Generate(directory) }
	require.Error(t, CreateDataDirectory(directory, func() error { return errors.Join(generate(), errors.New("interrupted")) }))
	require.NoError(t, CreateDataDirectory(directory, generate))
	require.ErrorContains(t, CreateDataDirectory(directory, generate), "is not empty")
	require.FileExists(t, GetAdminTokenPath(directory))
}
