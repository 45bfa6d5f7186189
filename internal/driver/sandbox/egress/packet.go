//go:build linux

package egress

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Sizes and field offsets of the IPv4 (RFC 791) and TCP (RFC 9293) headers.
const (
	minHeaderBytes = 20
	maxHeaderBytes = 60

	ipSourceOffset      = 12
	ipDestinationOffset = 16

	tcpSequenceOffset = 4
	tcpLengthOffset   = 12
	tcpFlagsOffset    = 13
	tcpChecksumOffset = 16

	flagSYN = 0x02
	flagRST = 0x04
	flagACK = 0x10
)

// flow identifies a connection from an app.
type flow struct {
	source, destination netip.AddrPort
}

// synSegment is the first segment of a flow. It omits TCP Fast Open data, which the app's kernel sends again.
type synSegment struct {
	flow
	header []byte // with its options
}

func parseSYN(packet []byte) (syn synSegment, isValid bool) {
	if len(packet) < minHeaderBytes {
		return synSegment{}, false
	}
	header := packet[min(int(packet[0]&0xf)*4, len(packet)):]
	if len(header) < minHeaderBytes {
		return synSegment{}, false
	}
	length := int(header[tcpLengthOffset]>>4) * 4
	if length < minHeaderBytes || length > len(header) {
		return synSegment{}, false
	}
	return synSegment{header: header[:length], flow: flow{
		source:      netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[ipSourceOffset:])), binary.BigEndian.Uint16(header)),
		destination: netip.AddrPortFrom(netip.AddrFrom4([4]byte(packet[ipDestinationOffset:])), binary.BigEndian.Uint16(header[2:])),
	}}, true
}

// encodeReset returns the packet with which a closed port answers s.
func (s synSegment) encodeReset() []byte {
	header := binary.BigEndian.AppendUint16(nil, s.destination.Port())
	header = binary.BigEndian.AppendUint16(header, s.source.Port())
	header = binary.BigEndian.AppendUint32(header, 0)
	header = binary.BigEndian.AppendUint32(header, binary.BigEndian.Uint32(s.header[tcpSequenceOffset:])+1)
	header = append(header, minHeaderBytes/4<<4, flagRST|flagACK, 0, 0, 0, 0, 0, 0)
	return flow{source: s.destination, destination: s.source}.encodePacket(header)
}

// encodePacket returns an IPv4 packet with tcpHeader and no data. The kernel
// fills in the length and checksum of the IP header, but not the TCP checksum.
func (f flow) encodePacket(tcpHeader []byte) []byte {
	const versionAndLength, timeToLive = 0x45, 64
	packet := slices.Concat([]byte{0: versionAndLength, 8: timeToLive, 9: unix.IPPROTO_TCP, 11: 0}, f.source.Addr().AsSlice(), f.destination.Addr().AsSlice(), tcpHeader)
	checksum := packet[minHeaderBytes+tcpChecksumOffset:][:2]
	clear(checksum)
	sum := uint32(unix.IPPROTO_TCP + len(tcpHeader)) // the pseudo-header, except for its addresses
	for word := range slices.Chunk(packet[ipSourceOffset:], 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(checksum, ^uint16(sum))
	return packet
}
