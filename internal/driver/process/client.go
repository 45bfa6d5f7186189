//go:build linux

package process

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"os"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sockdiag"
)

const (
	probeUserAgent       = "cirrus-probe"
	maxProbeHeaderBytes  = 1 << 20
	maxProbeContentBytes = 64 << 20
)

var errOnlyGRPC = errors.New("the app accepts only gRPC calls, but readiness_path, warmup and after_restore_path are plain HTTP requests; serve the path over HTTP, or unset the setting")

// appClient sends the driver's own requests to an app, each on a new connection.
type appClient struct {
	sandbox *sandbox.Sandbox
	address netip.AddrPort
	usesH2C bool
}

// useConnection closes the connection when use returns or ctx ends.
func (c appClient) useConnection(ctx context.Context, use func(connection *os.File) error) error {
	socket, err := c.sandbox.Connect(c.address)
	if err != nil {
		return err
	}
	connection := os.NewFile(uintptr(socket), c.address.String())
	defer connection.Close()
	defer context.AfterFunc(ctx, func() { connection.Close() })()
	if err = use(connection); err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// statusError is a complete response with a status of 400 or above.
type statusError int

const errUnavailable = statusError(http.StatusServiceUnavailable)

func (e statusError) Error() string { return fmt.Sprintf("status %d", int(e)) }

func (c appClient) sendRequest(ctx context.Context, method, path string) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://localhost"+path, nil)
	if err != nil {
		return err
	}
	// Like a routed request it has no "Connection: close", so that the app runs the code that a wake needs.
	request.Header.Set("User-Agent", probeUserAgent)
	err = c.useConnection(ctx, func(connection *os.File) error {
		if c.usesH2C {
			return sendH2CRequest(connection, request)
		}
		if err := request.Write(connection); err != nil {
			return err
		}
		return readResponse(connection, request)
	})
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, path, err)
	}
	return nil
}

func readResponse(connection io.Reader, request *http.Request) error {
	limited := &io.LimitedReader{R: connection, N: maxProbeHeaderBytes}
	for reader := bufio.NewReader(limited); ; {
		response, err := http.ReadResponse(reader, request)
		if err != nil {
			return err
		}
		if response.StatusCode < http.StatusOK {
			continue
		}
		limited.N = maxProbeContentBytes
		if _, err := io.Copy(io.Discard, response.Body); err != nil && limited.N > 0 {
			return err
		}
		return checkStatus(response)
	}
}

// sendH2CRequest uses http.ClientConn, which never repeats a request.
func sendH2CRequest(connection *os.File, request *http.Request) error {
	transport := &http.Transport{
		Protocols:              &http.Protocols{},
		MaxResponseHeaderBytes: maxProbeHeaderBytes,
		DialContext:            func(context.Context, string, string) (net.Conn, error) { return net.FileConn(connection) },
		DisableCompression:     true,
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	client, err := transport.NewClientConn(request.Context(), "http", "localhost:80")
	if err != nil {
		return err
	}
	defer client.Close()
	response, err := client.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if err := checkStatus(response); err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, io.LimitReader(response.Body, maxProbeContentBytes))
	return err
}

func checkStatus(response *http.Response) error {
	switch {
	case response.Header.Get("Grpc-Status") != "":
		return errOnlyGRPC
	case response.StatusCode >= http.StatusBadRequest:
		return statusError(response.StatusCode)
	}
	return nil
}

// probeListener reports whether the app's port is open. If so, it sends
// end-of-file and waits, until ctx ends, for the app to close the connection: a
// pre-fork server listens long before its workers have started. Only an orderly close proves
// that the app has accepted the connection: a listener that closes resets those in its queue.
// onConnected runs before the end-of-file.
func (c appClient) probeListener(ctx context.Context, onConnected func(clientPort int)) (isListening, isAccepted bool) {
	err := c.useConnection(ctx, func(connection *os.File) error {
		raw, err := connection.SyscallConn()
		if err != nil {
			return err
		}
		err = raw.Control(func(socket uintptr) {
			onConnected(int(sockdiag.ReadLocalAddress(int(socket)).Port()))
			_, err := unix.Getpeername(int(socket))
			isListening = err == nil && unix.Shutdown(int(socket), unix.SHUT_WR) == nil
		})
		if isListening {
			_, err = io.CopyN(io.Discard, connection, maxProbeHeaderBytes)
		}
		return err
	})
	return isListening, isListening && errors.Is(err, io.EOF)
}
