package sockdiag

import (
	"net/netip"

	"golang.org/x/sys/unix"
)

// ReadLocalAddress returns the zero value unless socket is an IP socket.
func ReadLocalAddress(socket int) netip.AddrPort { return convertAddress(unix.Getsockname(socket)) }

// ReadPeerAddress returns the zero value unless socket is a connected IP socket.
func ReadPeerAddress(socket int) netip.AddrPort { return convertAddress(unix.Getpeername(socket)) }

func convertAddress(address unix.Sockaddr, _ error) netip.AddrPort {
	switch address := address.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(address.Addr), uint16(address.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(address.Addr), uint16(address.Port))
	}
	return netip.AddrPort{}
}
