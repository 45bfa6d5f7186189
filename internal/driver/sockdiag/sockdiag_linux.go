// Package sockdiag reads the state of another process's TCP socket with sock_diag(7),
// and proves from its final state that no process has read a request.
package sockdiag

import (
	"encoding/binary"
	"errors"
	"fmt"
	"net/netip"
	"syscall"
	"unsafe"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

// ErrNotFound means that the connection has ended, or has not been established yet.
var ErrNotFound = errors.New("the socket does not exist")

const infoAttribute = 2 // INET_DIAG_INFO

// State describes one end of a connection. In the counts, a FIN is one byte.
type State struct {
	UnreadBytes   int
	ReceivedBytes int64 // including UnreadBytes
	WrittenBytes  int64 // including those that wait in the send buffer
	UnsentBytes   int
	IsOpen        bool // a process has a descriptor of the socket
	PeerPort      uint16
	Cookie        uint64 // identifies the socket; the kernel never reuses it
}

// socketID is struct inet_diag_sockid.
type socketID struct {
	LocalPort, PeerPort       [2]byte
	LocalAddress, PeerAddress [16]byte
	_                         uint32
	Cookie                    uint64
}

// request is struct inet_diag_req_v2 with its netlink header.
type request struct {
	Header                          unix.NlMsghdr
	Family, Protocol, Attributes, _ uint8
	_                               uint32
	ID                              socketID
}

// response is struct inet_diag_msg.
type response struct {
	_, State, _, _               uint8
	ID                           socketID
	_, ReceiveQueue, _, _, Inode uint32
}

// ReadState looks up the socket with the addresses local and peer in the network namespace of diagnosticSocket,
// which has the protocol NETLINK_SOCK_DIAG and must not be used concurrently. It does not block.
func ReadState(diagnosticSocket int, local, peer netip.AddrPort) (State, error) {
	query := request{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, Attributes: 1 << (infoAttribute - 1), ID: socketID{Cookie: ^uint64(0)}}
	query.Header = unix.NlMsghdr{Len: uint32(binary.Size(query)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if local.Addr().Is4() {
		query.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(query.ID.LocalPort[:], local.Port())
	binary.BigEndian.PutUint16(query.ID.PeerPort[:], peer.Port())
	copy(query.ID.LocalAddress[:], local.Addr().AsSlice())
	copy(query.ID.PeerAddress[:], peer.Addr().AsSlice())
	buffer := make([]byte, 1024)
	size, err := binary.Encode(buffer, binary.NativeEndian, query)
	if err == nil {
		_, err = unix.Write(diagnosticSocket, buffer[:size])
	}
	if err == nil {
		size, err = unix.Read(diagnosticSocket, buffer) // The kernel has replied during the write.
	}
	if err != nil {
		return State{}, fmt.Errorf("query sock_diag: %w", err)
	}
	return parseReply(buffer[:size])
}

func parseReply(reply []byte) (State, error) {
	payload := reply[unix.SizeofNlMsghdr:]
	if binary.NativeEndian.Uint16(reply[4:]) == unix.NLMSG_ERROR {
		// A lookup that misses finds the listener. So ENOENT means that there is none either, or that the kernel lacks tcp_diag.
		return State{}, fmt.Errorf("query sock_diag: %w", syscall.Errno(-binary.NativeEndian.Uint32(payload)))
	}
	var socket response
	size, err := binary.Decode(payload, binary.NativeEndian, &socket)
	if err != nil {
		return State{}, err
	}
	attributes, err := netlink.UnmarshalAttributes(payload[size:])
	if err != nil {
		return State{}, err
	}
	for _, attribute := range attributes {
		if attribute.Type == infoAttribute && socket.State != unix.BPF_TCP_LISTEN {
			var info unix.TCPInfo // Older kernels send a prefix of it.
			copy((*[unix.SizeofTCPInfo]byte)(unsafe.Pointer(&info))[:], attribute.Data)
			writtenBytes := int64(info.Bytes_sent-info.Bytes_retrans) + int64(info.Notsent_bytes)
			return State{
				UnreadBytes: int(socket.ReceiveQueue), ReceivedBytes: int64(info.Bytes_received), WrittenBytes: writtenBytes,
				UnsentBytes: int(info.Notsent_bytes), IsOpen: socket.Inode != 0, PeerPort: binary.BigEndian.Uint16(socket.ID.PeerPort[:]), Cookie: socket.ID.Cookie,
			}, nil
		}
	}
	return State{}, ErrNotFound
}
