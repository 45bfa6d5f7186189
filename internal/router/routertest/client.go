package routertest

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
)

// RunForEachProtocol runs test as a subtest for each protocol of NewClient.
func RunForEachProtocol(t *testing.T, test func(t *testing.T, protocol string)) {
	for _, protocol := range []string{"http1", "http1-tls", "h2c", "h2"} {
		t.Run(protocol, func(t *testing.T) { test(t, protocol) })
	}
}

// Client is an HTTP client of the router.
type Client struct {
	*http.Client
	T      testing.TB
	scheme string
}

// NewClient returns a client for protocol: "http1", "http1-tls", "h2c" or "h2".
func (f *Fixture) NewClient(protocol string) *Client {
	scheme, address := "http", f.Listeners.Plain.Addr().String()
	if protocol == "http1-tls" || protocol == "h2" {
		scheme, address = "https", f.Listeners.TLS.Addr().String()
	}
	transport := &http.Transport{
		Protocols:       &http.Protocols{},
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			conn, err := net.Dial("tcp", address)
			if err == nil {
				context.AfterFunc(f.T.Context(), func() { conn.Close() })
			}
			return conn, err
		},
	}
	transport.Protocols.SetHTTP1(protocol == "http1" || protocol == "http1-tls")
	transport.Protocols.SetHTTP2(protocol == "h2")
	transport.Protocols.SetUnencryptedHTTP2(protocol == "h2c")
	return &Client{Client: &http.Client{Transport: transport}, T: f.T, scheme: scheme}
}

// NewRequest returns a request for the root path of service.
func (c *Client) NewRequest(method, service string, body io.Reader) *http.Request {
	request, _ := http.NewRequestWithContext(c.T.Context(), method, c.scheme+"://localhost/", body)
	request.Host = service + ".localhost" // all services share the connections
	return request
}

// OpenEcho opens a stream to EchoFullDuplex.
func (c *Client) OpenEcho() (response *http.Response, upload *io.PipeWriter, exchangeMessage func(string)) {
	reader, upload := io.Pipe()
	request := c.NewRequest(http.MethodPost, "app", reader)
	request.Trailer = http.Header{"Checksum": {"42"}}
	response, err := c.Do(request)
	require.NoError(c.T, err)
	return response, upload, func(message string) {
		fmt.Fprint(upload, message)
		echoed := make([]byte, len(message))
		_, err := io.ReadFull(response.Body, echoed)
		require.NoError(c.T, err)
		require.Equal(c.T, message, string(echoed))
	}
}

// Result is a response with its body in Text, or an error.
type Result struct {
	*http.Response
	Text string
	Err  error
}

// ReadResult reads and closes the body of response, unless err is set.
func ReadResult(response *http.Response, err error) Result {
	if err != nil {
		return Result{Err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return Result{response, string(body), err}
}

// Fetch sends a request and requires a complete response.
func (c *Client) Fetch(method, service string, body io.Reader) Result {
	c.T.Helper()
	fetched := ReadResult(c.Do(c.NewRequest(method, service, body)))
	require.NoError(c.T, fetched.Err)
	return fetched
}

// StartRequests sends count concurrent GET requests to service.
func (c *Client) StartRequests(service string, count int) <-chan Result {
	results := make(chan Result, count)
	for range count {
		go func() { results <- ReadResult(c.Do(c.NewRequest(http.MethodGet, service, nil))) }()
	}
	return results
}

// RequireRefusal requires the platform's error response for code.
func (r Result) RequireRefusal(t *testing.T, code failure.Code) {
	t.Helper()
	require.NoError(t, r.Err)
	expected := code.Describe()
	require.Equal(t, expected.Name, r.Header.Get("Cirrus-Error"))
	require.Equal(t, expected.Status, r.StatusCode)
	require.Equal(t, expected.Delivery, r.Header.Get("Cirrus-Delivery"))
	require.NotEmpty(t, r.Header.Get("Retry-After"))
}

// RawClient is a plain TCP connection to the router.
type RawClient struct {
	*net.TCPConn
	t      testing.TB
	Reader *bufio.Reader
}

// PostPrefix is the head of a POST request without its framing fields and final line.
const PostPrefix = "POST / HTTP/1.1\r\nHost: app.localhost\r\n"

// GetRequest is a complete request.
const GetRequest = "GET / HTTP/1.1\r\nHost: app.localhost\r\n\r\n"

// SendRaw opens a plain connection and writes text to it.
func (f *Fixture) SendRaw(text string) *RawClient {
	conn, err := net.DialTCP("tcp", nil, f.Listeners.Plain.Addr().(*net.TCPAddr))
	require.NoError(f.T, err)
	require.NoError(f.T, conn.SetDeadline(time.Now().Add(WaitTimeout)))
	f.T.Cleanup(func() { conn.Close() })
	return (&RawClient{TCPConn: conn, t: f.T, Reader: bufio.NewReader(conn)}).SendText(text)
}

// SendText writes text and returns c.
func (c *RawClient) SendText(text string) *RawClient {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
	return c
}

// ReadResponse requires a complete response.
func (c *RawClient) ReadResponse() Result {
	c.t.Helper()
	response := ReadResult(http.ReadResponse(c.Reader, nil))
	require.NoError(c.t, response.Err)
	return response
}

// RequireEOF requires that the router closes the connection without further output.
func (c *RawClient) RequireEOF() {
	c.t.Helper()
	_, err := c.Reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}
