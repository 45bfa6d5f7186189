package pki_test

import (
	"crypto/tls"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
)

// runHandshake returns the client as the server sees it.
func runHandshake(t *testing.T, clientConfig, serverConfig *tls.Config) (pki.Peer, error) {
	listener, err := tls.Listen("tcp", "127.0.0.1:0", serverConfig)
	require.NoError(t, err)
	defer listener.Close()
	clientError := make(chan error)
	go func() {
		connection, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			defer connection.Close()
		}
		clientError <- err
	}()
	connection, err := listener.Accept()
	require.NoError(t, err)
	defer connection.Close()
	server := connection.(*tls.Conn)
	err = errors.Join(server.Handshake(), <-clientError)
	return pki.PeerOf(server.ConnectionState()), err
}

func TestHandshakeChecksClusterRoleAndName(t *testing.T) {
	issue := pkitest.NewIssuer(t)
	router, host := issue(pki.RoleRouter, "edge"), issue(pki.RoleHost, "worker")
	peer, err := runHandshake(t, router.ClientTLS(pki.RoleHost, "worker"), host.ServerTLS(pki.RoleRouter))
	require.NoError(t, err)
	require.Equal(t, router.Peer, peer)

	foreignClient := pkitest.NewIssuer(t)(pki.RoleRouter, "edge").ClientTLS(pki.RoleHost, "")
	foreignClient.InsecureSkipVerify = true
	for name, clientConfig := range map[string]*tls.Config{
		"other server name": router.ClientTLS(pki.RoleHost, "other"),
		"other server role": router.ClientTLS(pki.RoleController, ""),
		"other client role": host.ClientTLS(pki.RoleHost, ""),
		"other cluster":     foreignClient,
		"no certificate":    {InsecureSkipVerify: true},
	} {
		_, err := runHandshake(t, clientConfig, host.ServerTLS(pki.RoleRouter))
		require.Error(t, err, name)
	}
}

func TestReplacedCertificateIsUsedAtOnceAndAfterReload(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	dataDir := t.TempDir()
	identity, err := authority.Provision(dataDir, pki.Peer{Role: pki.RoleHost, Name: "worker"})
	require.NoError(t, err)
	clientConfig, serverConfig := identity.ClientTLS(pki.RoleHost, ""), identity.ServerTLS()

	key, err := pki.GenerateKey()
	require.NoError(t, err)
	expired, err := authority.Sign(identity.Peer, key.Public(), -time.Hour)
	require.NoError(t, err)
	require.NoError(t, identity.Replace(expired, key))
	_, err = runHandshake(t, clientConfig, serverConfig)
	require.ErrorContains(t, err, "expired")
	reloaded, err := pki.Load(dataDir)
	require.NoError(t, err)
	require.Equal(t, identity.Certificate().Raw, reloaded.Certificate().Raw)
}
