package harness

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cli/dev/clusterfile"
)

// Connection is one HTTP/1.1 keep-alive connection to a router. It never reconnects or repeats a request.
type Connection struct {
	net.Conn
	Reader *bufio.Reader
}

// Connect opens a connection that closes when the test ends.
func Connect(t testing.TB, router clusterfile.Node) *Connection {
	t.Helper()
	socket, err := net.Dial("tcp", router.Address)
	require.NoError(t, err)
	t.Cleanup(func() { socket.Close() })
	return &Connection{Conn: socket, Reader: bufio.NewReader(socket)}
}

// Get requests path from service and reads the whole response.
func (c *Connection) Get(service, path string) (Response, error) {
	_ = c.SetDeadline(time.Now().Add(WaitTimeout))
	if _, err := fmt.Fprintf(c, "GET %s HTTP/1.1\r\nHost: %s.localhost\r\n\r\n", path, service); err != nil {
		return Response{}, err
	}
	return readResponse(http.ReadResponse(c.Reader, nil))
}
