package forwarder

import (
	"fmt"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/session"
)

func TestGRPCStatusArrivesInTrailersOrInABodilessHead(t *testing.T) {
	f, server := newFixture(t, ProtocolH2C), grpc.NewServer()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(f.instance.listener) }()
	defer server.Stop()
	callMethod := func(method string) result {
		text := "POST /grpc.health.v1.Health/" + method + " HTTP/1.1\r\nHost: app\r\nContent-Type: application/grpc\r\nTE: trailers\r\nTransfer-Encoding: chunked\r\n\r\n"
		started := f.startCall("app", session.RequestHead{Text: []byte(text), Framing: session.BodyChunked})
		started.writeBody(make([]byte, 5)) // an empty message
		started.endBody("")
		return started.waitForEnd()
	}

	response := callMethod("Check")
	response.requireComplete(t, "\x00\x00\x00\x00\x02\x08\x01") // status: SERVING
	require.Contains(t, response.trailers, "Grpc-Status: 0\r\n")

	response = callMethod("Unknown")
	response.requireComplete(t, "")
	require.Contains(t, response.heads[0], "Grpc-Status: 12\r\n")
	require.Zero(t, response.bodyLength)
}

func TestH2CAppSeesTheTargetAndFieldsUnchanged(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	f.serveHTTP(func(writer http.ResponseWriter, request *http.Request) {
		_, _ = fmt.Fprintln(writer, request.Host, request.RequestURI, request.Header)
	})
	for _, target := range []string{"/", "/a%2Fb/../c?x=%20&y", "//double?q"} {
		head := session.RequestHead{Text: []byte("GET " + target + " HTTP/1.1\r\nHost: app:8080\r\nA: 1\r\nA: 2\r\n\r\n")}
		f.performCall(head).requireComplete(t, "app:8080 "+target+" map[A:[1 2]]\n")
	}
}

func TestH2CStreamResetIsNeverACompleteResponse(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	f.serveHTTP(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "one")
		_ = http.NewResponseController(writer).Flush()
		panic(http.ErrAbortHandler)
	})
	require.Equal(t, failure.InstanceFailed, f.performCall(getHead).resetCode)
}

func TestH2CHeadThatExpandsBeyondAFrameFailsOnlyItsStream(t *testing.T) {
	f := newFixture(t, ProtocolH2C)
	f.serveHTTP(func(writer http.ResponseWriter, _ *http.Request) {
		var names []byte
		for index := range 10_000 {
			names = fmt.Appendf(names, "%d,", index)
		}
		writer.Header().Set("Trailer", string(names))
	})
	require.Equal(t, failure.InstanceFailed, f.performCall(getHead).resetCode)
}
