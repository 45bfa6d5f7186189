package checkpoint

import (
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path"
	"strconv"
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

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
		Options:     readSocketOptions(open.descriptor, socketType),
		Address:     readSocketAddress(unix.SYS_GETSOCKNAME, open.descriptor),
		PeerAddress: readSocketAddress(unix.SYS_GETPEERNAME, open.descriptor),
	}
	switch {
	case hasSocketFilter(open.descriptor):
		return newUnsupportedError("a socket with a BPF filter")
	case family == unix.AF_UNIX:
		return s.saveUnixSocket(open, file)
	case family == unix.AF_NETLINK:
		return newUnsupportedError("a netlink socket")
	case (family == unix.AF_INET || family == unix.AF_INET6) &&
		(protocol == unix.IPPROTO_TCP || protocol == unix.IPPROTO_MPTCP || protocol == unix.IPPROTO_UDP):
		return s.saveInternetSocket(open, file)
	}
	return newUnsupportedError("a socket of family %d, type %d and protocol %d", family, socketType, protocol)
}

// pollSocket returns the socket's POLLIN and POLLRDHUP events.
func pollSocket(descriptor int) (int16, error) {
	events := []unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLIN | unix.POLLRDHUP}}
	for {
		if _, err := unix.Poll(events, 0); err == nil {
			return events[0].Revents, nil
		} else if !errors.Is(err, unix.EINTR) {
			return 0, fmt.Errorf("poll: %w", err)
		}
	}
}

func (s *saver) saveUnixSocket(open *openFile, file *image.File) error {
	const unnamedSize = 2
	socket := &file.Socket
	socket.Directory, _, _ = s.readPathLink(open.owner.hostPID, "cwd") // saveAttributes reports a failure
	switch {
	case socket.PeerAddress != nil && (socket.Type != unix.SOCK_DGRAM || len(socket.PeerAddress) == unnamedSize):
		// A socket pair would have neither the names nor the peer credentials of a connection.
		if len(socket.Address) > unnamedSize || len(socket.PeerAddress) > unnamedSize {
			return newUnsupportedError("a connection through a named Unix socket")
		}
		file.Kind, file.Peer = image.FileSocketPair, image.NoIndex
		socket.Address, socket.PeerAddress = nil, nil
	case len(socket.Address) == unnamedSize:
		socket.Address = nil
	case socket.Address[unnamedSize] != 0: // not in the abstract namespace
		if err := s.saveSocketPath(socket.Directory, unix.ByteSliceToString(socket.Address[unnamedSize:])); err != nil {
			return err
		}
	}
	if peer := socket.PeerAddress; len(peer) > unnamedSize && peer[unnamedSize] != 0 { // of a datagram socket
		if err := s.saveSocketPath(socket.Directory, unix.ByteSliceToString(peer[unnamedSize:])); err != nil {
			return err
		}
	}
	events, err := pollSocket(open.descriptor)
	socket.ReadShutdown = events&unix.POLLRDHUP != 0
	if err != nil || events&unix.POLLIN == 0 {
		return err
	}
	if file.Kind != image.FileSocketPair {
		return newUnsupportedError("an unaccepted connection or unread datagram on a named Unix socket")
	}
	if s.Suspension != nil {
		return checkQueueEmpty(open.descriptor, unix.SIOCINQ)
	}
	return s.drainSocket(open, file)
}

// saveSocketPath fails unless the name that a socket was bound to, which a restore uses again, is still a socket.
// It saves the attributes that a new bind resets.
func (s *saver) saveSocketPath(directory, name string) error {
	if !path.IsAbs(name) {
		name = path.Join(directory, name)
	}
	root, err := s.root.Open(".")
	if err != nil {
		return err
	}
	defer root.Close()
	unsupported := newUnsupportedError("a Unix socket whose path %q was renamed or deleted", name)
	// Unlike os.Root, RESOLVE_IN_ROOT follows absolute links such as /dev/shm.
	descriptor, err := unix.Openat2(int(root.Fd()), name, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
	if err != nil {
		return unsupported
	}
	defer unix.Close(descriptor)
	var status syscall.Stat_t
	if syscall.Fstat(descriptor, &status) != nil || status.Mode&unix.S_IFMT != unix.S_IFSOCK {
		return unsupported
	}
	resolved, _, err := s.readPathLink(os.Getpid(), "fd/"+strconv.Itoa(descriptor))
	if err != nil {
		return err
	}
	index := s.internPath(resolved)
	if inode := &s.state.Inodes[index]; inode.Kind == image.InodeExisting {
		inode.Kind = image.InodeBoundSocket
		s.saveInodeAttributes(inode, &status)
	}
	return nil
}

func (s *saver) drainSocket(open *openFile, file *image.File) error {
	// With SO_PASSCRED every message has credentials, which tells an empty one
	// from the end of the stream. Anything more is a descriptor.
	passesCredentials, err := unix.GetsockoptInt(open.descriptor, unix.SOL_SOCKET, unix.SO_PASSCRED)
	if err := errors.Join(err, unix.SetsockoptInt(open.descriptor, unix.SOL_SOCKET, unix.SO_PASSCRED, 1)); err != nil {
		return fmt.Errorf("setsockopt SO_PASSCRED: %w", err)
	}
	defer func() { _ = unix.SetsockoptInt(open.descriptor, unix.SOL_SOCKET, unix.SO_PASSCRED, passesCredentials) }()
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

// refillSocketPairs reverts drainSocket for each socket whose peer is known and can still send.
func (s *saver) refillSocketPairs() {
	files := s.state.Files
	for index, file := range files {
		if file.Kind != image.FileSocketPair || file.Peer == image.NoIndex || files[file.Peer].Peer != index {
			continue
		}
		for _, message := range file.Queue {
			_ = unix.Send(s.openFiles[file.Peer].descriptor, message, unix.MSG_DONTWAIT|unix.MSG_NOSIGNAL)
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
