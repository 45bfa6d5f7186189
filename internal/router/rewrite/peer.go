package rewrite

import (
	"net/netip"

	"cirrus.example/cirrus/internal/transport/http1"
)

// Peer describes the client side of a connection.
type Peer struct {
	// PlacementKey is a random value that selects the event loop for the connection.
	PlacementKey uint64
	Address      netip.Addr
	IsTLS        bool
	// IsProxyTLS means that the PROXY header reported TLS between the client and the load balancer.
	IsProxyTLS bool
	IsHTTP2    bool
	// IsTrusted marks a proxy whose Forwarded and X-Forwarded-* fields are kept.
	IsTrusted bool
	// IsPooling marks a proxy that sends many clients' requests on one connection,
	// which therefore is not pinned to a revision.
	IsPooling bool
}

// GetConnectionID returns session.Acquire.ClientConnectionID.
func (p *Peer) GetConnectionID() uint64 {
	if p.IsPooling {
		return 0
	}
	return p.PlacementKey
}

// GetScheme returns "http" or "https".
func (p *Peer) GetScheme() string {
	if p.IsTLS || p.IsProxyTLS {
		return "https"
	}
	return "http"
}

// GetVersion returns the HTTP version in which the peer sent request.
func (p *Peer) GetVersion(request *http1.Request) string {
	switch {
	case p.IsHTTP2:
		return "2"
	case request.MinorVersion == 0:
		return "1.0"
	}
	return "1.1"
}
