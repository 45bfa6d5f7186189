package load

import (
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPoolDiscardsConnectionsThatTheServerClosed(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var pool connectionPool
	addConnection := func() (*connection, net.Conn) {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		t.Cleanup(func() { socket.Close(); accepted.Close() })
		// A time in the future keeps a stalled test from expiring the connection.
		return &connection{Conn: socket, idleSince: time.Now().Add(time.Hour)}, accepted
	}
	open, _ := addConnection()
	closed, accepted := addConnection()
	pool.idle = map[poolKey][]*connection{{}: {open, closed}}
	require.NoError(t, accepted.Close())
	require.Eventually(t, closed.isClosedByServer, time.Minute, time.Millisecond)

	require.Same(t, open, pool.take(poolKey{}))
	require.Nil(t, pool.take(poolKey{}))
}
