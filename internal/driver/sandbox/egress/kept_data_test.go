//go:build linux

package egress

import (
	"errors"
	"io"
	"net"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/test/harness/knownbug"
)

func keepOpenConnection(t *testing.T) (kept *KeptConnections, connection, peer net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	peer, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { peer.Close() })
	kept = &KeptConnections{connections: map[flow]*keptConnection{{}: {TCPConn: connection.(*net.TCPConn)}}}
	require.False(t, kept.HasPeerData())
	require.False(t, kept.HasClosedConnection())
	return kept, connection, peer
}

// keepClosedConnection returns a kept connection whose peer has sent data and then closed it.
func keepClosedConnection(t *testing.T, data string) (*KeptConnections, net.Conn) {
	kept, connection, peer := keepOpenConnection(t)
	_, err := io.WriteString(peer, data)
	require.NoError(t, err)
	require.NoError(t, peer.Close())
	socket, err := connection.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Read(isReadable))
	return kept, connection
}

func TestPeerDataIsToldFromAClose(t *testing.T) {
	formatRecord := func(recordType, length byte) string {
		return string([]byte{recordType, 3, 3, 0, length}) + strings.Repeat("x", int(length))
	}
	for name, test := range map[string]struct {
		data     string
		expected bool
	}{
		"close":                 {"", false},
		"TLS 1.2 alert":         {formatRecord(21, 26), false},
		"TLS 1.3 alert":         {formatRecord(23, 19), false},
		"job":                   {"job\n", true},
		"TLS job":               {formatRecord(23, 40), true},
		"TLS job and its alert": {formatRecord(23, 19) + formatRecord(23, 19), true},
	} {
		kept, connection := keepClosedConnection(t, test.data)
		require.Equal(t, test.expected, kept.HasPeerData(), name)
		remaining, err := io.ReadAll(connection)
		require.NoError(t, err)
		require.Equal(t, test.data, string(remaining), name)
	}
}

func TestCloseOfAKeptConnectionIsDetectedFromEitherEnd(t *testing.T) {
	kept, connection, _ := keepOpenConnection(t)
	require.NoError(t, connection.(*net.TCPConn).CloseWrite())
	require.False(t, kept.HasClosedConnection(), "the app has half-closed the connection")
	kept.ShutDown()
	require.True(t, kept.HasClosedConnection())
	require.False(t, kept.HasPeerData())

	kept, _ = keepClosedConnection(t, "")
	require.True(t, kept.HasClosedConnection())
	kept.connections[flow{}].isClosedByPeer = true
	require.False(t, kept.HasClosedConnection(), "the close preceded the suspension")
}

func TestGoAwayCountsAsAClose(t *testing.T) {
	kept, _ := keepClosedConnection(t, "\x00\x00\x08\x07"+strings.Repeat("\x00", 13))
	var violation error
	if kept.HasPeerData() {
		violation = errors.New("HasPeerData() = true after only a GOAWAY frame and a close")
	}
	knownbug.Expect(t, "an overdue timer precedes a close that its protocol announces", violation)
}
