package forwarder

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

func (c *call) waitForEarlyEnd() { c.waitUntil(func(r result) bool { return r.hasEndedEarly }) }

func (c *call) uploadZeros(size int) {
	for ; size > 0; size -= reactor.ReadSize {
		c.writeBody(make([]byte, min(size, reactor.ReadSize)))
	}
	c.endBody("")
}

func TestAppThatAnswersFirstStillReceivesTheBody(t *testing.T) {
	for name, response := range map[string]string{
		"sized":           "HTTP/1.1 202 Accepted\r\nContent-Length: 2\r\n\r\nok",
		"chunked":         "HTTP/1.1 202 Accepted\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n",
		"redirect":        "HTTP/1.1 303 See Other\r\nContent-Length: 2\r\n\r\nok",
		"close-delimited": "HTTP/1.0 202 Accepted\r\n\r\nok",
	} {
		t.Run(name, func(t *testing.T) {
			f, receivedSizes := newFixture(t, ProtocolHTTP1), make(chan int64, 1)
			go f.acceptConnections(func(conn net.Conn) {
				defer conn.Close()
				request, _ := http.ReadRequest(bufio.NewReader(conn))
				if _, _ = io.WriteString(conn, response); name == "close-delimited" {
					_ = conn.(*net.TCPConn).CloseWrite()
				}
				size, _ := io.Copy(io.Discard, request.Body)
				receivedSizes <- size
			})
			for _, size := range []int{2 << 10, 8 << 20} {
				sizedHead := session.RequestHead{Text: fmt.Appendf(nil, "POST / HTTP/1.1\r\nHost: app\r\nContent-Length: %d\r\n\r\n", size), Framing: session.BodySized}
				for _, head := range []session.RequestHead{sizedHead, chunkedHead} {
					upload := f.startCall("app", head)
					upload.waitForEarlyEnd()
					require.EqualValues(t, 1, f.leaseCount.Load(), "the request is still open in the app")
					upload.uploadZeros(size)
					upload.waitForEnd().requireComplete(t, "ok")
					require.EqualValues(t, size, <-receivedSizes)
				}
			}
		})
	}
}

func TestH2CAppThatAnswersFirstStillReceivesTheBody(t *testing.T) {
	const size = 1 << 20
	f, receivedSizes := newFixture(t, ProtocolH2C), make(chan uint32, 1)
	var receivedSize uint32
	f.serveFrames(func(framer *http2.Framer, frame http2.Frame) {
		switch frame := frame.(type) {
		case *http2.HeadersFrame:
			writeEmptyResponse(framer, frame.StreamID)
		case *http2.DataFrame:
			_, _ = framer.WriteWindowUpdate(0, frame.Length), framer.WriteWindowUpdate(frame.StreamID, frame.Length)
			if receivedSize += frame.Length; frame.StreamEnded() {
				receivedSizes <- receivedSize
			}
		}
	})
	upload := f.startCall("app", chunkedHead)
	upload.waitForEarlyEnd()
	upload.uploadZeros(size)
	upload.waitForEnd().requireComplete(t, "")
	require.EqualValues(t, size, <-receivedSizes)
}

func TestClientThatLeavesAfterAnAnsweredUploadLosesNoByte(t *testing.T) {
	const size = 1 << 20 // above the socket buffers
	f := newFixture(t, ProtocolHTTP1)
	upload := f.startCall("app", chunkedHead)
	conn, err := f.instance.listener.Accept()
	require.NoError(t, err)
	defer conn.Close()
	request, err := http.ReadRequest(bufio.NewReader(conn))
	require.NoError(t, err)
	_, _ = io.WriteString(conn, okResponse)
	upload.waitForEarlyEnd()
	f.routerLoop.Call(func() {
		upload.stream.Write(make([]byte, size))
		upload.stream.End(nil)
		upload.stream.Reset()
	})
	f.waitForPong()
	receivedSize, err := io.Copy(io.Discard, request.Body)
	require.NoError(t, err)
	require.EqualValues(t, size, receivedSize)
	f.requireOutcome(OutcomeCompleted)
}
