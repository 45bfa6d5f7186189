package ingress_test

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/ingress"
	"cirrus.example/cirrus/internal/router/routertest"
)

func TestPipelinedRequestsAreAnsweredInOrderAfterHalfClose(t *testing.T) {
	client := routertest.Start(t, routertest.EchoBody).SendRaw(routertest.PostPrefix + "Content-Length: 3\r\n\r\none" +
		"POST / HTTP/1.1\r\nHost: unknown.example\r\nContent-Length: 3\r\n\r\ntwo" +
		"POST / HTTP/1.1\r\nHost: APP.Localhost.:80\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nthree\r\n0\r\n\r\n")
	require.NoError(t, client.CloseWrite())
	require.Equal(t, "one", client.ReadResponse().Text)
	client.ReadResponse().RequireRefusal(t, failure.ServiceNotFound)
	require.Equal(t, "three", client.ReadResponse().Text)
	client.RequireEOF()
}

func TestHalfClosedClientGetsTheResponseAfterAWake(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	waiters := f.Hosts[0].QueueService("app")
	client := f.SendRaw(routertest.GetRequest)
	require.NoError(t, client.CloseWrite())
	_, err := client.Reader.Peek(1)
	require.NoError(t, err)
	(<-waiters).Deliver(f.Hosts[0].GrantLease(1))
	require.Equal(t, "ok", client.ReadResponse().Text)
}

func TestHTTP10(t *testing.T) {
	const request = "GET / HTTP/1.0\r\nHost: app.localhost\r\nConnection: keep-alive\r\n\r\n"
	const chunked = "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n"
	client := routertest.Start(t, routertest.WriteOK).SendRaw(request)
	require.Equal(t, "keep-alive", client.ReadResponse().Header.Get("Connection"))
	require.True(t, client.SendText("GET http://app.localhost HTTP/1.0\r\n\r\n").ReadResponse().Close)
	client.RequireEOF()

	response := routertest.Start(t, respondRaw(chunked+"0\r\n\r\n", false)).SendRaw(request).ReadResponse()
	require.Equal(t, "ok", response.Text)
	require.Empty(t, response.TransferEncoding)

	_, err := io.ReadAll(routertest.Start(t, respondRaw(chunked, false)).SendRaw(request))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestExpectContinue(t *testing.T) {
	const request = routertest.PostPrefix + "Expect: 100-continue\r\nContent-Length: 4\r\n\r\n"
	f := routertest.Start(t, routertest.EchoBody)
	client := f.SendRaw(request)
	require.Equal(t, http.StatusContinue, client.ReadResponse().StatusCode)
	require.Equal(t, "body", client.SendText("body").ReadResponse().Text)

	f.Hosts[0].RejectAll(failure.ConcurrencyLimit, 0)
	client.SendText(request).ReadResponse().RequireRefusal(t, failure.ConcurrencyLimit)
	client.RequireEOF()
}

func TestFinalStatusEndsARequestWhoseClientAwaitsContinue(t *testing.T) {
	t.Parallel()
	bodies := make(chan string, 2)
	f := routertest.Start(t, func(w http.ResponseWriter, _ *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprint(conn, "HTTP/1.1 202 Accepted\r\nContent-Length: 0\r\n\r\n")
		body, _ := io.ReadAll(io.LimitReader(buffered, 4))
		bodies <- string(body)
	})
	const request = routertest.PostPrefix + "Expect: 100-continue\r\nContent-Length: 4\r\n\r\n"
	sending := f.SendRaw(request + "b")
	require.Equal(t, http.StatusAccepted, sending.ReadResponse().StatusCode)
	sending.SendText("o")
	silent := f.SendRaw(request)
	require.Equal(t, http.StatusAccepted, silent.ReadResponse().StatusCode)
	silent.RequireEOF()
	require.Empty(t, <-bodies)
	sending.SendText("dy")
	require.Equal(t, "body", <-bodies, "a pause ended a body that had begun")
	f.WaitForCount(&f.Hosts[0].LeaseCount, 0)
}

func TestRefusalIsReadableAfterTheWholeUpload(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK)
	f.Hosts[0].RejectAll(failure.ConcurrencyLimit, 0)
	f.SendRaw(routertest.PostPrefix+"Content-Length: 30000000\r\n\r\n"+strings.Repeat("a", 30_000_000)).ReadResponse().RequireRefusal(t, failure.ConcurrencyLimit)
}

func TestBodyAfterAnEarlyResponseIsNotARequest(t *testing.T) {
	f := routertest.Start(t, respondRaw("HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", false))
	client := f.SendRaw(fmt.Sprintf(routertest.PostPrefix+"Content-Length: %d\r\n\r\n", len(routertest.GetRequest)))
	require.Equal(t, http.StatusRequestEntityTooLarge, client.ReadResponse().StatusCode)
	client.SendText(routertest.GetRequest+"GET / HTTP/1.1\r\nHost: unknown.example\r\n\r\n").ReadResponse().RequireRefusal(t, failure.ServiceNotFound)
	require.EqualValues(t, 1, f.AppCalls.Load())
}

