package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

// savedSocketOptions lists options whose default is zero, by level.
var savedSocketOptions = []struct {
	level int
	names []int
}{
	{unix.SOL_SOCKET, []int{
		unix.SO_REUSEADDR, unix.SO_REUSEPORT, unix.SO_KEEPALIVE, unix.SO_BROADCAST, unix.SO_OOBINLINE,
		unix.SO_PASSCRED, unix.SO_LINGER, unix.SO_RCVTIMEO, unix.SO_SNDTIMEO, unix.SO_TIMESTAMP,
	}},
	{unix.SOL_TCP, []int{unix.TCP_NODELAY, unix.TCP_CORK, unix.TCP_DEFER_ACCEPT, unix.TCP_USER_TIMEOUT}},
	{unix.SOL_IP, []int{unix.IP_PKTINFO, unix.IP_RECVERR, unix.IP_TOS, unix.IP_FREEBIND}},
	{unix.SOL_IPV6, []int{unix.IPV6_V6ONLY, unix.IPV6_RECVPKTINFO, unix.IPV6_RECVERR}},
}

func readSocketOptions(descriptor int) (options []image.SocketOption) {
	for _, group := range savedSocketOptions {
		for _, name := range group.names {
			value := make([]byte, 16)
			size := uint32(len(value))
			// An option that does not apply to the socket fails, and is skipped.
			_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, uintptr(descriptor), uintptr(group.level), uintptr(name), uintptr(unsafe.Pointer(&value[0])), uintptr(unsafe.Pointer(&size)), 0)
			if errno == 0 && !procfs.IsZero(value) {
				options = append(options, image.SocketOption{Level: group.level, Name: name, Value: value[:size]})
			}
		}
	}
	return options
}

// readSocketAddress returns the result of getsockname or getpeername, or nil.
func readSocketAddress(syscallNumber uintptr, descriptor int) []byte {
	address := make([]byte, unix.SizeofSockaddrAny)
	size := uint32(len(address))
	if _, _, errno := unix.Syscall(syscallNumber, uintptr(descriptor), uintptr(unsafe.Pointer(&address[0])), uintptr(unsafe.Pointer(&size))); errno != 0 {
		return nil
	}
	return address[:min(size, unix.SizeofSockaddrUnix)]
}

func (s *saver) saveSocket(open *openFile, file *image.File) error {
	var values [4]int
	for index, name := range []int{unix.SO_DOMAIN, unix.SO_TYPE, unix.SO_PROTOCOL, unix.SO_ACCEPTCONN} {
		var err error
		if values[index], err = unix.GetsockoptInt(open.descriptor, unix.SOL_SOCKET, name); err != nil {
			return fmt.Errorf("getsockopt %d: %w", name, err)
		}
	}
	family, socketType, protocol := values[0], values[1], values[2]
	file.Kind = image.FileSocket
	file.Socket = image.Socket{
		Family: family, Type: socketType, Listening: values[3] != 0,
		Options:     readSocketOptions(open.descriptor),
		Address:     readSocketAddress(unix.SYS_GETSOCKNAME, open.descriptor),
		PeerAddress: readSocketAddress(unix.SYS_GETPEERNAME, open.descriptor),
	}
	switch {
	case family == unix.AF_UNIX:
		return s.saveUnixSocket(open, file)
	case family == unix.AF_NETLINK:
		return newUnsupportedError("a netlink socket")
	case (family == unix.AF_INET || family == unix.AF_INET6) &&
		(protocol == unix.IPPROTO_TCP || protocol == unix.IPPROTO_MPTCP || protocol == unix.IPPROTO_UDP):
		return saveInternetSocket(open, file)
	}
	return newUnsupportedError("a socket of family %d, type %d and protocol %d", family, socketType, protocol)
}

// saveInternetSocket saves a TCP or UDP socket. MPTCP is restored as TCP.
func saveInternetSocket(open *openFile, file *image.File) error {
	socket := &file.Socket
	if socket.Type == unix.SOCK_STREAM && !socket.Listening {
		info, err := unix.GetsockoptTCPInfo(open.descriptor, unix.SOL_TCP, unix.TCP_INFO)
		if err != nil {
			return fmt.Errorf("getsockopt TCP_INFO: %w", err)
		}
		if info.State != unix.BPF_TCP_CLOSE || info.Segs_out > 0 || info.Segs_in > 0 {
			file.Kind, file.Socket = image.FileConnection, image.Socket{Family: socket.Family, Type: socket.Type}
			return nil
		}
	}
	switch local := image.ParseInternetAddress(socket.Address); {
	case local.Port() == 0:
		socket.Address = nil
	case !local.Addr().IsLoopback():
		clear(socket.Address[4:]) // each sandbox has its own external address
	}
	return nil
}

