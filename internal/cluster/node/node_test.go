package node

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
)

func TestHandlerSeesCallerAndRefusesOtherRoles(t *testing.T) {
	issue := pkitest.NewIssuer(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	identity, result := issue(pki.RoleHost, "server"), make(chan error)
	go func() {
		result <- ServeRPC(ctx, listener, identity, RequireRole(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			fmt.Fprint(w, GetCaller(r.Context()).Name, " ", r.Proto)
		}), pki.RoleController))
	}()
	for role, expected := range map[pki.Role]string{pki.RoleController: "caller HTTP/2.0", pki.RoleRouter: "role is not allowed"} {
		response, err := NewRPCClient(issue(role, "caller"), pki.RoleHost, "server").Get(FormatRPCURL(listener.Addr().String()))
		require.NoError(t, err)
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(body), expected)
	}
	cancel()
	require.NoError(t, <-result)
}

func TestOpenRefusesAForeignOrBusyDataDirectory(t *testing.T) {
	config := &Config{DataDir: t.TempDir()}
	_, err := config.Open(pki.RoleHost)
	require.ErrorContains(t, err, "cirrus join")

	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	_, err = authority.Provision(config.DataDir, pki.Peer{Role: pki.RoleHost, Name: "worker"})
	require.NoError(t, err)
	_, err = config.Open(pki.RoleRouter)
	require.ErrorContains(t, err, `belongs to host "worker"`)

	unlock, err := config.Open(pki.RoleHost)
	require.NoError(t, err)
	synctest.Test(t, func(t *testing.T) {
		_, err = config.Open(pki.RoleHost)
		require.ErrorContains(t, err, "in use")
	})
	require.NoError(t, unlock())
}
