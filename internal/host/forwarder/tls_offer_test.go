package forwarder

import (
	"bytes"
	"io"
	"net/http"
	"testing"
)

func TestTLSOfferReachesAnH2CAppInHTTP2(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	f.serveBothProtocols(nil, func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.WriteString(writer, request.Proto+request.Header.Get("Upgrade"))
	})
	for _, offer := range []string{"TLS/1.2", "tls/1.2", "TLS", "TLS/1.2, tls/1.1"} {
		head := upgradeHead
		head.Text = bytes.Replace(head.Text, []byte("websocket"), []byte(offer), 1)
		f.performCall(head).requireComplete(t, "HTTP/2.0")
	}
}
