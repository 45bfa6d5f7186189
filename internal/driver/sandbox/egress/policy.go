//go:build linux

package egress

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
)

var (
	// nonUnicastNetworks never name one remote machine, and cannot be allowed.
	nonUnicastNetworks = parseNetworks("0.0.0.0/8", "224.0.0.0/3")
	// metadataNetworks are the link-local range, which AWS, Google Cloud and most
	// others use, and the further addresses of Azure, Alibaba Cloud and Oracle Cloud.
	metadataNetworks = parseNetworks("169.254.0.0/16", "168.63.129.16/32", "100.100.100.200/32", "192.0.0.192/32")
	// privateNetworks are those of RFC 1918, carrier-grade NAT, IETF protocol assignments and benchmarking.
	privateNetworks = parseNetworks("10.0.0.0/8", "172.16.0.0/12", "192.168.0.0/16", "100.64.0.0/10", "192.0.0.0/24", "198.18.0.0/15")
)

// errDenied marks the errors that are the platform's decision, which the app's log explains.
var errDenied = errors.New("denied")

func parseNetworks(texts ...string) (networks []netip.Prefix) {
	for _, text := range texts {
		networks = append(networks, netip.MustParsePrefix(text))
	}
	return networks
}

// Policy holds an operator's changes to the destinations that sandboxes may connect
// to. The zero value allows public addresses and the public ports of routers.
type Policy struct {
	// AllowedNetworks open private addresses. A metadata or node address is opened
	// only by a network that contains nothing else.
	AllowedNetworks []netip.Prefix
	// DeniedNetworks are closed, except for a longer prefix in AllowedNetworks.
	DeniedNetworks []netip.Prefix
	// AllowsHostAccess opens the host's 127.0.0.1 under HostName and all names below localhost.
	AllowsHostAccess bool
}

// Cluster holds the addresses of the cluster's nodes. It is immutable.
type Cluster struct {
	Nodes map[netip.Addr]bool
	// PublicListeners are the addresses at which routers accept clients.
	PublicListeners map[netip.AddrPort]bool
}

// findLongestPrefix returns the length of the longest prefix that contains address, or -1.
func findLongestPrefix(networks []netip.Prefix, address netip.Addr) int {
	length := -1
	for _, network := range networks {
		if network.Contains(address) {
			length = max(length, network.Bits())
		}
	}
	return length
}

// checkDestination returns nil or errDenied. isLocal means that the address is one of this host's.
func (p Policy) checkDestination(destination netip.AddrPort, cluster *Cluster, isLocal bool) error {
	address := destination.Addr()
	allowedLength, deniedLength := findLongestPrefix(p.AllowedNetworks, address), findLongestPrefix(p.DeniedNetworks, address)
	var reason string
	switch {
	case findLongestPrefix(nonUnicastNetworks, address) >= 0:
		return fmt.Errorf("%w: it is not a unicast address", errDenied)
	case deniedLength >= max(allowedLength, 0):
		reason = "it is within a --deny-network"
	case findLongestPrefix(metadataNetworks, address) > allowedLength:
		reason = "it is a cloud metadata address"
	case cluster.PublicListeners[destination]:
		return nil
	case (isLocal || cluster.Nodes[address]) && allowedLength < address.BitLen():
		reason = "it is the address of a node of the cluster"
	case findLongestPrefix(privateNetworks, address) >= 0 && allowedLength < 0:
		reason = "it is a private address"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s (an operator can start hosts with --allow-network %s/32)", errDenied, reason, address)
}

// listProhibitedNetworks returns the IPv4 networks that checkDestination denies
// whatever the cluster. They get routes that fail connect with EACCES.
func (p Policy) listProhibitedNetworks() (networks []netip.Prefix) {
	appendClosed := func(candidates []netip.Prefix, minExtraLength int) {
		for _, network := range candidates {
			hasException := slices.ContainsFunc(p.AllowedNetworks, func(allowed netip.Prefix) bool {
				return allowed.Overlaps(network) && allowed.Bits() >= network.Bits()+minExtraLength
			})
			if !hasException && network.Addr().Is4() && !network.Addr().IsLoopback() {
				networks = append(networks, network.Masked())
			}
		}
	}
	networks = slices.Clone(nonUnicastNetworks)
	appendClosed(metadataNetworks, 0)
	appendClosed(p.DeniedNetworks, 1)
	slices.SortFunc(networks, netip.Prefix.Compare)
	return slices.Compact(networks)
}
