// Package ingress accepts client connections. It reads the PROXY header,
// completes the TLS handshake, and passes each connection to the server of its
// HTTP version.
package ingress

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/http1server"
	"cirrus.example/cirrus/internal/router/http2server"
	"cirrus.example/cirrus/internal/router/httpserver"
	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/router/uploads"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// The values that Start uses for zero in Options.
const (
	DefaultUploadStallTimeout = time.Minute
	DefaultMaxStalledUploads  = 1024
	defaultMaxBacklogSize     = 256 << 20
	defaultBacklogInterval    = 10 * time.Second
	// defaultUnreadResponseTimeout equals the default deadline: a slow reader is silent until it has consumed half of its window.
	defaultUnreadResponseTimeout = 24 * time.Hour
)

// Options are the settings that an operator chooses.
type Options struct {
	// HeaderTimeout bounds the PROXY header with the TLS handshake, and each request head.
	HeaderTimeout time.Duration
	// IdleTimeout closes a connection that has no request.
	IdleTimeout time.Duration
	// UploadStallTimeout ends an HTTP/1 request whose app neither reads its body nor responds.
	UploadStallTimeout time.Duration
	// MaxStalledUploads limits such requests for each project.
	MaxStalledUploads int64
	// MaxBacklogSize, BacklogInterval and UnreadResponseTimeout are those of http2server.Config. They have no flag.
	MaxBacklogSize        int64
	BacklogInterval       time.Duration
	UnreadResponseTimeout time.Duration
	// AcknowledgementTimeout is the argument of reactor.Conn.SetAcknowledgementTimeout. It has no flag.
	AcknowledgementTimeout time.Duration
	// TrustedProxies may set Forwarded and X-Forwarded-* fields, and send PROXY headers.
	// Without ProxyProtocol they are HTTP proxies, whose connections are not pinned to a revision.
	TrustedProxies []netip.Prefix
	// ProxyProtocol requires a PROXY header on connections from TrustedProxies.
	ProxyProtocol bool
}

// Validate reports options that cannot work.
func (o *Options) Validate() error {
	if o.HeaderTimeout <= 0 || o.IdleTimeout <= 0 {
		return fmt.Errorf("--header-timeout %v and --keep-alive-timeout %v must be positive", o.HeaderTimeout, o.IdleTimeout)
	}
	if o.UploadStallTimeout <= 0 || o.MaxStalledUploads <= 0 {
		return fmt.Errorf("--upload-stall-timeout %v and --project-stalled-uploads %d must be positive", o.UploadStallTimeout, o.MaxStalledUploads)
	}
	if o.ProxyProtocol && len(o.TrustedProxies) == 0 {
		return errors.New("--proxy-protocol needs --trusted-proxies to list the addresses of the load balancers")
	}
	return nil
}

func (o *Options) isTrusted(address netip.Addr) bool {
	return slices.ContainsFunc(o.TrustedProxies, func(prefix netip.Prefix) bool { return prefix.Contains(address) })
}

// Config configures an Ingress.
type Config struct {
	Options
	Loops       *reactor.Group
	Dispatchers *dispatch.Group
	Connections *ConnectionCounter
	TLS         *tls.Config
}

// Ingress serves client connections from Start until Drain.
type Ingress struct {
	config       Config
	http1Server  *http1server.Server
	http2Server  *http2server.Server
	largeUploads uploads.LargeBuffers
	acceptLoop   *reactor.Loop
	stopEviction context.CancelFunc
	listeners    []*reactor.Listener // belongs to acceptLoop
}

