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

// keepClosedConnection returns a kept connection whose peer has sent data and then closed it.
func keepClosedConnection(t *testing.T, data string) (*KeptConnections, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	connection, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { connection.Close() })
	peer, err := listener.Accept()
	require.NoError(t, err)
	kept := &KeptConnections{connections: map[flow]*keptConnection{{}: {TCPConn: connection.(*net.TCPConn)}}}
	require.False(t, kept.HasPeerData())
	_, err = io.WriteString(peer, data)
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

func TestGoAwayCountsAsAClose(t *testing.T) {
	kept, _ := keepClosedConnection(t, "\x00\x00\x08\x07"+strings.Repeat("\x00", 13))
	var violation error
	if kept.HasPeerData() {
		violation = errors.New("HasPeerData() = true after only a GOAWAY frame and a close")
	}
	knownbug.Expect(t, "an overdue timer precedes a close that its protocol announces", violation)
}
