package ingress_test

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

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

func TestAppConnectionClosesAfterItsClientConnection(t *testing.T) {
	routertest.RunForEachProtocol(t, func(t *testing.T, protocol string) {
		closed := make(chan struct{})
		f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) {
			defer close(closed)
			conn, _, _ := http.NewResponseController(w).Hijack()
			defer conn.Close()
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok")
			_, _ = io.Copy(io.Discard, conn)
		})
		client := f.NewClient(protocol)
		require.Equal(t, "ok", client.Fetch(http.MethodGet, "app", nil).Text)
		require.Eventually(t, func() bool {
			client.CloseIdleConnections()
			select {
			case <-closed:
				return true
			default:
				return false
			}
		}, routertest.WaitTimeout, time.Millisecond)
	})
}
