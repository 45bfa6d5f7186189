package ingress_test

import (
	"fmt"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/router/routertest"
)

func TestAppConnectionIsReusedOnlyByItsClientConnection(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		const requestCount = 200
		f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.RemoteAddr) })
		clients, owners := []*routertest.Client{f.NewClient(protocol), f.NewClient(protocol)}, map[string]int{}
		var previousAddress string
		for index := range requestCount {
			address := clients[index%2].Fetch(http.MethodGet, "app", nil).Text
			require.NotEqual(t, previousAddress, address)
			owners[address], previousAddress = index%2, address
		}
		require.Less(t, len(owners), requestCount, "no connection was reused")
	})
}
