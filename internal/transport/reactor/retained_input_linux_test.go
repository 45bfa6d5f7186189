package reactor

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// An HTTP/1 server treats pipelined requests this way.
func TestRetainedInputIsBoundedWhenAHandlerPausesAfterEachMessage(t *testing.T) {
	const messageSize, messageCount = 1 << 10, 1 << 10
	for _, usesTLS := range []bool{false, true} {
		loop, handler := startLoops(t, 1)[0], newScriptedHandler()
		handler.onData = func(data []byte) int {
			if len(data) < messageSize {
				return 0
			}
			handler.conn.PauseRead()
			handler.events <- len(data)
			return messageSize
		}
		remote := adoptConnection(t, loop, handler, usesTLS)
		go func() { _, _ = remote.Write(make([]byte, messageSize*messageCount)) }()
		for range messageCount {
			require.Less(t, <-handler.events, MaxInputSize+messageSize)
			loop.Call(handler.conn.ResumeRead)
		}
	}
}
