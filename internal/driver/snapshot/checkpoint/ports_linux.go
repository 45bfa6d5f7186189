package checkpoint

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// binding is what decides whether a restore can bind two sockets to one port.
type binding struct {
	address                             netip.Addr
	isV6Only, reusesAddress, reusesPort bool
	isListening, isAppListener          bool
}

func (b binding) covers(other binding) bool {
	return b.address == other.address || b.address.IsUnspecified() && (b.address.Is4() == other.address.Is4() || b.address.Is6() && !b.isV6Only)
}

// conflictsWith follows the order of a restore: the host's listen, every bind, and every other listen.
func (b binding) conflictsWith(other binding) bool {
	if !b.covers(other) && !other.covers(b) || b.reusesPort && other.reusesPort {
		return false
	}
	return !b.reusesAddress || !other.reusesAddress || b.isListening && other.isListening || b.isAppListener || other.isAppListener
}

// checkSharedPorts rejects sockets that could not have their port again. The app may have cleared
// SO_REUSEADDR since, or have used the sandbox's external address, which is saved as the wildcard.
func (s *saver) checkSharedPorts() error {
	bindingsByPort := map[[2]int][]binding{}
	for index := range s.state.Files {
		socket := &s.state.Files[index].Socket
		if s.state.Files[index].Kind != image.FileSocket || socket.Family == unix.AF_UNIX || socket.Address == nil {
			continue
		}
		local := image.ParseInternetAddress(socket.Address)
		current := binding{address: local.Addr(), isListening: socket.Listening, isAppListener: index == s.state.Listener}
		for _, option := range socket.Options {
			current.isV6Only = current.isV6Only || option.Level == unix.SOL_IPV6 && option.Name == unix.IPV6_V6ONLY
			current.reusesAddress = current.reusesAddress || option.Level == unix.SOL_SOCKET && option.Name == unix.SO_REUSEADDR
			current.reusesPort = current.reusesPort || option.Level == unix.SOL_SOCKET && option.Name == unix.SO_REUSEPORT
		}
		key := [2]int{socket.Type, int(local.Port())}
		for _, earlier := range bindingsByPort[key] {
			if current.conflictsWith(earlier) {
				return s.openFiles[index].wrapError(newUnsupportedError("a second socket on port %d", local.Port()))
			}
		}
		bindingsByPort[key] = append(bindingsByPort[key], current)
	}
	return nil
}