func TestInvalidRequestsAreRefusedAndCloseTheConnection(t *testing.T) {
	f := routertest.Start(t, routertest.EchoBody, func(f *routertest.Fixture) { f.Options.HeaderTimeout = 50 * time.Millisecond })
	for request, expectedStatus := range map[string]int{
		routertest.PostPrefix + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n" + routertest.GetRequest: http.StatusBadRequest,
		routertest.PostPrefix + "Transfer-Encoding: chunked\r\n\r\nz\r\n" + routertest.GetRequest:                          http.StatusBadRequest,
		"OPTIONS * HTTP/1.1\r\nHost: app.localhost\r\nMax-Forwards: 0\r\n\r\n":                                             http.StatusNotImplemented,
		routertest.PostPrefix: http.StatusRequestTimeout,
	} {
		client := f.SendRaw(request)
		response := client.ReadResponse()
		require.Equal(t, expectedStatus, response.StatusCode)
		require.Equal(t, "none", response.Header.Get("Cirrus-Delivery"))
		client.RequireEOF()
	}
	require.Zero(t, f.Hosts[0].AcquireCount.Load())

	client := f.SendRaw(routertest.PostPrefix + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n")
	f.WaitForCount(&f.AppCalls, 1)
	require.Equal(t, "unknown", client.SendText("z\r\n").ReadResponse().Header.Get("Cirrus-Delivery"))
}

func TestTunnelOutlastsTimeoutsAndRelaysHalfClose(t *testing.T) {
	f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", r.Header.Get("Upgrade"))
		received, _ := io.ReadAll(buffered)
		fmt.Fprintf(conn, "received %s", received)
	}, func(f *routertest.Fixture) {
		f.Options = ingress.Options{HeaderTimeout: time.Second, IdleTimeout: time.Second}
	})
	client := f.SendRaw("GET / HTTP/1.1\r\nHost: app.localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\nearly")
	require.Equal(t, "websocket", client.ReadResponse().Header.Get("Upgrade"))
	f.SendRaw("").RequireEOF() // the idle timeout has passed
	require.NoError(t, client.SendText(" late").CloseWrite())
	received, err := io.ReadAll(client.Reader)
	require.NoError(t, err)
	require.Equal(t, "received early late", string(received))
}

func TestConnectionLimit(t *testing.T) {
	f := routertest.Start(t, routertest.WriteOK, func(f *routertest.Fixture) { f.MaxClients = 1 })
	first := f.SendRaw(routertest.GetRequest)
	first.ReadResponse()
	f.SendRaw("").ReadResponse().RequireRefusal(t, failure.QueueFull)
	require.Equal(t, "ok", first.SendText(routertest.GetRequest).ReadResponse().Text)
}

const (
	proxyHeaderV1 = "PROXY TCP6 2001:db8::7 2001:db8::1 5000 80\r\n"
	proxyHeaderV2 = "\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c\xc0\x00\x02\x07\xc0\x00\x02\x01\x13\x88\x00\x50"
)

func TestProxyProtocol(t *testing.T) {
	const request = "GET / HTTP/1.0\r\nHost: app.localhost\r\nX-Forwarded-For: 198.51.100.1\r\n\r\n"
	f := routertest.Start(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header.Get("X-Forwarded-For")) }, func(f *routertest.Fixture) {
		f.Options.ProxyProtocol, f.Options.TrustedProxies = true, []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	})
	for header, expected := range map[string]string{
		proxyHeaderV1: "2001:db8::7", proxyHeaderV2: "192.0.2.7", "PROXY UNKNOWN\r\n": "127.0.0.1",
		"PROXY TCP4 192.0.2.7 192.0.2.1 5000 80\r\n":   "192.0.2.7",
		"PROXY TCP6 2001:db8::7 192.0.2.1 5000 80\r\n": "2001:db8::7",
		"PROXY TCP4 192.0.2.7 2001:db8::1 5000 80\r\n": "192.0.2.7",
	} {
		require.Equal(t, expected, f.SendRaw(header+request).ReadResponse().Text)
	}
	response, _ := io.ReadAll(f.SendRaw(request))
	require.Empty(t, response)

	conn, err := net.Dial("tcp", f.Listeners.TLS.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	fmt.Fprint(conn, proxyHeaderV2)
	tlsConn := tls.Client(conn, &tls.Config{InsecureSkipVerify: true})
	fmt.Fprint(tlsConn, request)
	response, err = io.ReadAll(tlsConn)
	require.NoError(t, err)
	require.Contains(t, string(response), "\r\n\r\n192.0.2.7")
}

// FuzzReadProxyHeader checks that an accepted header is read to its end and no further.
func FuzzReadProxyHeader(f *testing.F) {
	f.Add([]byte(proxyHeaderV1 + routertest.GetRequest))
	f.Add([]byte(proxyHeaderV2 + routertest.GetRequest))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		expected, err := ingress.ReadProxyHeader(reader)
		if err != nil {
			return
		}
		header := input[:len(input)-reader.Len()]
		address, err := ingress.ReadProxyHeader(bytes.NewReader(header))
		require.NoError(t, err)
		require.Equal(t, expected, address)
		_, err = ingress.ReadProxyHeader(bytes.NewReader(header[:len(header)-1]))
		require.Error(t, err)
	})
}
