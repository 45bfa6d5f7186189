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

// flow identifies a connection or the datagrams from an app.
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
	return s.reverse().encodePacket(header)
}

// encodeIPPacket omits the length and checksum of the IP header, which the kernel fills in.
func (f flow) encodeIPPacket(protocol byte, payload []byte) []byte {
	const versionAndLength, timeToLive = 0x45, 64
	header := []byte{0: versionAndLength, 8: timeToLive, 9: protocol, 11: 0}
	return slices.Concat(header, f.source.Addr().AsSlice(), f.destination.Addr().AsSlice(), payload)
}

// writeChecksum stores the Internet checksum of data and initialSum in field, which is a part of data.
func writeChecksum(field, data []byte, initialSum int) {
	clear(field)
	sum := uint32(initialSum)
	for word := range slices.Chunk(data, 2) {
		sum += uint32(binary.BigEndian.Uint16(word))
		sum = sum&0xffff + sum>>16
	}
	binary.BigEndian.PutUint16(field, ^uint16(sum))
}

// encodePacket returns an IPv4 packet with tcpHeader and no data.
func (f flow) encodePacket(tcpHeader []byte) []byte {
	packet := f.encodeIPPacket(unix.IPPROTO_TCP, tcpHeader)
	// The initial sum is that of the pseudo-header, except for its addresses.
	writeChecksum(packet[minHeaderBytes+tcpChecksumOffset:][:2], packet[ipSourceOffset:], unix.IPPROTO_TCP+len(tcpHeader))
	return packet
}

func (f flow) reverse() flow { return flow{source: f.destination, destination: f.source} }

// encodeDatagram returns a UDP packet without a checksum, which IPv4 allows (RFC 768).
func (f flow) encodeDatagram(data []byte) []byte {
	const headerBytes = 8
	var header []byte
	for _, field := range []uint16{f.source.Port(), f.destination.Port(), uint16(headerBytes + len(data)), 0} {
		header = binary.BigEndian.AppendUint16(header, field)
	}
	return f.encodeIPPacket(unix.IPPROTO_UDP, append(header, data...))
}

func (f flow) encodeReply(data []byte) []byte { return f.reverse().encodeDatagram(data) }

// encodePortUnreachable returns the ICMP message (RFC 792) with which a closed port answers a datagram of f.
func (f flow) encodePortUnreachable() []byte {
	const destinationUnreachable, portUnreachable = 3, 3
	message := append([]byte{destinationUnreachable, portUnreachable, 7: 0}, f.encodeDatagram(nil)...)
	writeChecksum(message[2:4], message, 0)
	return f.reverse().encodeIPPacket(unix.IPPROTO_ICMP, message)
}