func (s *saver) saveUnixSocket(open *openFile, file *image.File) error {
	const unnamedSize = 2
	socket := &file.Socket
	if socket.PeerAddress != nil && (socket.Type != unix.SOCK_DGRAM || len(socket.PeerAddress) == unnamedSize) {
		file.Kind, file.Peer = image.FileSocketPair, image.NoIndex
		socket.Address, socket.PeerAddress = nil, nil
	} else if len(socket.Address) == unnamedSize {
		socket.Address = nil
	}
	socket.Directory, _, _ = s.readPathLink(open.owner.hostPID, "cwd") // saveAttributes reports a failure

	events := []unix.PollFd{{Fd: int32(open.descriptor), Events: unix.POLLIN | unix.POLLRDHUP}}
	for {
		if _, err := unix.Poll(events, 0); err == nil {
			break
		} else if !errors.Is(err, unix.EINTR) {
			return fmt.Errorf("poll: %w", err)
		}
	}
	socket.ReadShutdown = events[0].Revents&unix.POLLRDHUP != 0
	if events[0].Revents&unix.POLLIN == 0 {
		return nil
	}
	if file.Kind != image.FileSocketPair {
		return newUnsupportedError("an unaccepted connection or unread datagram on a named Unix socket")
	}
	return s.drainSocket(open, file)
}

func (s *saver) drainSocket(open *openFile, file *image.File) error {
	// With SO_PASSCRED every message has credentials, which tells an empty one
	// from the end of the stream. Anything more is a descriptor.
	if err := unix.SetsockoptInt(open.descriptor, unix.SOL_SOCKET, unix.SO_PASSCRED, 1); err != nil {
		return fmt.Errorf("setsockopt SO_PASSCRED: %w", err)
	}
	message, credentials := make([]byte, 1<<20), make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	for {
		size, credentialsSize, flags, _, err := unix.Recvmsg(open.descriptor, message, credentials, unix.MSG_DONTWAIT)
		switch {
		case errors.Is(err, unix.ECONNRESET):
			continue
		case errors.Is(err, unix.EAGAIN), err == nil && size == 0 && (credentialsSize == 0 || file.Socket.Type == unix.SOCK_STREAM):
			return nil
		case err != nil:
			return fmt.Errorf("read queued data: %w", err)
		case flags&unix.MSG_CTRUNC != 0:
			return newUnsupportedError("a descriptor in transit (SCM_RIGHTS)")
		case flags&unix.MSG_TRUNC != 0:
			return newUnsupportedError("a datagram of more than %d bytes", len(message))
		}
		if err := s.appendToQueue(file, message[:size]); err != nil {
			return err
		}
	}
}

// matchSocketPairs finds the peer of each connected Unix socket by sending its
// index through it, now that the queues are empty. sock_diag would need a
// netlink socket in the sandbox's network namespace.
func (s *saver) matchSocketPairs() error {
	files := s.state.Files
	for index := range files {
		if files[index].Kind == image.FileSocketPair {
			err := unix.Send(s.openFiles[index].descriptor, binary.LittleEndian.AppendUint32(nil, uint32(index)), unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
			files[index].Socket.WriteShutdown = errors.Is(err, unix.EPIPE)
		}
	}
	for index := range files {
		if files[index].Kind != image.FileSocketPair {
			continue
		}
		var message [4]byte
		if size, _, _ := unix.Recvfrom(s.openFiles[index].descriptor, message[:], unix.MSG_DONTWAIT); size == len(message) {
			peer := int(binary.LittleEndian.Uint32(message[:]))
			if peer >= len(files) || files[peer].Kind != image.FileSocketPair {
				return s.openFiles[index].wrapError(newUnsupportedError("a Unix socket whose peer is outside the sandbox"))
			}
			files[index].Peer, files[peer].Peer = peer, index
		}
	}
	return nil
}

// selectListener chooses the socket that the host connects to, preferring IPv4.
func (s *saver) selectListener() error {
	s.state.Listener = image.NoIndex
	for index := range s.state.Files {
		socket := &s.state.Files[index].Socket
		if address := socket.DialAddress(); socket.Listening && socket.Family != unix.AF_UNIX && int(address.Port()) == s.Port {
			if s.state.Listener = index; address.Addr().Is4() {
				break
			}
		}
	}
	if s.state.Listener == image.NoIndex {
		return fmt.Errorf("the app has no TCP listener on port %d", s.Port)
	}
	return nil
}
