package bucket

import (
	"context"
	"net"
	"net/http"
	"time"

	"github.com/minio/minio-go/v7"
)

// stallTimeout equals the library's timeout for the head of a response. It has none for a body.
const stallTimeout = time.Minute

// newTransport returns a transport that fails a request once no byte has moved for timeout.
func newTransport(isSecure bool, timeout time.Duration) (*http.Transport, error) {
	transport, err := minio.DefaultTransport(isSecure)
	if err != nil {
		return nil, err
	}
	dial := transport.DialContext
	transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return deadlineConn{connection, timeout}, nil
	}
	// An idle connection must leave the pool before its pending read times out.
	transport.IdleConnTimeout = timeout / 2
	return transport, nil
}

// deadlineConn extends both deadlines at each call, because the read of a response starts before its request is written.
type deadlineConn struct {
	net.Conn
	timeout time.Duration
}

func (c deadlineConn) Read(buffer []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout))
	return c.Conn.Read(buffer)
}

func (c deadlineConn) Write(data []byte) (int, error) {
	_ = c.SetDeadline(time.Now().Add(c.timeout))
	return c.Conn.Write(data)
}
