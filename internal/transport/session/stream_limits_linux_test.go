package session

import (
	"testing"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
)

func TestStreamThatBreaksALimitEndsAlone(t *testing.T) {
	for name, breakLimit := range map[string]func(*ClientStream){
		"oversized frame": func(stream *ClientStream) { stream.End(make([]byte, maxPayloadSize+1)) },
		"exceeded window": func(stream *ClientStream) {
			stream.Write(make([]byte, 5<<20))
			stream.End(nil)
		},
	} {
		t.Run(name, func(t *testing.T) {
			pair := connectPair(t, noSilence, Timeouts{})
			otherStream, _ := pair.openStream(t)
			failingStream, _ := pair.openStream(t)
			pair.client.loop.Call(func() { breakLimit(failingStream) })
			for event := pair.serverEvents.receive(t); event != failure.HostLost; event = pair.serverEvents.receive(t) {
				require.IsType(t, []byte{}, event)
			}
			pair.clientEvents.expect(t, failure.HostLost)
			pair.client.loop.Call(func() { otherStream.End(nil) })
			pair.serverEvents.expect(t, "end ")
		})
	}
}
