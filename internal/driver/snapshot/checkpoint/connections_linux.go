package checkpoint

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// maxUnreadBytes fits in the buffers of a new TCP socket.
const maxUnreadBytes = 8 << 10

var errQueueNotEmpty = &TransientError{errors.New("the socket has unread or unacknowledged data")}

// checkQueueEmpty takes SIOCINQ or SIOCOUTQ.
func checkQueueEmpty(socket int, request uint) error {
	size, err := unix.IoctlGetInt(socket, request)
	if err == nil && size != 0 {
		return errQueueNotEmpty
	}
	return err
}

// peekUnreadData leaves the data in the TCP socket, so that an aborted suspension loses none.
func peekUnreadData(socket int) ([]byte, error) {
	size, err := unix.IoctlGetInt(socket, unix.SIOCINQ)
	if err != nil || size == 0 {
		return nil, err
	}
	data := make([]byte, min(size, maxUnreadBytes))
	if peekedSize, _, err := unix.Recvfrom(socket, data, unix.MSG_PEEK|unix.MSG_DONTWAIT); err != nil || peekedSize != size {
		return nil, errQueueNotEmpty
	}
	return data, nil
}

func parseEndpoints(socket *image.Socket) (local, peer netip.AddrPort) {
	return image.ParseInternetAddress(socket.Address), image.ParseInternetAddress(socket.PeerAddress)
}

// saveSuspendedConnection checks the sender of each direction before its receiver, so no byte can pass between the two checks.
func (s *saver) saveSuspendedConnection(open *openFile, file *image.File, state uint8, events int16) error {
	socket := &file.Socket
	switch state {
	case unix.BPF_TCP_ESTABLISHED, unix.BPF_TCP_CLOSE_WAIT, unix.BPF_TCP_FIN_WAIT2:
		socket.ReadShutdown, socket.WriteShutdown = state == unix.BPF_TCP_CLOSE_WAIT, state == unix.BPF_TCP_FIN_WAIT2
	case unix.BPF_TCP_CLOSE:
		file.Kind, file.Socket = image.FileConnection, image.Socket{Family: socket.Family, Type: socket.Type, ReadShutdown: events&unix.POLLERR == 0}
		return checkQueueEmpty(open.descriptor, unix.SIOCINQ)
	default:
		return &TransientError{errors.New("the TCP connection is being opened or closed")}
	}
	if err := checkQueueEmpty(open.descriptor, unix.SIOCOUTQ); err != nil {
		return err
	}
	// A connected socket reports negotiated values for the first two, and cannot set the others.
	handshakeOptions := []int{unix.TCP_MAXSEG, unix.TCP_WINDOW_CLAMP, unix.TCP_FASTOPEN, unix.TCP_FASTOPEN_CONNECT}
	socket.Options = slices.DeleteFunc(socket.Options, func(option image.SocketOption) bool {
		return option.Level == unix.SOL_TCP && slices.Contains(handshakeOptions, option.Name)
	})
	local, peer := parseEndpoints(socket)
	if peer.Addr().IsLoopback() {
		file.Kind = image.FileLoopbackConnection
		return nil
	}
	file.Kind = image.FileKeptConnection
	if socket.ReadShutdown {
		// An idle pool leaves the server's last message unread, such as a TLS alert.
		unreadData, err := peekUnreadData(open.descriptor)
		if err != nil {
			return err
		}
		return s.Suspension.VerifyConnection(local, peer, unreadData)
	}
	if err := s.Suspension.VerifyConnection(local, peer, nil); err != nil {
		return err
	}
	return checkQueueEmpty(open.descriptor, unix.SIOCINQ)
}

// matchLoopbackConnections sets the Peer and Queue of each end, now that no end has unacknowledged data.
func (s *saver) matchLoopbackConnections() error {
	indexByEndpoints := map[[2]netip.AddrPort]int{}
	for index := range s.state.Files {
		if file := &s.state.Files[index]; file.Kind == image.FileLoopbackConnection {
			local, peer := parseEndpoints(&file.Socket)
			indexByEndpoints[[2]netip.AddrPort{local, peer}] = index
		}
	}
	for endpoints, index := range indexByEndpoints {
		file, open := &s.state.Files[index], &s.openFiles[index]
		peerIndex, hasPeer := indexByEndpoints[[2]netip.AddrPort{endpoints[1], endpoints[0]}]
		switch {
		case hasPeer && peerIndex != index:
			file.Peer = peerIndex
		case file.Socket.ReadShutdown:
			file.Peer = image.NoIndex
		default:
			// Only the host's listener can have the app's port, and it would mix this connection with requests.
			return open.wrapError(&TransientError{fmt.Errorf("the TCP connection to %s cannot be kept", endpoints[1])})
		}
		unreadData, err := peekUnreadData(open.descriptor)
		if err == nil && len(unreadData) > 0 {
			err = s.appendToQueue(file, unreadData)
		}
		if err != nil {
			return open.wrapError(err)
		}
	}
	return nil
}
