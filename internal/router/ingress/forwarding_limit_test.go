package ingress_test

import (
	"net/http"
	"net/netip"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
)

func TestHeadThatGrowsInTheRouterEndsNoOtherStream(t *testing.T) {
	f := routertest.Start(t, routertest.EchoFullDuplex, func(f *routertest.Fixture) {
		f.Options.TrustedProxies = []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	})
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		response, upload, exchangeMessage := f.NewClient(protocol).OpenEcho()
		defer response.Body.Close()
		defer upload.Close()
		for _, test := range []struct {
			header         http.Header
			expectedStatus int
		}{
			{http.Header{"X-Forwarded-For": {strings.Repeat(",", 4000)}}, http.StatusOK},
			{http.Header{"X-Forwarded-For": {strings.Repeat("a,", 4000)}}, http.StatusRequestHeaderFieldsTooLarge},
			{http.Header{"X-Forwarded-For": {"a"}, "X-Forwarded-Host": {strings.Repeat("a", 50_000)}}, http.StatusRequestHeaderFieldsTooLarge},
		} {
			client := f.NewClient(protocol)
			request := client.NewRequest(http.MethodGet, "app", nil)
			request.Header = test.header
			result := routertest.ReadResult(client.Do(request))
			require.NoError(t, result.Err)
			require.Equal(t, test.expectedStatus, result.StatusCode)
			exchangeMessage("still open")
		}
	})
}
