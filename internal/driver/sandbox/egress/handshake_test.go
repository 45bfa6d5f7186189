//go:build linux

package egress

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// delayedListener accepts a connection when its approved SYN has been sent synCount times.
type delayedListener struct {
	net.PacketConn
	synCount int
	accept   func()
}

func (l *delayedListener) WriteTo(packet []byte, _ net.Addr) (int, error) {
	l.synCount--
	if l.synCount == 0 {
		time.Sleep(time.Minute) // a pause of the host
		time.AfterFunc(time.Millisecond, l.accept)
	}
	return len(packet), nil
}

func TestHandshakeSurvivesALostSYNAndAPause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key, app := flow{proxyAddress, proxyAddress}, &net.TCPConn{}
		endpoint := &Endpoint{context: t.Context()}
		endpoint.rawSocket = &delayedListener{synCount: 2, accept: func() { endpoint.handshakes.completeFlow(key, app, nil) }}
		pending := &handshake{endpoint: endpoint, syn: synSegment{flow: key, header: make([]byte, minHeaderBytes)}, accepted: endpoint.handshakes.addFlow(key)}
		require.Same(t, app, pending.accept())
	})
}
