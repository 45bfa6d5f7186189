package ingress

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
)

const postPrefix = "POST / HTTP/1.1\r\nHost: app.localhost\r\n"

func TestPipelinedRequestsAreAnsweredInOrderAfterHalfClose(t *testing.T) {
	client := startFixture(t, echoBody).sendRaw(postPrefix + "Content-Length: 3\r\n\r\none" +
		"POST / HTTP/1.1\r\nHost: unknown.example\r\nContent-Length: 3\r\n\r\ntwo" +
		"POST / HTTP/1.1\r\nHost: APP.Localhost.:80\r\nTransfer-Encoding: chunked\r\n\r\n5\r\nthree\r\n0\r\n\r\n")
	require.NoError(t, client.CloseWrite())
	require.Equal(t, "one", client.readResponse().body)
	client.readResponse().requireRefusal(t, failure.ServiceNotFound)
	require.Equal(t, "three", client.readResponse().body)
	client.requireEOF()
}

func TestHalfClosedClientGetsTheResponseAfterAWake(t *testing.T) {
	f := startFixture(t, writeOK)
	waiters := f.hosts[0].queueService("app")
	client := f.sendRaw(getRequest)
	require.NoError(t, client.CloseWrite())
	_, err := client.reader.Peek(1)
	require.NoError(t, err)
	(<-waiters).Deliver(f.hosts[0].grantLease(1))
	require.Equal(t, "ok", client.readResponse().body)
}

func TestHTTP10(t *testing.T) {
	const request = "GET / HTTP/1.0\r\nHost: app.localhost\r\nConnection: keep-alive\r\n\r\n"
	const chunked = "HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n"
	client := startFixture(t, writeOK).sendRaw(request)
	require.Equal(t, "keep-alive", client.readResponse().Header.Get("Connection"))
	require.True(t, client.sendText("GET http://app.localhost HTTP/1.0\r\n\r\n").readResponse().Close)
	client.requireEOF()

	response := startFixture(t, respondRaw(chunked+"0\r\n\r\n", false)).sendRaw(request).readResponse()
	require.Equal(t, "ok", response.body)
	require.Empty(t, response.TransferEncoding)

	_, err := io.ReadAll(startFixture(t, respondRaw(chunked, false)).sendRaw(request))
	require.ErrorIs(t, err, syscall.ECONNRESET)
}

func TestExpectContinue(t *testing.T) {
	const request = postPrefix + "Expect: 100-continue\r\nContent-Length: 4\r\n\r\n"
	f := startFixture(t, echoBody)
	client := f.sendRaw(request)
	require.Equal(t, http.StatusContinue, client.readResponse().StatusCode)
	require.Equal(t, "body", client.sendText("body").readResponse().body)

	f.hosts[0].rejectAll(failure.ConcurrencyLimit, 0)
	client.sendText(request).readResponse().requireRefusal(t, failure.ConcurrencyLimit)
	client.requireEOF()
}

func TestRefusalIsReadableAfterTheWholeUpload(t *testing.T) {
	f := startFixture(t, writeOK)
	f.hosts[0].rejectAll(failure.ConcurrencyLimit, 0)
	f.sendRaw(postPrefix+"Content-Length: 30000000\r\n\r\n"+strings.Repeat("a", 30_000_000)).readResponse().requireRefusal(t, failure.ConcurrencyLimit)
}

func TestBodyAfterAnEarlyResponseIsNotARequest(t *testing.T) {
	f := startFixture(t, respondRaw("HTTP/1.1 413 Too Large\r\nContent-Length: 0\r\nConnection: close\r\n\r\n", false))
	client := f.sendRaw(fmt.Sprintf(postPrefix+"Content-Length: %d\r\n\r\n", len(getRequest)))
	require.Equal(t, http.StatusRequestEntityTooLarge, client.readResponse().StatusCode)
	client.sendText(getRequest+"GET / HTTP/1.1\r\nHost: unknown.example\r\n\r\n").readResponse().requireRefusal(t, failure.ServiceNotFound)
	require.EqualValues(t, 1, f.appCalls.Load())
}

