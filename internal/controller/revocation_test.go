package controller_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	"cirrus.example/cirrus/api/cirrus/v1/cirrusv1connect"
	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/controller/controllertest"
)

func TestRevocationFailsDeployInProgress(t *testing.T) {
	for _, rotatesSecret := range []bool{false, true} {
		t.Run(fmt.Sprint("rotatesSecret=", rotatesSecret), func(t *testing.T) {
			var buildCount atomic.Int32
			started, released := make(chan struct{}), make(chan struct{})
			c := startCluster(t, clusterOptions{hooks: controllertest.Hooks{
				OnBuild: func(ctx context.Context, request *hostv1.BuildSnapshotRequest) (*hostv1.BuildFailure, error) {
					if request.Spec.Command[0] == "slow" && buildCount.Add(1) == 1 {
						close(started)
						select {
						case <-released:
						case <-ctx.Done():
						}
					}
					return nil, nil
				},
			}})
			c.deployApp("web", "one")
			api, id := c.createToken(&cirrusv1.CreateTokenRequest{})
			results := make(chan error, 1)
			go func() {
				results <- getError(api.DeployRevision(t.Context(), &cirrusv1.DeployRequest{Service: "web", Command: []string{"slow"}}, nil))
			}()
			<-started
			require.NoError(t, getError(c.api.RevokeToken(t.Context(), &cirrusv1.RevokeTokenRequest{Id: id})))
			if rotatesSecret {
				require.NoError(t, getError(c.api.Deploy(t.Context(), &cirrusv1.DeployRequest{Service: "web", Secrets: map[string]string{"KEY": "rotated"}})))
			}
			close(released)
			requireError(t, <-results, connect.CodeUnauthenticated, "revoked")
			require.Equal(t, []string{"./app"}, c.getService("web").Revision.Command)
			require.EqualValues(t, 1, buildCount.Load(), "the revoked token's command booted with the rotated secret")
		})
	}
}

// sendRequestHead returns once the handler reads the body. The result sends body and returns the response's body.
func (c *testCluster) sendRequestHead(token, path, contentType, body string) (sendBody func() string) {
	connection, err := (&net.Dialer{}).DialContext(c.t.Context(), "tcp", c.configs[0].APIListen)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { connection.Close() })
	reader := bufio.NewReader(connection)
	exchange := func(text string) (statusCode int, responseBody string) {
		require.NoError(c.t, getError(io.WriteString(connection, text)))
		response, err := http.ReadResponse(reader, nil)
		require.NoError(c.t, err)
		defer response.Body.Close()
		content, err := io.ReadAll(response.Body)
		require.NoError(c.t, err)
		return response.StatusCode, string(content)
	}
	statusCode, _ := exchange(fmt.Sprintf("POST %s HTTP/1.1\r\nHost: api\r\nAuthorization: Bearer %s\r\nContent-Type: %s\r\nContent-Length: %d\r\nExpect: 100-continue\r\n\r\n",
		path, token, contentType, len(body)))
	require.Equal(c.t, http.StatusContinue, statusCode)
	return func() string {
		_, responseBody := exchange(body)
		return responseBody
	}
}

func TestRevocationFailsRequestWithDelayedBody(t *testing.T) {
	c := startCluster(t, clusterOptions{})
	for _, call := range []struct{ scope, path, contentType, body string }{
		{"admin", cirrusv1connect.AdminServiceCreateTokenProcedure, "application/json", `{"scope": "admin"}`},
		{"admin", cirrusv1connect.AdminServiceListTokensProcedure, "application/json", `{}`},
		{"admin", cirrusv1connect.AdminServiceCreateBackupProcedure, "application/connect+json", "\x00\x00\x00\x00\x02{}"},
		{"admin", cirrusv1connect.CirrusServiceListServicesProcedure, "application/json", `{"allProjects": true}`},
		{"join-host", cirrusv1connect.JoinServiceJoinProcedure, "application/json", `{"role": "host", "name": "late"}`},
		{"deploy", "/v1/artifacts", "application/x-tar", string(make([]byte, 1024))},
	} {
		token, err := c.api.CreateToken(t.Context(), &cirrusv1.CreateTokenRequest{Scope: call.scope})
		require.NoError(t, err)
		sendBody := c.sendRequestHead(token.Secret, call.path, call.contentType, call.body)
		require.NoError(t, getError(c.api.RevokeToken(t.Context(), &cirrusv1.RevokeTokenRequest{Id: token.Token.Id})))
		require.Contains(t, sendBody(), `"code":"unauthenticated"`, call.path)
	}
}

func TestTokenRevokesItself(t *testing.T) {
	c := startCluster(t, clusterOptions{controllerCount: 3})
	api, id := c.createToken(&cirrusv1.CreateTokenRequest{Scope: "admin"})
	require.NoError(t, getError(api.RevokeToken(t.Context(), &cirrusv1.RevokeTokenRequest{Id: id})))
	requireError(t, getError(api.ListTokens(t.Context(), &cirrusv1.ListTokensRequest{})), connect.CodeUnauthenticated, "revoked")
}
