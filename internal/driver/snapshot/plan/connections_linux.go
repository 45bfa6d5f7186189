package plan

import (
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/syscallvm"
)

// peerCloseTimeout bounds the wait for the relay to repeat a close. The relay of a trial never does.
const peerCloseTimeout = 250 * time.Millisecond

func (c *compiler) allowAddressReuse(descriptor any) {
	c.Call("set SO_REUSEADDR", unix.SYS_SETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_REUSEADDR, c.Words(1), 4)
}

// createReusableSocket binds to address unless it is nil. Connections to different peers may have the same local port.
func (c *compiler) createReusableSocket(family int, address []byte) syscallvm.Value {
	descriptor := c.CallResult("create a TCP socket", unix.SYS_SOCKET, family, unix.SOCK_STREAM, 0)
	c.allowAddressReuse(descriptor)
	if address != nil {
		c.Call("bind a TCP connection", unix.SYS_BIND, descriptor, address, len(address))
	}
	return descriptor
}

func (c *compiler) installConnection(descriptor syscallvm.Value, socket *image.Socket, target int) {
	c.moveDescriptor(descriptor, target)
	c.setSocketOptions(target, socket)
	if socket.WriteShutdown {
		c.Call("shutdown", unix.SYS_SHUTDOWN, target, unix.SHUT_WR)
	}
}

// createKeptConnection connects to the egress relay, which recognizes the connection by its two addresses.
func (c *compiler) createKeptConnection(socket *image.Socket, target int) {
	descriptor := c.createReusableSocket(socket.Family, socket.Address)
	c.Call("resume a connection", unix.SYS_CONNECT, descriptor, socket.PeerAddress, len(socket.PeerAddress))
	c.installConnection(descriptor, socket, target)
	if socket.ReadShutdown {
		// A pool tests a connection just before its reuse, and must find it closed.
		c.Call("wait for the peer's close", unix.SYS_POLL, c.Words(unix.POLLRDHUP<<32|target), 1, peerCloseTimeout.Milliseconds())
	}
}

// createLoopbackConnection creates both ends when it is given the first. It does not matter which end accepts.
func (c *compiler) createLoopbackConnection(index int) {
	const description = "create a loopback connection"
	file := &c.state.Files[index]
	peer := &image.File{Socket: image.Socket{Family: file.Socket.Family, PeerAddress: file.Socket.Address}}
	if file.Peer > index {
		peer = &c.state.Files[file.Peer]
	} else if file.Peer != image.NoIndex {
		return
	}
	listener := c.createReusableSocket(file.Socket.Family, file.Socket.Address)
	c.Call(description, unix.SYS_LISTEN, listener, 1)
	peerEnd := c.createReusableSocket(peer.Socket.Family, peer.Socket.Address)
	c.Call(description, unix.SYS_CONNECT, peerEnd, peer.Socket.PeerAddress, len(peer.Socket.PeerAddress))
	ownEnd := c.CallResult(description, unix.SYS_ACCEPT, listener, 0, 0)
	c.closeDescriptor(listener)

	c.sendQueue(peerEnd, file.Queue)
	c.sendQueue(ownEnd, peer.Queue)
	c.installConnection(ownEnd, &file.Socket, c.getFileDescriptor(index))
	if file.Peer == image.NoIndex {
		c.closeDescriptor(peerEnd)
	} else {
		c.installConnection(peerEnd, &peer.Socket, c.getFileDescriptor(file.Peer))
	}
}

func (c *compiler) hasLoopbackConnectionOnPort(socket *image.Socket) bool {
	port := image.ParseInternetAddress(socket.Address).Port()
	return socket.Family != unix.AF_UNIX && socket.Type == unix.SOCK_STREAM && slices.ContainsFunc(c.state.Files, func(file image.File) bool {
		return file.Kind == image.FileLoopbackConnection && image.ParseInternetAddress(file.Socket.Address).Port() == port
	})
}
