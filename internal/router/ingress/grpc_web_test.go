package ingress_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestOtherOriginCanReadOnlyTheRefusalOfAGRPCWebCall(t *testing.T) {
	t.Parallel()
	const origin = "https://page.test"
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		f := routertest.Start(t, routertest.WriteOK)
		f.Hosts[0].RejectAll(failure.ConcurrencyLimit, session.RetryNever)
		client := f.NewClient(protocol)
		fetchHeader := func(contentType string) http.Header {
			request := client.NewRequest(http.MethodPost, "app", nil)
			request.Header = http.Header{"Content-Type": {contentType}, "Origin": {origin}}
			result := routertest.ReadResult(client.Do(request))
			require.NoError(t, result.Err)
			require.Equal(t, "concurrency_limit", result.Header.Get("Cirrus-Error"))
			return result.Header
		}
		header := fetchHeader("application/grpc-web+proto")
		require.Equal(t, origin, header.Get("Access-Control-Allow-Origin"))
		require.Equal(t, "true", header.Get("Access-Control-Allow-Credentials"))
		require.Contains(t, header.Get("Access-Control-Expose-Headers"), "Grpc-Status, Grpc-Message")
		require.Empty(t, fetchHeader("text/plain").Get("Access-Control-Allow-Origin"), "no preflight precedes this request")
	})
}
