package ingress_test

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"

	"cirrus.example/cirrus/internal/router/routertest"
)

const shortHeaderTimeout = 2 * time.Second

func dialHTTP2(t *testing.T, f *routertest.Fixture, protocol string) (conn net.Conn, framer *http2.Framer) {
	var err error
	if protocol == "h2" {
		conn, err = tls.Dial("tcp", f.Listeners.TLS.Addr().String(), &tls.Config{InsecureSkipVerify: true, NextProtos: []string{protocol}})
	} else {
		conn, err = net.Dial("tcp", f.Listeners.Plain.Addr().String())
	}
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(routertest.WaitTimeout)))
	_, err = io.WriteString(conn, http2.ClientPreface)
	require.NoError(t, err)
	framer = http2.NewFramer(conn, conn)
	require.NoError(t, framer.WriteSettings())
	return conn, framer
}

func encodeFieldBlock(t *testing.T, method string) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for name, value := range map[string]string{":method": method, ":scheme": "http", ":authority": "app.localhost", ":path": "/"} {
		require.NoError(t, encoder.WriteField(hpack.HeaderField{Name: name, Value: value}))
	}
	return block.Bytes()
}

func readNextData(framer *http2.Framer) (string, error) {
	for {
		frame, err := framer.ReadFrame()
		if err != nil {
			return "", err
		}
		if data, ok := frame.(*http2.DataFrame); ok {
			return string(data.Data()), nil
		}
	}
}

func requireClosedByRouter(t *testing.T, framer *http2.Framer) {
	_, err := readNextData(framer)
	require.Error(t, err)
	require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestHeaderTimeoutAppliesOnlyToAnIncompleteHTTP2Head(t *testing.T) {
	f := routertest.Start(t, routertest.EchoBody, func(f *routertest.Fixture) { f.Options.HeaderTimeout = shortHeaderTimeout })
	block := encodeFieldBlock(t, "POST")
	tests := map[string]func(*testing.T, net.Conn, *http2.Framer){
		"truncated frame": func(t *testing.T, conn net.Conn, framer *http2.Framer) {
			_, err := conn.Write([]byte{0, 0, 100, byte(http2.FrameHeaders), byte(http2.FlagHeadersEndHeaders), 0, 0, 0, 1, block[0]})
			require.NoError(t, err)
			requireClosedByRouter(t, framer)
		},
		"endless continuation": func(t *testing.T, _ net.Conn, framer *http2.Framer) {
			require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block}))
			go func() {
				for framer.WriteContinuation(1, false, nil) == nil {
					time.Sleep(50 * time.Millisecond)
				}
			}()
			requireClosedByRouter(t, framer)
		},
		"split head and slow body": func(t *testing.T, _ net.Conn, framer *http2.Framer) {
			require.NoError(t, framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:2]}))
			time.Sleep(20 * time.Millisecond)
			require.NoError(t, framer.WriteContinuation(1, true, block[2:]))
			time.Sleep(shortHeaderTimeout * 5 / 4)
			require.NoError(t, framer.WriteData(1, true, []byte("late")))
			body, err := readNextData(framer)
			require.NoError(t, err)
			require.Equal(t, "late", body)
		},
	}
	for name, test := range tests {
		for _, protocol := range []string{"h2c", "h2"} {
			t.Run(protocol+" "+name, func(t *testing.T) {
				t.Parallel()
				conn, framer := dialHTTP2(t, f, protocol)
				test(t, conn, framer)
			})
		}
	}
}
