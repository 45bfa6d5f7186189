package reactor

import (
	"bytes"
	"crypto/tls"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

func startLoops(t *testing.T, loopCount int) []*Loop {
	group, err := NewGroup(loopCount)
	require.NoError(t, err)
	t.Cleanup(group.Close)
	return group.Loops()
}

func connectPair(t *testing.T) (local, remote *net.TCPConn) {
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	require.NoError(t, err)
	defer listener.Close()
	remote, err = net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	require.NoError(t, err)
	t.Cleanup(func() { _ = remote.Close() })
	require.NoError(t, remote.SetDeadline(time.Now().Add(time.Minute)))
	local, err = listener.AcceptTCP()
	require.NoError(t, err)
	return local, remote
}

// scriptedHandler records every event except OnData, which it delegates.
type scriptedHandler struct {
	conn   *Conn
	onData func(data []byte) int
	events chan any
}

const eventHangup = "hangup"

func (h *scriptedHandler) OnData(data []byte) int { return h.onData(data) }
func (h *scriptedHandler) OnEOF()                 { h.events <- io.EOF }
func (h *scriptedHandler) OnHangup()              { h.events <- eventHangup }
func (h *scriptedHandler) OnDrained()             {}
func (h *scriptedHandler) OnError(err error)      { h.events <- err }

func newScriptedHandler() *scriptedHandler {
	handler := &scriptedHandler{events: make(chan any, 16)}
	handler.onData = func(data []byte) int {
		handler.events <- string(data)
		return len(data)
	}
	return handler
}

// adoptConnection gives handler a connection on loop and returns the other end.
func adoptConnection(t *testing.T, loop *Loop, handler *scriptedHandler, usesTLS bool) net.Conn {
	local, remote := connectPair(t)
	if !usesTLS {
		defer local.Close()
		fd, err := duplicateSocket(local)
		require.NoError(t, err)
		loop.Call(func() { handler.conn, err = loop.Adopt(fd, handler) })
		require.NoError(t, err)
		return remote
	}
	identity := pkitest.NewIssuer(t)(pki.RoleHost, "host")
	server, client := NewTLSServer(local, identity.ServerTLS()), tls.Client(remote, identity.ClientTLS(pki.RoleHost, ""))
	clientResult := make(chan error)
	go func() { clientResult <- client.Handshake() }()
	require.NoError(t, server.Handshake())
	err := <-clientResult
	require.NoError(t, err)
	loop.Call(func() { handler.conn, err = loop.AdoptTLS(server, handler) })
	require.NoError(t, err)
	return client
}

func TestEchoSurvivesPartialConsumptionMovesAndClose(t *testing.T) {
	for name, usesTLS := range map[string]bool{"plain": false, "tls": true} {
		t.Run(name, func(t *testing.T) {
			const recordSize = 1000
			loops, handler := startLoops(t, 2), newScriptedHandler()
			handler.onData = func(data []byte) int {
				consumed := len(data) / recordSize * recordSize
				if handler.conn.Write(data[:consumed]); consumed > 0 {
					handler.conn.MoveTo(loops[1-handler.conn.Loop().Index()], func(moved *Conn) { handler.conn = moved })
				}
				return consumed
			}
			remote := adoptConnection(t, loops[0], handler, usesTLS)
			expected := make([]byte, 12_000*recordSize)
			_, _ = rand.NewChaCha8([32]byte{1}).Read(expected)
			_, err := remote.Write(expected)
			require.NoError(t, err)
			require.NoError(t, remote.(interface{ CloseWrite() error }).CloseWrite())
			require.Equal(t, io.EOF, <-handler.events)
			handler.conn.Loop().Call(handler.conn.Close) // most of the echo is still buffered
			actual, err := io.ReadAll(remote)
			require.NoError(t, err)
			require.True(t, bytes.Equal(expected, actual))
		})
	}
}

func TestPausedConnectionReportsHangupBeforeItsInput(t *testing.T) {
	loop, handler := startLoops(t, 1)[0], newScriptedHandler()
	remote := adoptConnection(t, loop, handler, false)
	loop.Call(handler.conn.PauseRead)
	_, _ = io.WriteString(remote, "input")
	require.NoError(t, remote.Close())
	require.Equal(t, eventHangup, <-handler.events)
	loop.Call(handler.conn.ResumeRead)
	require.Equal(t, "input", <-handler.events)
	require.Equal(t, io.EOF, <-handler.events)
}

func TestResetFollowsEarlierInputAndIsNeverAnEOF(t *testing.T) {
	loop, handler := startLoops(t, 1)[0], newScriptedHandler()
	remote := adoptConnection(t, loop, handler, false)
	loop.Call(handler.conn.PauseRead)
	loop.Call(handler.conn.DeferErrorUntilRead)
	_, _ = io.WriteString(remote, "input")
	require.NoError(t, remote.(*net.TCPConn).SetLinger(0))
	require.NoError(t, remote.Close())
	require.Equal(t, eventHangup, <-handler.events)
	loop.Call(handler.conn.ResumeRead)
	require.Equal(t, "input", <-handler.events)
	require.Equal(t, syscall.ECONNRESET, <-handler.events)
}

func TestGroupCloseResetsOpenConnections(t *testing.T) {
	group, err := NewGroup(1)
	require.NoError(t, err)
	handler := newScriptedHandler()
	remote := adoptConnection(t, group.Loops()[0], handler, false)
	group.Close()
	require.Equal(t, ErrStopped, <-handler.events)
	_, err = io.ReadAll(remote)
	require.ErrorIs(t, err, syscall.ECONNRESET)
	require.False(t, group.Loops()[0].Post(func() {}))
}

func TestListenerReportsThePeerAddress(t *testing.T) {
	loop := startLoops(t, 1)[0]
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	loop.Call(func() {
		_, err = loop.Listen(listener, func(fd int, peer netip.AddrPort) {
			conn, _ := loop.Adopt(fd, NopHandler{})
			conn.Write([]byte(peer.String()))
			conn.Close()
		})
	})
	require.NoError(t, err)
	remote, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer remote.Close()
	peer, err := io.ReadAll(remote)
	require.NoError(t, err)
	require.Equal(t, remote.LocalAddr().String(), string(peer))
}

func TestTimersExpireInOrderAfterRestartsAndStops(t *testing.T) {
	loop, random := startLoops(t, 1)[0], rand.New(rand.NewPCG(1, 2))
	timers, delays := make([]Timer, 500), map[int]time.Duration{}
	var actual []time.Duration
	done := make(chan struct{})
	loop.Call(func() {
		for range 5000 {
			index, delay := random.IntN(len(timers)), time.Duration(1+random.IntN(20_000_000))
			delays[index] = delay
			loop.StartTimer(&timers[index], delay, TimerFunc(func() { actual = append(actual, delay) }))
			index = random.IntN(len(timers))
			loop.StopTimer(&timers[index])
			delete(delays, index)
		}
		loop.StartTimer(new(Timer), 21*time.Millisecond, TimerFunc(func() { close(done) }))
	})
	<-done
	require.Equal(t, slices.Sorted(maps.Values(delays)), actual)
}

func TestPostNeverLosesAWakeUp(t *testing.T) {
	loop, callCount := startLoops(t, 1)[0], 0
	var callers sync.WaitGroup
	for range 4 {
		callers.Go(func() {
			for range 2000 {
				loop.Call(func() { callCount++ })
			}
		})
	}
	callers.Wait()
	require.Equal(t, 8000, callCount)
}

func TestBufferMatchesBytesBufferAndHoldsNothingWhenEmpty(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var actual Buffer
	var expected bytes.Buffer
	for step := range 2000 {
		data := bytes.Repeat([]byte{byte(step)}, random.IntN(1<<random.IntN(17)))
		actual.Append(data)
		expected.Write(data)
		actual.Discard(len(expected.Next(random.IntN(expected.Len() + 1))))
		require.True(t, bytes.Equal(expected.Bytes(), actual.Bytes()))
	}
	actual.Discard(actual.Len())
	require.Zero(t, actual)
}
