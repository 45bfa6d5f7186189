package load

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"

	"golang.org/x/net/http2"

	"cirrus.example/cirrus/bench/workload"
)

// requestHeadBytes is roughly what a client sends between the TLS handshake and the body.
const requestHeadBytes = 100

// selectRouter returns the index of the next router in turn.
func (e *exchange) selectRouter() int {
	index := int(e.generator.dialCount.Add(1)) % len(e.generator.Routers)
	e.record.Router = e.generator.Routers[index]
	return index
}

func (e *exchange) truncatesUpload() bool { return e.Traffic.AbortsUploads && e.AbortPosition > 0 }

// dial connects to the traffic's endpoint of the router at routerIndex.
func (e *exchange) dial(routerIndex int) (net.Conn, error) {
	addresses, config := e.generator.Routers, e.generator.TLS
	switch e.Traffic.Endpoint {
	case workload.EndpointTLS:
		// Routers without a configured certificate sign their own.
		addresses, config = e.generator.TLSAddresses, &tls.Config{ServerName: e.getHost(), InsecureSkipVerify: true}
		if e.Traffic.Protocol != workload.ProtocolHTTP1 {
			config.NextProtos = []string{http2.NextProtoTLS}
		}
	case workload.EndpointProxy:
		addresses, config = e.generator.ProxyAddresses, nil
	case workload.EndpointPlain:
	}
	if len(addresses) != len(e.generator.Routers) {
		return nil, fmt.Errorf("endpoint %q has %d addresses for %d routers", e.Traffic.Endpoint, len(addresses), len(e.generator.Routers))
	}
	socket, err := net.DialTimeout("tcp", addresses[routerIndex], connectTimeout)
	if err != nil {
		return nil, err
	}
	e.record.Connection, e.record.ConnectTime = e.record.ID, e.record.StartTime
	if e.truncatesUpload() {
		truncating := &truncatingConnection{Conn: socket, abort: e.abort}
		defer truncating.remainingBytes.Store(1 + int64(e.AbortPosition*float64(requestHeadBytes+e.RequestBytes))) // after the handshake
		socket = truncating
	}
	if config == nil {
		return socket, nil
	}
	secured := tls.Client(socket, config)
	ctx, cancel := context.WithDeadline(context.Background(), e.deadline)
	defer cancel()
	if err := secured.HandshakeContext(ctx); err != nil {
		socket.Close()
		return nil, err
	}
	return secured, nil
}

// truncatingConnection closes its socket inside the write that uses up remainingBytes. Zero means no limit.
type truncatingConnection struct {
	net.Conn
	remainingBytes atomic.Int64
	abort          func()
}

func (c *truncatingConnection) Write(data []byte) (int, error) {
	remainingBytes := c.remainingBytes.Load()
	if remainingBytes == 0 || remainingBytes > int64(len(data)) {
		c.remainingBytes.Store(max(0, remainingBytes-int64(len(data))))
		return c.Conn.Write(data)
	}
	count, _ := c.Conn.Write(data[:remainingBytes])
	c.abort()
	c.Close()
	return count, errTruncated
}
