package forwarder

import (
	"io"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
)

const closeFrame = "\x88\x02\x03\xe8"

func TestScannerFindsOnlyAWholeCloseFrame(t *testing.T) {
	buildPayload := func(size int) string { return strings.Repeat("\x88\x00", size/2) }
	messages := "\x89\x00" + "\x01\x7c" + buildPayload(124) + "\x80\x7e\x01\x88" + buildPayload(0x188) +
		"\x82\x7f\x00\x00\x00\x00\x00\x01\x88\x00" + buildPayload(0x18800) + "\x82\x82" + buildPayload(maskingKeySize+2)
	for _, lastFrame := range []string{closeFrame, "\x88\x00"} {
		stream := []byte(messages + lastFrame)
		for _, readSize := range []int{1, 2, 3, 7, 1000, len(stream)} {
			var scanner webSocketScanner
			for data := range slices.Chunk(stream[:len(stream)-1], readSize) {
				scanner.scanFrames(data)
			}
			require.False(t, scanner.isComplete(), "readSize %d", readSize)
			scanner.scanFrames([]byte{stream[len(stream)-1], 0x81, 0})
			require.True(t, scanner.isComplete(), "readSize %d", readSize)
		}
	}
}

func TestFailureResetsAWebSocketOnlyBeforeItsCloseFrame(t *testing.T) {
	const message = "\x81\x02hi"
	for name, test := range map[string]struct {
		protocol, output string
		expectedCode     failure.Code
	}{
		"close frame":         {"websocket", message + closeFrame, failure.None},
		"partial close frame": {"websocket", message + closeFrame[:3], failure.InstanceFailed},
		"no close frame":      {"websocket", message, failure.InstanceFailed},
		"another protocol":    {"tcp", message + closeFrame, failure.InstanceFailed},
	} {
		for _, fault := range []string{"exit", "reset"} {
			t.Run(name+"/"+fault, func(t *testing.T) {
				f := newFixture(t, ProtocolHTTP1)
				f.instance.isCrashing.Store(fault == "exit")
				f.serveRaw(func(conn net.Conn, _ int) bool {
					_, _ = io.WriteString(conn, "HTTP/1.1 101 OK\r\nConnection: Upgrade\r\nUpgrade: "+test.protocol+"\r\n\r\n"+test.output)
					_, _ = conn.Read(make([]byte, 1))
					if fault == "reset" {
						_ = conn.(*net.TCPConn).SetLinger(0)
					}
					return false
				})
				tunnel := f.startCall("app", upgradeHead)
				tunnel.waitForBody(test.output)
				tunnel.writeBody([]byte{0})
				require.Equal(t, test.expectedCode, tunnel.waitForEnd().resetCode)
			})
		}
	}
}
