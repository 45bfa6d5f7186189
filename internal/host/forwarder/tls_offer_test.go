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
	head := upgradeHead
	head.Text = bytes.Replace(head.Text, []byte("websocket"), []byte("TLS/1.2"), 1)
	for range 2 {
		f.performCall(head).requireComplete(t, "HTTP/2.0")
	}
}
