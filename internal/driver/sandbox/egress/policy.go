//go:build linux

// Package egress gives a sandbox outbound TCP and DNS.
//
// A sandbox's network namespace has only a loopback device. A route makes every
// IPv4 address local there, and a transparent-proxy rule delivers connections to
// a listener that the host holds. The host checks the destination and connects
// to it from its own namespace, whose routes and firewall it never changes.
package egress

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// DefaultDeniedNetworks is the link-local range, where cloud metadata services are.
var DefaultDeniedNetworks = []netip.Prefix{netip.MustParsePrefix("169.254.0.0/16")}

// nonUnicastNetworks never name one remote machine.
var nonUnicastNetworks = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("224.0.0.0/3")}

var errDenied = errors.New("destination is denied")

// policy decides which destinations a sandbox may connect to.
type policy struct {
	deniedNetworks []netip.Prefix
}

func newPolicy(deniedNetworks []netip.Prefix) policy {
	if deniedNetworks == nil {
		deniedNetworks = DefaultDeniedNetworks
	}
	return policy{slices.Concat(nonUnicastNetworks, deniedNetworks)}
}

func (p policy) isDenied(address netip.Addr) bool {
	return slices.ContainsFunc(p.deniedNetworks, func(network netip.Prefix) bool { return network.Contains(address) })
}

// checkDestination is the authoritative check. It asks the routing table for
// every connection, because the host can gain addresses at any time.
func (p policy) checkDestination(address netip.Addr) error {
	if p.isDenied(address) {
		return errDenied
	}
	routes, err := netlink.RouteGet(address.AsSlice())
	if err != nil {
		return fmt.Errorf("look up the route to %s: %w", address, err)
	}
	if len(routes) == 0 || routes[0].Type != unix.RTN_UNICAST {
		return errDenied
	}
	return nil
}

// listProhibitedNetworks returns the IPv4 destinations that are denied now.
// Routes for them make connect itself fail in the sandbox; checkDestination
// alone could only reset an established connection.
func (p policy) listProhibitedNetworks() ([]netip.Prefix, error) {
	addresses, err := net.InterfaceAddrs()
	if err != nil {
		return nil, fmt.Errorf("list the host's addresses: %w", err)
	}
	var networks []netip.Prefix
	for _, address := range addresses {
		if prefix, err := netip.ParsePrefix(address.String()); err == nil {
			networks = append(networks, netip.PrefixFrom(prefix.Addr(), prefix.Addr().BitLen()))
		}
	}
	for _, network := range p.deniedNetworks {
		networks = append(networks, network.Masked())
	}
	networks = slices.DeleteFunc(networks, func(network netip.Prefix) bool {
		return !network.Addr().Is4() || network.Addr().IsLoopback()
	})
	slices.SortFunc(networks, netip.Prefix.Compare)
	return slices.Compact(networks), nil
}
