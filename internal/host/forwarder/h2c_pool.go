package forwarder

import (
	"context"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/transport/http1"
)

// h2cStreamWindow bounds what the HTTP/2 client buffers for a stream whose reader has stalled.
const h2cStreamWindow = 256 << 10

var clockOrigin = time.Now()

// h2cPool holds the HTTP/2 connections to one instance, for all loops. It uses
// http.ClientConn, which unlike http.Transport.RoundTrip never repeats a request.
type h2cPool struct {
	mutex       sync.Mutex
	connections []*h2cConn
	isClosed    bool
}

type h2cConn struct {
	*http.ClientConn
	userCount int
	idleSince time.Duration
}

// reserve returns a connection on which the caller must make one round trip, and then call release.
func (p *h2cPool) reserve(endpoint *Endpoint) (*h2cConn, error) {
	// A dial needs no answer from the app, so holding the mutex is brief, and
	// it keeps a burst from opening one connection for each request.
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := time.Since(clockOrigin)
	p.closeIdleLocked(func(idle *h2cConn) bool {
		return idle.Available() == 0 || !endpoint.reuse.allowReuse(now-idle.idleSince, now)
	})
	for _, connection := range p.connections {
		if connection.Reserve() == nil {
			connection.userCount++
			return connection, nil
		}
	}
	clientConn, err := dialH2C(endpoint.instance)
	if err != nil {
		return nil, err
	}
	connection := &h2cConn{ClientConn: clientConn, userCount: 1}
	p.connections = append(p.connections, connection)
	return connection, nil
}

func (p *h2cPool) release(connection *h2cConn) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	connection.userCount--
	connection.idleSince = time.Since(clockOrigin)
	p.closeIdleLocked(func(*h2cConn) bool { return p.isClosed })
}

func (p *h2cPool) close() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isClosed = true
	p.closeIdleLocked(func(*h2cConn) bool { return true })
}

func (p *h2cPool) closeIdleLocked(shouldClose func(*h2cConn) bool) {
	p.connections = slices.DeleteFunc(p.connections, func(connection *h2cConn) bool {
		if connection.userCount > 0 || !shouldClose(connection) {
			return false
		}
		_ = connection.Close()
		return true
	})
}

// dialH2C returns a connection with one reserved stream.
func dialH2C(instance Instance) (*http.ClientConn, error) {
	transport := &http.Transport{
		Protocols:              new(http.Protocols),
		HTTP2:                  &http.HTTP2Config{MaxReceiveBufferPerStream: h2cStreamWindow},
		DisableCompression:     true,
		MaxResponseHeaderBytes: http1.MaxHeadSize,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			fd, err := instance.Connect()
			if err != nil {
				return nil, err
			}
			file := os.NewFile(uintptr(fd), "app connection")
			defer file.Close()
			return net.FileConn(file)
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	conn, err := transport.NewClientConn(context.Background(), "http", "instance:80")
	if err != nil {
		return nil, err
	}
	if err := conn.Reserve(); err != nil {
		_ = conn.Close()
		return nil, err
	}
	return conn, nil
}
