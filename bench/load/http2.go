package load

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptrace"
	"sync"
	"sync/atomic"

	"cirrus.example/cirrus/bench/payload"
	"cirrus.example/cirrus/bench/workload"
)

type http2Connection struct {
	*http.ClientConn
	id          string
	connectTime int64
}

type http2PoolKey struct {
	poolKey
	routerIndex int
}

// http2Pool holds the connections that concurrent operations share. The zero value is ready for use.
type http2Pool struct {
	mutex       sync.Mutex
	connections map[http2PoolKey][]*http2Connection
}

// find returns a connection that accepts a request, or nil. Those that do not are dropped, and close once they are idle.
func (p *http2Pool) find(key http2PoolKey) *http2Connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connection := range p.connections[key] {
		if connection.Available() > 0 {
			return connection
		}
		p.connections[key] = p.connections[key][1:]
	}
	return nil
}

func (p *http2Pool) add(key http2PoolKey, connection *http2Connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.connections == nil {
		p.connections = map[http2PoolKey][]*http2Connection{}
	}
	p.connections[key] = append(p.connections[key], connection)
}

func (p *http2Pool) closeAll() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, connections := range p.connections {
		for _, connection := range connections {
			connection.Close()
		}
	}
	clear(p.connections)
}

type http2Transport struct {
	*exchange
	key        http2PoolKey
	connection *http2Connection
	// closeStream resets the stream unless it has ended.
	closeStream context.CancelFunc
	body        io.Closer
}

func connectHTTP2(e *exchange) (transport, error) {
	t := &http2Transport{exchange: e, key: http2PoolKey{poolKey{e.record.Service, e.Traffic.Endpoint}, e.selectRouter()}, body: http.NoBody}
	if !e.UsesNewConnection {
		t.connection = e.generator.http2Pool.find(t.key)
	}
	if t.connection == nil {
		return t, t.openConnection()
	}
	e.record.Connection, e.record.ConnectTime = t.connection.id, t.connection.connectTime
	return t, nil
}

func (t *http2Transport) openConnection() error {
	socket, err := t.dial(t.key.routerIndex)
	if err != nil {
		return err
	}
	// The socket already has TLS if the endpoint needs it.
	settings := &http.Transport{
		Protocols: &http.Protocols{}, DisableCompression: true, IdleConnTimeout: maxIdleTime,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return socket, nil },
	}
	settings.Protocols.SetUnencryptedHTTP2(true)
	connection, err := settings.NewClientConn(context.Background(), "http", socket.RemoteAddr().String())
	if err != nil {
		socket.Close()
		return err
	}
	t.connection = &http2Connection{connection, t.record.Connection, t.record.ConnectTime}
	if !t.UsesNewConnection {
		t.generator.http2Pool.add(t.key, t.connection)
	}
	return nil
}

func (t *http2Transport) roundTrip(ctx context.Context, target string, bodySize int64) (*http.Response, error) {
	ctx, t.closeStream = context.WithDeadline(ctx, t.deadline)
	var isSent atomic.Bool
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaderField: func(string, []string) { isSent.Store(true) }})
	response, err := t.send(ctx, target, bodySize)
	if err != nil && ctx.Err() == nil && !isSent.Load() { // GOAWAY arrived after the connection was selected.
		if err = t.openConnection(); err == nil {
			response, err = t.send(ctx, target, bodySize)
		}
	}
	if err == nil {
		t.body = response.Body
	}
	return response, err
}

func (t *http2Transport) send(ctx context.Context, target string, bodySize int64) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+t.getHost()+target, nil)
	if err != nil {
		return nil, err
	}
	if t.Traffic.Endpoint == workload.EndpointTLS {
		request.URL.Scheme = "https"
	}
	if bodySize > 0 {
		request.Method, request.ContentLength, request.Body = http.MethodPost, bodySize, io.NopCloser(payload.NewBody(t.record.ID, bodySize))
	}
	return t.connection.RoundTrip(request)
}

func (t *http2Transport) release() {
	t.body.Close()
	t.closeStream()
	if t.UsesNewConnection {
		t.connection.Close()
	}
}
