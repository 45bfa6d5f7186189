package peers

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"strconv"
	"time"

	"golang.org/x/sys/unix"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/host/core/escrow"
	"cirrus.example/cirrus/internal/util/version"
)

// An escrow connection carries one batch of messages per line, in both directions. With an RPC per
// batch, the home of a wide spread has no CPU for anything else.
const (
	maxBatchSize = 256 << 20
	// networkTimeout bounds a dial, a write, and the wait for a TCP acknowledgement.
	networkTimeout = 5 * time.Second
	idleTimeout    = time.Minute
)

// ProtocolName is the ALPN identifier. The handshake with a host of another version fails.
var ProtocolName = "cirrus-escrow/" + strconv.Itoa(version.Protocol)

// NewProtocol returns the protocol that accepts the escrow connections of other hosts.
func (n *Network) NewProtocol() node.Protocol {
	return node.Protocol{Name: ProtocolName, Serve: func(connection *tls.Conn) {
		if peer := pki.PeerOf(connection.ConnectionState()); peer.Role == pki.RoleHost {
			n.serveConnection(peer.Name, connection)
		}
	}}
}

// ensureConnection returns the connection to peer that was last dialed or read from.
func (n *Network) ensureConnection(peer *hostv1.Peer) (*tls.Conn, error) {
	n.mutex.Lock()
	connection := n.connections[peer.Name]
	n.mutex.Unlock()
	switch {
	case connection != nil:
		return connection, nil
	case peer.ClusterAddress == "":
		return nil, errUnknownHost
	}
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: networkTimeout}, Config: n.config.Identity.ClientTLS(pki.RoleHost, peer.Name)}
	dialer.Config.NextProtos = []string{ProtocolName}
	dialed, err := dialer.DialContext(n.ctx, "tcp", peer.ClusterAddress)
	if err != nil {
		return nil, err
	}
	connection = dialed.(*tls.Conn)
	n.setConnection(peer.Name, connection)
	go n.serveConnection(peer.Name, connection)
	return connection, nil
}

func (n *Network) setConnection(hostName string, connection *tls.Conn) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.connections[hostName] = connection
}

// closeConnection omits the TLS alert, which could block on a silent host.
func (n *Network) closeConnection(hostName string, connection *tls.Conn) {
	connection.NetConn().Close()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if n.connections[hostName] == connection {
		delete(n.connections, hostName)
	}
}

func (n *Network) serveConnection(hostName string, connection *tls.Conn) {
	defer n.closeConnection(hostName, connection)
	defer context.AfterFunc(n.ctx, func() { n.closeConnection(hostName, connection) })()
	if err := n.readBatches(hostName, connection); err != nil {
		slog.Debug("escrow connection ended", "host", hostName, "error", err)
	}
}

func (n *Network) readBatches(hostName string, connection *tls.Conn) error {
	// After a partition, a new connection is faster than TCP's retransmission back-off.
	if err := setAcknowledgementTimeout(connection.NetConn().(*net.TCPConn), networkTimeout); err != nil {
		return err
	}
	lines := bufio.NewScanner(connection)
	lines.Buffer(nil, maxBatchSize)
	for connection.SetReadDeadline(time.Now().Add(idleTimeout)) == nil && lines.Scan() {
		messages, err := escrow.UnmarshalMessages(lines.Bytes())
		if err != nil {
			return err
		}
		n.setConnection(hostName, connection) // Any other may lead to an earlier process of the host.
		n.config.Receive(hostName, messages)
	}
	return lines.Err()
}

func (n *Network) writeBatch(hostName string, connection *tls.Conn, batch []byte) error {
	err := connection.SetWriteDeadline(time.Now().Add(networkTimeout))
	if err == nil {
		_, err = connection.Write(append(batch, '\n'))
	}
	if err != nil {
		n.closeConnection(hostName, connection)
	}
	return err
}

func setAcknowledgementTimeout(connection *net.TCPConn, timeout time.Duration) error {
	rawConnection, err := connection.SyscallConn()
	if err != nil {
		return err
	}
	controlError := rawConnection.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
	return errors.Join(controlError, err)
}
