package plan

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// ListenBacklog replaces the backlog on the app's port, because every request that waits
// for a restore connects before the app accepts the first.
const ListenBacklog = 4096

func (c *compiler) setSocketOptions(descriptor int, socket *image.Socket) {
	for _, option := range socket.Options {
		c.Call("setsockopt", unix.SYS_SETSOCKOPT, descriptor, option.Level, option.Name, option.Value, len(option.Value))
	}
}

// enterSocketDirectory makes a relative AF_UNIX path resolve as it did for the
// app. It returns the path, or "" for any other address.
func (c *compiler) enterSocketDirectory(socket *image.Socket, address []byte) string {
	if socket.Family != unix.AF_UNIX || len(address) <= 2 || address[2] == 0 {
		return ""
	}
	c.Call("change to the directory of a Unix socket", unix.SYS_CHDIR, socket.Directory)
	return string(address[2:])
}

func (c *compiler) createSocket(index int) {
	socket, target := &c.state.Files[index].Socket, c.getFileDescriptor(index)
	if index == c.state.Listener {
		c.duplicateDescriptor(c.descriptors.Listener, target, 0)
		return
	}
	c.moveDescriptor(c.CallResult("create a socket", unix.SYS_SOCKET, socket.Family, socket.Type, 0), target)
	c.setSocketOptions(target, socket)
	if c.hasLoopbackConnectionOnPort(socket) {
		c.allowAddressReuse(target)
	}
	if len(socket.Address) > 0 {
		if path := c.enterSocketDirectory(socket, socket.Address); path != "" {
			c.CallOptional("remove a stale Unix socket", unix.SYS_UNLINK, path)
		}
		c.Call("bind a socket", unix.SYS_BIND, target, socket.Address, len(socket.Address))
	}
}

// connectSocket sets the destination of a datagram socket. If that has been
// closed, the app gets an error when it sends.
func (c *compiler) connectSocket(descriptor int, socket *image.Socket) {
	if len(socket.PeerAddress) > 0 && socket.Type == unix.SOCK_DGRAM {
		c.enterSocketDirectory(socket, socket.PeerAddress)
		c.CallOptional("connect a datagram socket", unix.SYS_CONNECT, descriptor, socket.PeerAddress, len(socket.PeerAddress))
	}
}

// createSocketPair creates both ends of a connection when it is given the first.
func (c *compiler) createSocketPair(first int) {
	file := &c.state.Files[first]
	if file.Peer != image.NoIndex && file.Peer < first {
		return
	}
	ends := c.Buffer(8)
	c.Call("socketpair", unix.SYS_SOCKETPAIR, unix.AF_UNIX, file.Socket.Type, 0, ends)
	members := []int{first}
	if file.Peer != image.NoIndex {
		members = append(members, file.Peer)
	}
	for end, index := range members {
		sender := ends.Add(4 * (1 - end)).Load()
		if len(c.state.Files[index].Queue) > 0 {
			c.Call("enlarge a send buffer", unix.SYS_SETSOCKOPT, sender, unix.SOL_SOCKET, unix.SO_SNDBUF, c.Words(16<<20), 4)
		}
		c.sendQueue(sender, c.state.Files[index].Queue)
	}
	for end, index := range members {
		socket, target := &c.state.Files[index].Socket, c.getFileDescriptor(index)
		c.duplicateDescriptor(ends.Add(4*end).Load(), target, 0)
		c.setSocketOptions(target, socket)
		if socket.ReadShutdown {
			c.Call("shutdown", unix.SYS_SHUTDOWN, target, unix.SHUT_RD)
		}
		if socket.WriteShutdown {
			c.Call("shutdown", unix.SYS_SHUTDOWN, target, unix.SHUT_WR)
		}
	}
	c.closeDescriptor(ends.Load())
	c.closeDescriptor(ends.Add(4).Load())
}

func (c *compiler) sendQueue(sender syscallvm.Value, queue [][]byte) {
	for _, message := range queue {
		c.CallExpect("refill a socket", uint64(len(message)), unix.SYS_SENDTO, sender, message, len(message), unix.MSG_DONTWAIT, 0, 0)
	}
}

// createResetConnection creates a TCP socket in the state that follows a reset by
// the peer: it is readable, the first call fails with ECONNRESET, and later
// writes fail with EPIPE. It connects to itself and then aborts the connection.
func (c *compiler) createResetConnection(socket *image.Socket, target int) {
	family := socket.Family
	loopback := netip.AddrFrom4([4]byte{127, 0, 0, 1})
	encoded := make([]byte, unix.SizeofSockaddrInet6)
	encoded[0] = byte(family)
	if mapped := loopback.As16(); family == unix.AF_INET6 {
		copy(encoded[8:], mapped[:])
	} else {
		copy(encoded[4:], loopback.AsSlice())
	}
	address := c.Bytes(encoded)
	const description = "create a reset connection"
	c.moveDescriptor(c.CallResult(description, unix.SYS_SOCKET, family, unix.SOCK_STREAM, 0), target)
	c.Call(description, unix.SYS_BIND, target, address, len(encoded))
	c.Call(description, unix.SYS_GETSOCKNAME, target, address, c.Words(len(encoded)))
	c.Call(description, unix.SYS_CONNECT, target, address, len(encoded))
	c.Call(description, unix.SYS_CONNECT, target, c.Words(unix.AF_UNSPEC), 8)
	c.CallOptional(description, unix.SYS_SHUTDOWN, target, unix.SHUT_RDWR) // takes effect despite ENOTCONN
	if socket.ReadShutdown {
		c.Call(description, unix.SYS_GETSOCKOPT, target, unix.SOL_SOCKET, unix.SO_ERROR, c.Buffer(4), c.Words(4))
	}
}
