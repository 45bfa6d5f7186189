package node

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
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

func TestNodesOfDifferentProtocolVersionsRefuseEachOther(t *testing.T) {
	identity := pkitest.NewIssuer(t)(pki.RoleHost, "host")
	mux := http.NewServeMux()
	mux.HandleFunc("/service/Procedure", func(http.ResponseWriter, *http.Request) { t.Error("the call was executed") })

	firstReleaseServer := httptest.NewUnstartedServer(mux)
	firstReleaseServer.TLS, firstReleaseServer.EnableHTTP2 = identity.ServerTLS(), true
	firstReleaseServer.StartTLS()
	defer firstReleaseServer.Close()
	_, err := NewRPCClient(identity, pki.RoleHost, "").Get(FormatRPCURL(firstReleaseServer.Listener.Addr().String()) + "/service/Procedure")
	require.ErrorContains(t, err, "incompatible releases")

	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = ServeRPC(t.Context(), listener, identity, mux) }()
	firstReleaseClient := &http.Client{Transport: &http.Transport{TLSClientConfig: identity.ClientTLS(pki.RoleHost, ""), ForceAttemptHTTP2: true}}
	response, err := firstReleaseClient.Post("https://"+listener.Addr().String()+"/service/Procedure", "application/proto", nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Contains(t, string(body), "incompatible releases")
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
