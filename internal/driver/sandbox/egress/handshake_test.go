//go:build linux

package egress

import (
	"context"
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

func TestIsolatedConnectionHasNoEventAfterItsHandshake(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	client.Close()
	app, err := listener.Accept()
	require.NoError(t, err)

	key, endpoint := flow{proxyAddress, proxyAddress}, &Endpoint{context: t.Context()}
	var eventCountAtHandshake uint64
	endpoint.rawSocket = &synObserver{onSYN: func() {
		eventCountAtHandshake = endpoint.activity.eventCount
		endpoint.handshakes.completeFlow(key, app.(*net.TCPConn), nil)
	}}
	pending := &handshake{endpoint: endpoint, syn: synSegment{flow: key, header: make([]byte, minHeaderBytes)}, accepted: endpoint.handshakes.addFlow(key)}
	dialContext, cancel := context.WithCancel(t.Context())
	cancel()
	endpoint.discardUploads(&assignment{dialContext: dialContext}, pending, endpoint.activity.addTransfer(key.destination))
	require.Equal(t, eventCountAtHandshake, endpoint.activity.eventCount)
}

// synObserver calls onSYN for each approved SYN, which lets the app's connect return.
type synObserver struct {
	net.PacketConn
	onSYN func()
}

func (o *synObserver) WriteTo(packet []byte, _ net.Addr) (int, error) {
	o.onSYN()
	return len(packet), nil
}
