// Package pkitest creates node identities for tests.
package pkitest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
)

// NewIssuer returns a function that issues identities of one new cluster.
func NewIssuer(t testing.TB) func(role pki.Role, name string) *pki.Identity {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	return func(role pki.Role, name string) *pki.Identity {
		identity, err := authority.Provision(t.TempDir(), pki.Peer{Role: role, Name: name})
		require.NoError(t, err)
		return identity
	}
}
