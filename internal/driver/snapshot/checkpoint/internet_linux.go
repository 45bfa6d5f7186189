package checkpoint

import (
	"fmt"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// saveInternetSocket saves a TCP or UDP socket. MPTCP is restored as TCP.
func (s *saver) saveInternetSocket(open *openFile, file *image.File) error {
	socket := &file.Socket
	if socket.Type == unix.SOCK_STREAM {
		if err := s.saveTCPState(open, file); err != nil || file.Kind != image.FileSocket {
			return err
		}
	} else if events, err := pollSocket(open.descriptor); err != nil {
		return err
	} else if events&unix.POLLIN != 0 {
		return newUnsupportedError("an unread UDP datagram")
	}
	switch local := image.ParseInternetAddress(socket.Address); {
	case local.Port() == 0:
		socket.Address = nil
	case !local.Addr().IsLoopback():
		clear(socket.Address[4:]) // each sandbox has its own external address
	}
	return nil
}

func (s *saver) saveTCPState(open *openFile, file *image.File) error {
	socket := &file.Socket
	info, err := unix.GetsockoptTCPInfo(open.descriptor, unix.SOL_TCP, unix.TCP_INFO)
	if err != nil {
		return fmt.Errorf("getsockopt TCP_INFO: %w", err)
	}
	events, err := pollSocket(open.descriptor)
	if err != nil {
		return err
	}
	port := int(image.ParseInternetAddress(socket.Address).Port())
	switch {
	case socket.Listening && port == s.Port:
		// The host creates this listener, and the kernel lets only sockets of one user share a port.
		if isShared, _ := unix.GetsockoptInt(open.descriptor, unix.SOL_SOCKET, unix.SO_REUSEPORT); isShared != 0 {
			return newUnsupportedError("a listener on port %d with SO_REUSEPORT", port)
		}
	case socket.Listening:
		// For a listener, these fields are the capacity and the length of the accept queue.
		socket.Backlog = int(info.Sacked)
		if info.Unacked > 0 {
			return newUnsupportedError("an unaccepted TCP connection on port %d", port)
		}
	case info.State == unix.BPF_TCP_CLOSE && info.Segs_out == 0 && info.Segs_in == 0 && events&unix.POLLRDHUP == 0: // never connected
	case port == s.Port, s.ResetsConnections:
		// To the app, the host is a client that has disconnected. If the client is the app
		// itself, its own socket fails the checkpoint.
		file.Kind, file.Socket = image.FileConnection, image.Socket{Family: socket.Family, Type: socket.Type}
	case s.Suspension != nil:
		return s.saveSuspendedConnection(open, file, info.State, events)
	case socket.PeerAddress == nil:
		return newUnsupportedError("a TCP connection that is being opened or closed")
	default:
		return newUnsupportedError("a TCP connection to %s", image.ParseInternetAddress(socket.PeerAddress))
	}
	return nil
}

func (s *saver) isAppListener(socket *image.Socket) bool {
	return socket.Listening && socket.Family != unix.AF_UNIX && int(socket.DialAddress().Port()) == s.Port
}

// selectListener chooses the socket that the host connects to, preferring IPv4.
func (s *saver) selectListener() error {
	s.state.Listener = image.NoIndex
	for index := range s.state.Files {
		if socket := &s.state.Files[index].Socket; s.isAppListener(socket) {
			s.state.Listener = index
			if socket.DialAddress().Addr().Is4() {
				break
			}
		}
	}
	if s.state.Listener == image.NoIndex {
		return fmt.Errorf("the app has no TCP listener on port %d", s.Port)
	}
	return nil
}

// checkMulticastGroups fails if the sandbox's network namespace has joined a group
// besides those that the kernel joins: all nodes, and IPv6's solicited-node groups.
func (s *saver) checkMulticastGroups() error {
	const allNodesIPv4, allNodesIPv6Suffix, solicitedNodePrefix = "010000E0", "0000000000000000000000000001", "ff0200000000000000000001ff"
	for _, name := range []string{"net/igmp", "net/igmp6"} {
		text, err := procfs.ReadText(s.InitPID, name)
		if err != nil && !procfs.IsGone(err) { // the file is absent if the kernel lacks the protocol
			return err
		}
		for line := range strings.Lines(text) {
			columns := strings.Fields(line)
			hasJoined := line[0] == '\t' && columns[0] != allNodesIPv4
			if name == "net/igmp6" {
				hasJoined = !strings.HasSuffix(columns[2], allNodesIPv6Suffix) && !strings.HasPrefix(columns[2], solicitedNodePrefix)
			}
			if hasJoined {
				return newUnsupportedError("the membership of a multicast group")
			}
		}
	}
	return nil
}
