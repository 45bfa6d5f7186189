package node

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/cluster/pki"
)

const (
	connectTimeout    = 5 * time.Second
	headerTimeout     = 30 * time.Second
	idleClientTimeout = 60 * time.Second
	// A connection that is silent for pingInterval + pingTimeout is closed, so
	// that a stream to a machine without power ends and the caller reconnects.
	pingInterval = 10 * time.Second
	pingTimeout  = 10 * time.Second
	// maxConcurrentCalls bounds the calls on one connection; clients open another beyond it.
	maxConcurrentCalls = 2000
	// maxPublicStreams and publicStreamWindowBytes bound the unread request bodies on a connection of ServeAPI.
	maxPublicStreams        = 250
	publicStreamWindowBytes = 256 << 10
)

// ErrRemoved is why the controllers refuse a node that an operator has removed.
var ErrRemoved = errors.New("the node was removed from the cluster; join again with an empty data directory")

type callerKey struct{}

// GetCaller returns the authenticated node that made the call with context ctx.
func GetCaller(ctx context.Context) pki.Peer {
	caller, _ := ctx.Value(callerKey{}).(pki.Peer)
	return caller
}

type connectionKey struct{}

// AbortConnection closes the connection on which ServeRPC received the call with context ctx, which fails all its calls.
func AbortConnection(ctx context.Context) {
	if connection, found := ctx.Value(connectionKey{}).(*tls.Conn); found {
		connection.NetConn().Close() // tls.Conn.Close can block on its alert.
	}
}

// RequireRole answers 403 to callers whose role is not in allowedRoles.
func RequireRole(handler http.Handler, allowedRoles ...pki.Role) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := GetCaller(r.Context()).CheckRole(allowedRoles...); err != nil {
			w.Header().Set(protocolHeader, protocolText)
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(w, r)
	})
}

// Protocol is a protocol that shares the RPC port, and that a client selects by ALPN.
type Protocol struct {
	Name string
	// Serve gets a connection from an authenticated node of any role, which is closed when it returns.
	Serve func(*tls.Conn)
}

// ServeRPC serves handler over mTLS and HTTP/2 to the cluster's nodes until ctx
// ends, then closes listener and every connection and returns nil.
func ServeRPC(ctx context.Context, listener net.Listener, identity *pki.Identity, handler http.Handler, protocols ...Protocol) error {
	handler = requireProtocolVersion(handler, identity.Name)
	server := newServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		caller := pki.PeerOf(*r.TLS)
		if err := identity.CheckRevocation(caller); err != nil { // The connection can be older than the removal.
			http.Error(w, err.Error(), http.StatusForbidden)
			return
		}
		handler.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), callerKey{}, caller)))
	}))
	server.Protocols, server.TLSNextProto = &http.Protocols{}, map[string]func(*http.Server, *tls.Conn, http.Handler){}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, connection)
	}
	tlsConfig := identity.ServerTLS()
	for _, protocol := range protocols {
		tlsConfig.NextProtos = append(tlsConfig.NextProtos, protocol.Name)
		server.TLSNextProto[protocol.Name] = func(_ *http.Server, connection *tls.Conn, _ http.Handler) { protocol.Serve(connection) }
	}
	tlsConfig.NextProtos = append(tlsConfig.NextProtos, "h2")
	return runServer(ctx, tls.NewListener(listener, tlsConfig), server)
}

// ServeHTTP serves handler until ctx ends, then closes listener and every connection and returns nil.
func ServeHTTP(ctx context.Context, listener net.Listener, handler http.Handler) error {
	return runServer(ctx, listener, newServer(handler))
}

// ServeAPI is ServeHTTP for a handler that lets requests wait with their bodies unread.
func ServeAPI(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := newServer(handler)
	server.HTTP2.MaxConcurrentStreams, server.HTTP2.MaxReceiveBufferPerStream = maxPublicStreams, publicStreamWindowBytes
	// With a smaller connection window, the bodies of waiting requests would block those of running ones.
	server.HTTP2.MaxReceiveBufferPerConnection = maxPublicStreams * publicStreamWindowBytes
	return runServer(ctx, listener, server)
}

func newServer(handler http.Handler) *http.Server {
	return &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: headerTimeout,
		// The client pings first, so the server's own ping is only sent to a dead client.
		HTTP2:    &http.HTTP2Config{MaxConcurrentStreams: maxConcurrentCalls, SendPingTimeout: 3 * pingInterval, PingTimeout: pingTimeout},
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
}

func runServer(ctx context.Context, listener net.Listener, server *http.Server) error {
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// NewRPCClient returns an HTTP client for Connect calls to the named node of
// role, or to any node of role if name is empty. It keeps connections open, so
// reuse it.
func NewRPCClient(identity *pki.Identity, role pki.Role, name string) *http.Client {
	protocols := &http.Protocols{}
	protocols.SetHTTP2(true)
	return &http.Client{Transport: versionCheckingTransport{ownName: identity.Name, Transport: &http.Transport{
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     identity.ClientTLS(role, name),
		TLSHandshakeTimeout: 2 * connectTimeout,
		IdleConnTimeout:     idleClientTimeout,
		MaxConnsPerHost:     1, // Otherwise each call that waits for the first handshake starts another.
		DisableCompression:  true,
		Protocols:           protocols,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingInterval, PingTimeout: pingTimeout},
	}}}
}

// FormatRPCURL returns the Connect base URL of the RPC server at address.
func FormatRPCURL(address string) string {
	return "https://" + address + protocolPathPrefix
}
