package ingress_test

import (
	"io"
	"math"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"

	"cirrus.example/cirrus/internal/router/routertest"
)

// readFrameOfType skips frames until one has type T.
func readFrameOfType[T http2.Frame](client frameClient) T {
	for {
		frame, err := client.ReadFrame()
		require.NoError(client.t, err)
		if typed, ok := frame.(T); ok {
			return typed
		}
	}
}

func TestStreamThatCrossesTheFirstGoAwayIsServed(t *testing.T) {
	t.Parallel()
	for name, answersPing := range map[string]bool{"PING answered": true, "PING unanswered": false} {
		t.Run(name, func(t *testing.T) {
			f := routertest.Start(t, func(http.ResponseWriter, *http.Request) {})
			client := newFrameClient(t, f)
			client.requireNoEvent()
			f.Ingress.Drain()
			require.EqualValues(t, math.MaxInt32, readFrameOfType[*http2.GoAwayFrame](client).LastStreamID)
			pingData := readFrameOfType[*http2.PingFrame](client).Data

			client.sendHead(1, true)
			require.Equal(t, "HEADERS 200", client.readEvent())
			if answersPing {
				require.NoError(t, client.WritePing(true, pingData))
			}
			require.EqualValues(t, 1, readFrameOfType[*http2.GoAwayFrame](client).LastStreamID)
			_, err := client.ReadFrame()
			require.ErrorIs(t, err, io.EOF)
		})
	}
}
