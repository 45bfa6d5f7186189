//go:build linux

package differential

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"cirrus.example/cirrus/test/harness"
)

// uploadAfterHTTP1Response sends the body after the whole response, and then closes the connection.
func uploadAfterHTTP1Response(t *testing.T, connection *harness.Connection, service, target string, size int) {
	fmt.Fprintf(connection, "POST %s HTTP/1.1\r\nHost: %s.localhost\r\nContent-Length: %d\r\n\r\n", target, service, size)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	require.NoError(t, err)
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, "accepted", string(body))
	_, err = connection.Write(make([]byte, size))
	require.NoError(t, err)
	require.NoError(t, connection.Close())
}

// uploadAfterHTTP2Response sends the body after the response's END_STREAM, and then closes the connection.
func uploadAfterHTTP2Response(t *testing.T, connection *harness.Connection, service, target string, size int) {
	var block bytes.Buffer
	encoder, framer := hpack.NewEncoder(&block), http2.NewFramer(connection, connection)
	for name, value := range map[string]string{":method": "POST", ":scheme": "http", ":authority": service + ".localhost", ":path": target} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
	}
	fmt.Fprint(connection, http2.ClientPreface)
	require.NoError(t, framer.WriteSettings())
	require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block.Bytes(), EndHeaders: true}))
	windows, hasEnded := map[uint32]int{0: 65535, 1: 65535}, false // by stream
	for size > 0 {
		if frameSize := min(size, windows[0], windows[1], 16<<10); hasEnded && frameSize > 0 {
			size, windows[0], windows[1] = size-frameSize, windows[0]-frameSize, windows[1]-frameSize
			require.NoError(t, framer.WriteData(1, size == 0, make([]byte, frameSize)))
			continue
		}
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		hasEnded = hasEnded || frame.Header().StreamID == 1 && frame.Header().Flags.Has(http2.FlagDataEndStream)
		if update, isUpdate := frame.(*http2.WindowUpdateFrame); isUpdate {
			windows[update.StreamID] += int(update.Increment)
		}
	}
	require.NoError(t, connection.Conn.(*net.TCPConn).CloseWrite())
}

func TestAppThatAnswersFirstReceivesTheWholeUpload(t *testing.T) {
	cluster := startCluster(t)
	for _, service := range []string{"node", "node-h2c", "gunicorn", "gunicorn-threads"} {
		deployServer(t, cluster, service, serverCommands[service])
		for name, test := range map[string]struct {
			upload func(*testing.T, *harness.Connection, string, string, int)
			size   int
		}{
			"http1-small": {uploadAfterHTTP1Response, 2 << 10},
			"http1-large": {uploadAfterHTTP1Response, 16 << 20},
			"http2-small": {uploadAfterHTTP2Response, 2 << 10},
			"http2-large": {uploadAfterHTTP2Response, 16 << 20},
		} {
			t.Run(service+"/"+name, func(t *testing.T) {
				connection := harness.Connect(t, cluster.GetNode("router-0"))
				require.NoError(t, connection.SetDeadline(time.Now().Add(harness.WaitTimeout)))
				test.upload(t, connection, service, "/?accept="+name, test.size)
				var receivedSize string
				harness.WaitUntil(t, "the app has read the body", func() bool {
					receivedSize = cluster.Get(t, service, "/?accepted="+name).Body
					return receivedSize != ""
				})
				require.Equal(t, strconv.Itoa(test.size), receivedSize)
				cluster.WaitForLeaseCount(t, service, 0)
			})
		}
	}
}

// fetchConcurrently requires status 200 for requestCount requests from each of ten clients.
func fetchConcurrently(t *testing.T, cluster *harness.Cluster, service string, requestCount int) {
	var clients sync.WaitGroup
	client := cluster.NewHTTPClient()
	for range 10 {
		clients.Go(func() {
			for range requestCount {
				response, err := harness.Fetch(client, harness.FormatURL(service, "/?status=200"))
				assert.NoError(t, err)
				assert.Equal(t, http.StatusOK, response.Status, response.Body)
			}
		})
	}
	clients.Wait()
}

func TestNoRequestIsLostToConnectionReuse(t *testing.T) {
	cluster := startCluster(t)
	for _, service := range []string{"node", "uvicorn"} {
		t.Run(service+" blocks beyond its keep-alive timeout", func(t *testing.T) {
			t.Parallel()
			deployServer(t, cluster, service, serverCommands[service])
			fetchConcurrently(t, cluster, service, 20)
			fmt.Fprintf(harness.Connect(t, cluster.GetNode("router-0")), "GET /?block=7 HTTP/1.1\r\nHost: %s.localhost\r\n\r\n", service)
			harness.WaitUntil(t, "the app blocks", func() bool { return slices.Contains(cluster.ReadAppLog(t, service), "blocking") })
			fetchConcurrently(t, cluster, service, 1)
		})
	}
	t.Run("gunicorn replaces its workers", func(t *testing.T) {
		t.Parallel()
		deployServer(t, cluster, "gunicorn", serverCommands["gunicorn-threads"]+" --workers 2 --max-requests 100 --keep-alive 75")
		fetchConcurrently(t, cluster, "gunicorn", 60)
	})
}
