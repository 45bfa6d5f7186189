//go:build linux

package egress

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"sync"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"
)

// ErrUnsupported means that the kernel rejected the transparent-proxy rule.
var ErrUnsupported = errors.New("the kernel lacks nftables tproxy (CONFIG_NFT_TPROXY)")

// EndpointSocketCount is the number of sockets that an idle Endpoint holds in its namespace.
const EndpointSocketCount = 2

// Config configures a Proxy.
type Config struct {
	// DeniedNetworks are unreachable. Nil selects DefaultDeniedNetworks.
	DeniedNetworks []netip.Prefix
	// ResolverPath is the host's resolv.conf.
	ResolverPath string
	// MaxConnections bounds the connections and DNS queries in progress over
	// all sandboxes. One sandbox may use a quarter of it.
	MaxConnections int
}

// Proxy holds what the endpoints of one host share.
type Proxy struct {
	policy          policy
	resolver        resolver
	routes, ruleset []byte // netlink requests
	connections     *semaphore.Weighted
	endpointLimit   int64
}

// NewProxy reads the host's addresses and resolver configuration.
func NewProxy(config Config) (*Proxy, error) {
	contents, err := os.ReadFile(config.ResolverPath)
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	proxy := &Proxy{
		policy:        newPolicy(config.DeniedNetworks),
		resolver:      parseResolver(string(contents)),
		connections:   semaphore.NewWeighted(int64(config.MaxConnections)),
		endpointLimit: int64(config.MaxConnections / 4),
	}
	prohibited, err := proxy.policy.listProhibitedNetworks()
	if err != nil {
		return nil, err
	}
	proxy.routes = encodeRoutes(prohibited)
	proxy.ruleset, err = encodeRuleset()
	return proxy, err
}

// Sockets are new sockets of a sandbox's network namespace.
type Sockets struct {
	Route, Netfilter, TCP, UDP *os.File
}

// Endpoint serves the outbound traffic of one network namespace.
type Endpoint struct {
	proxy       *Proxy
	listener    net.Listener
	nameServer  net.PacketConn
	connections *semaphore.Weighted
	activity    activityTracker
	goroutines  sync.WaitGroup
	context     context.Context // cancelled by Close
	cancel      context.CancelFunc
}

// NewEndpoint configures the namespace of sockets, whose loopback device must
// be up, and starts serving it. The caller closes sockets afterwards.
func (p *Proxy) NewEndpoint(sockets Sockets) (*Endpoint, error) {
	if err := sendRequests(int(sockets.Netfilter.Fd()), p.ruleset); err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnsupported, err)
	}
	if err := sendRequests(int(sockets.Route.Fd()), p.routes); err != nil {
		return nil, fmt.Errorf("add the sandbox's routes: %w", err)
	}
	address := &unix.SockaddrInet4{Addr: proxyAddress.Addr().As4(), Port: int(proxyAddress.Port())}
	tcpSocket := int(sockets.TCP.Fd())
	err := errors.Join(
		unix.SetsockoptInt(tcpSocket, unix.SOL_IP, unix.IP_TRANSPARENT, 1),
		unix.Bind(tcpSocket, address),
		unix.Listen(tcpSocket, unix.SOMAXCONN),
		unix.Bind(int(sockets.UDP.Fd()), address),
	)
	if err != nil {
		return nil, fmt.Errorf("listen on %s in the sandbox: %w", proxyAddress, err)
	}
	endpoint := &Endpoint{proxy: p, connections: semaphore.NewWeighted(p.endpointLimit)}
	if endpoint.listener, err = net.FileListener(sockets.TCP); err != nil {
		return nil, err
	}
	if endpoint.nameServer, err = net.FilePacketConn(sockets.UDP); err != nil {
		endpoint.listener.Close()
		return nil, err
	}
	endpoint.context, endpoint.cancel = context.WithCancel(context.Background())
	endpoint.goroutines.Go(endpoint.acceptConnections)
	endpoint.goroutines.Go(endpoint.receiveQueries)
	return endpoint, nil
}

// startTransfer runs transfer on a new goroutine, unless a connection limit is reached.
func (e *Endpoint) startTransfer(transfer func(ctx context.Context)) bool {
	if !e.connections.TryAcquire(1) {
		return false
	}
	if !e.proxy.connections.TryAcquire(1) {
		e.connections.Release(1)
		return false
	}
	e.goroutines.Go(func() {
		defer e.connections.Release(1)
		defer e.proxy.connections.Release(1)
		transfer(e.context)
	})
	return true
}

// IsIdle reports whether no connection or DNS query is in progress.
func (e *Endpoint) IsIdle() bool {
	if !e.connections.TryAcquire(e.proxy.endpointLimit) {
		return false
	}
	e.connections.Release(e.proxy.endpointLimit)
	return true
}

// Close aborts all transfers and waits for the endpoint's goroutines.
func (e *Endpoint) Close() {
	e.listener.Close()
	e.nameServer.Close()
	e.cancel()
	e.goroutines.Wait()
}