// Start takes ownership of listeners. When ctx ends, TLS handshakes are aborted.
func Start(ctx context.Context, config Config, listeners Listeners) (*Ingress, error) {
	i := &Ingress{config: config, acceptLoop: config.Loops.Loops()[0]}
	serverConfig := httpserver.Config{
		LargeUploads:     &i.largeUploads,
		Dispatchers:      config.Dispatchers,
		HeaderTimeout:    config.HeaderTimeout,
		IdleTimeout:      config.IdleTimeout,
		ChargeConnection: config.Connections.chargeConnection,
		OnClosed:         config.Connections.remove,

		UnreadResponseTimeout: cmp.Or(config.UnreadResponseTimeout, defaultUnreadResponseTimeout),
	}
	i.http2Server = http2server.New(config.Loops.Loops(), http2server.Config{
		Config:          serverConfig,
		MaxBacklogSize:  cmp.Or(config.MaxBacklogSize, defaultMaxBacklogSize),
		BacklogInterval: cmp.Or(config.BacklogInterval, defaultBacklogInterval),
	})
	i.http1Server = http1server.New(config.Loops.Loops(), http1server.Config{
		Config:             serverConfig,
		UploadStallTimeout: cmp.Or(config.UploadStallTimeout, DefaultUploadStallTimeout),
		MaxStalledUploads:  cmp.Or(config.MaxStalledUploads, DefaultMaxStalledUploads),
		ServeHTTP2:         i.http2Server.Serve,
	})
	evictionContext, stopEviction := context.WithCancel(ctx)
	i.stopEviction = stopEviction
	go i.runEviction(evictionContext)
	result := make(chan error)
	i.acceptLoop.Post(func() {
		result <- errors.Join(i.listen(ctx, listeners.Plain, false), i.listen(ctx, listeners.TLS, true))
	})
	if err := <-result; err != nil {
		i.Drain()
		return nil, fmt.Errorf("accept client connections: %w", err)
	}
	return i, nil
}

// Drain closes the listeners, and each connection once it has no open request.
// ConnectionCounter.WaitUntilEmpty waits for that.
func (i *Ingress) Drain() {
	i.stopEviction()
	closed := make(chan struct{})
	i.acceptLoop.Post(func() {
		for _, listener := range i.listeners {
			listener.Close()
		}
		close(closed)
	})
	<-closed
	i.http1Server.Drain()
	i.http2Server.Drain()
}

// ReleasePins ends the connections that are pinned to a revision in expiring, without cutting a request.
// It visits every connection, and does not wait. The caller must not modify expiring afterwards.
func (i *Ingress) ReleasePins(expiring dispatch.ExpiringRevisions) {
	i.http1Server.ReleasePins(expiring)
	i.http2Server.ReleasePins(expiring)
}

func (i *Ingress) listen(ctx context.Context, listener net.Listener, isTLS bool) error {
	if listener == nil {
		return nil
	}
	accepting, err := i.acceptLoop.Listen(listener, func(fd int, address netip.AddrPort) {
		peer := rewrite.Peer{PlacementKey: rand.Uint64(), Address: address.Addr(), IsTLS: isTLS, IsTrusted: i.config.isTrusted(address.Addr())}
		peer.IsPooling = peer.IsTrusted && !i.config.ProxyProtocol
		switch {
		case !i.config.Connections.tryAdd():
			refuseConnection(fd, isTLS)
		case isTLS || i.config.ProxyProtocol && peer.IsTrusted:
			go i.negotiate(ctx, fd, peer)
		default:
			i.servePlain(fd, peer)
		}
	})
	if err == nil {
		i.listeners = append(i.listeners, accepting)
	}
	return err
}

func (i *Ingress) servePlain(fd int, peer rewrite.Peer) {
	adopt := func(loop *reactor.Loop, handler reactor.Handler) (*reactor.Conn, error) {
		return loop.Adopt(fd, handler)
	}
	if !i.serveOnLoop(peer, adopt, i.http1Server.Serve) {
		unix.Close(fd)
	}
}

func (i *Ingress) serveTLS(conn *tls.Conn, peer rewrite.Peer) (isServed bool) {
	adopt := func(loop *reactor.Loop, handler reactor.Handler) (*reactor.Conn, error) {
		return loop.AdoptTLS(conn, handler)
	}
	if conn.ConnectionState().NegotiatedProtocol == "h2" {
		return i.serveOnLoop(peer, adopt, i.http2Server.Serve)
	}
	return i.serveOnLoop(peer, adopt, i.http1Server.Serve)
}

// serveOnLoop calls adopt and then serve on the loop for peer. It returns false if the loop has stopped.
func (i *Ingress) serveOnLoop(peer rewrite.Peer, adopt func(*reactor.Loop, reactor.Handler) (*reactor.Conn, error), serve func(*reactor.Conn, rewrite.Peer)) bool {
	loop := i.config.Dispatchers.SelectLoop(peer.PlacementKey)
	return loop.Post(func() {
		if conn, err := adopt(loop, reactor.NopHandler{}); err == nil {
			conn.SetAcknowledgementTimeout(cmp.Or(i.config.AcknowledgementTimeout, defaultAcknowledgementTimeout))
			serve(conn, peer)
		} else { // adopt has closed the socket
			i.config.Connections.remove()
		}
	})
}