func TestInvalidRequestsAreRefusedAndCloseTheConnection(t *testing.T) {
	f := startFixture(t, echoBody, func(f *fixture) { f.options.HeaderTimeout = 50 * time.Millisecond })
	for request, expectedStatus := range map[string]int{
		postPrefix + "Content-Length: 5\r\nTransfer-Encoding: chunked\r\n\r\n0\r\n\r\n" + getRequest: http.StatusBadRequest,
		postPrefix + "Transfer-Encoding: chunked\r\n\r\nz\r\n" + getRequest:                          http.StatusBadRequest,
		"OPTIONS * HTTP/1.1\r\nHost: app.localhost\r\nMax-Forwards: 0\r\n\r\n":                       http.StatusNotImplemented,
		postPrefix: http.StatusRequestTimeout,
	} {
		client := f.sendRaw(request)
		response := client.readResponse()
		require.Equal(t, expectedStatus, response.StatusCode)
		require.Equal(t, "none", response.Header.Get("Cirrus-Delivery"))
		client.requireEOF()
	}
	require.Zero(t, f.hosts[0].acquireCount.Load())

	client := f.sendRaw(postPrefix + "Transfer-Encoding: chunked\r\n\r\n1\r\na\r\n")
	f.waitForCount(&f.appCalls, 1)
	require.Equal(t, "unknown", client.sendText("z\r\n").readResponse().Header.Get("Cirrus-Delivery"))
}

func TestTunnelOutlastsTimeoutsAndRelaysHalfClose(t *testing.T) {
	f := startFixture(t, func(w http.ResponseWriter, r *http.Request) {
		conn, buffered, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		fmt.Fprintf(conn, "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: %s\r\n\r\n", r.Header.Get("Upgrade"))
		received, _ := io.ReadAll(buffered)
		fmt.Fprintf(conn, "received %s", received)
	}, func(f *fixture) { f.options = Options{HeaderTimeout: time.Second, IdleTimeout: time.Second} })
	client := f.sendRaw("GET / HTTP/1.1\r\nHost: app.localhost\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\nearly")
	require.Equal(t, "websocket", client.readResponse().Header.Get("Upgrade"))
	f.sendRaw("").requireEOF() // the idle timeout has passed
	require.NoError(t, client.sendText(" late").CloseWrite())
	received, err := io.ReadAll(client.reader)
	require.NoError(t, err)
	require.Equal(t, "received early late", string(received))
}

func TestConnectionLimit(t *testing.T) {
	f := startFixture(t, writeOK, func(f *fixture) { f.maxClients = 1 })
	first := f.sendRaw(getRequest)
	first.readResponse()
	f.sendRaw("").readResponse().requireRefusal(t, failure.QueueFull)
	require.Equal(t, "ok", first.sendText(getRequest).readResponse().body)
}

const (
	proxyHeaderV1 = "PROXY TCP6 2001:db8::7 2001:db8::1 5000 80\r\n"
	proxyHeaderV2 = "\r\n\r\n\x00\r\nQUIT\n\x21\x11\x00\x0c\xc0\x00\x02\x07\xc0\x00\x02\x01\x13\x88\x00\x50"
)

func TestProxyProtocol(t *testing.T) {
	const request = "GET / HTTP/1.0\r\nHost: app.localhost\r\nX-Forwarded-For: 198.51.100.1\r\n\r\n"
	f := startFixture(t, func(w http.ResponseWriter, r *http.Request) { fmt.Fprint(w, r.Header.Get("X-Forwarded-For")) }, func(f *fixture) {
		f.options.ProxyProtocol, f.options.TrustedProxies = true, []netip.Prefix{netip.MustParsePrefix("127.0.0.0/8")}
	})
	for header, expected := range map[string]string{proxyHeaderV1: "2001:db8::7", proxyHeaderV2: "192.0.2.7", "PROXY UNKNOWN\r\n": "198.51.100.1, 127.0.0.1"} {
		require.Equal(t, expected, f.sendRaw(header+request).readResponse().body)
	}
	response, _ := io.ReadAll(f.sendRaw(request))
	require.Empty(t, response)

	conn, err := net.Dial("tcp", f.listeners.TLS.Addr().String())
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
	f.Add([]byte(proxyHeaderV1 + getRequest))
	f.Add([]byte(proxyHeaderV2 + getRequest))
	f.Fuzz(func(t *testing.T, input []byte) {
		reader := bytes.NewReader(input)
		expected, err := readProxyHeader(reader)
		if err != nil {
			return
		}
		header := input[:len(input)-reader.Len()]
		address, err := readProxyHeader(bytes.NewReader(header))
		require.NoError(t, err)
		require.Equal(t, expected, address)
		_, err = readProxyHeader(bytes.NewReader(header[:len(header)-1]))
		require.Error(t, err)
	})
}
