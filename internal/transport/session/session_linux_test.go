package session

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// recorder implements every handler by passing its events to one function.
type recorder func(event any)

func (r recorder) OnConnected(host Hello)          { r(host) }
func (r recorder) OnSilent()                       { r("silent") }
func (r recorder) OnResponsive()                   { r("responsive") }
func (r recorder) OnDrain()                        { r("drain") }
func (r recorder) OnClosed(err error)              { r(err) }
func (r recorder) OnAcquire(acquire *Acquire)      { r(*acquire) }
func (r recorder) OnLeased(leased *Leased)         { r(*leased) }
func (r recorder) OnHold()                         { r("hold") }
func (r recorder) OnClientClosed(id uint64)        { r(id) }
func (r recorder) OnConfirm()                      { r("confirm") }
func (r recorder) OnRejected(rejection *Rejection) { r(*rejection) }
func (r recorder) OnHead(head *ResponseHead)       { r(head.Status) }
func (r recorder) OnData(data []byte)              { r(bytes.Clone(data)) }
func (r recorder) OnEnd(trailers []byte)           { r("end " + string(trailers)) }
func (r recorder) OnWritable()                     { r("writable") }
func (r recorder) OnReset(code failure.Code)       { r(code) }

func (r recorder) NewStreamHandler(stream *ServerStream) ServerStreamHandler {
	r(stream)
	return serverRecorder{r}
}

type serverRecorder struct{ recorder }

func (r serverRecorder) OnHead(head *RequestHead) { r.recorder(string(head.Text)) }

type eventLog chan any

func (l eventLog) record(event any) { l <- event }

func (l eventLog) receive(t *testing.T) any {
	t.Helper()
	select {
	case event := <-l:
		return event
	case <-time.After(30 * time.Second):
		require.FailNow(t, "no event arrived")
		return nil
	}
}

func (l eventLog) expect(t *testing.T, expected ...any) {
	t.Helper()
	for _, event := range expected {
		if expectedErr, isError := event.(error); isError {
			require.ErrorIs(t, l.receive(t).(error), expectedErr)
		} else {
			require.Equal(t, event, l.receive(t))
		}
	}
}

type sessionPair struct {
	client                     *Client
	server                     *Server
	clientEvents, serverEvents eventLog
}

var (
	hostHello   = Hello{Name: "host-0"}
	routerHello = Hello{Name: "router-0"}
	testAcquire = Acquire{Service: "hello", Revision: 300, RejectsSuperseded: true, MayDeferLeased: true}
	testLeased  = Leased{Revision: 300, Instance: "i-1", IsSuperseded: true, LoadFlags: LoadFlags{IsOverloaded: true}, WaitTimeout: time.Minute, WakeDuration: time.Second}
	noSilence   = Timeouts{Silence: time.Hour}
)

func startLoop(t testing.TB) *reactor.Loop {
	group, err := reactor.NewGroup(1)
	require.NoError(t, err)
	t.Cleanup(group.Close)
	return group.Loops()[0]
}

func connectPair(t *testing.T, clientTimeouts, serverTimeouts Timeouts) *sessionPair {
	issue := pkitest.NewIssuer(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	pair := &sessionPair{clientEvents: make(eventLog, 4096), serverEvents: make(eventLog, 4096)}
	clientLoop, serverLoop := startLoop(t), startLoop(t)
	config := ClientConfig{listener.Addr().String(), issue(pki.RoleRouter, "router-0").ClientTLS(pki.RoleHost, "host-0"), routerHello, clientTimeouts}
	clientLoop.Call(func() { pair.client = Dial(clientLoop, config, recorder(pair.clientEvents.record)) })
	conn, err := listener.Accept()
	require.NoError(t, err)
	handshake, err := Accept(context.Background(), conn, issue(pki.RoleHost, "host-0").ServerTLS(pki.RoleRouter), hostHello)
	require.NoError(t, err)
	require.Equal(t, routerHello, handshake.Peer)
	serverLoop.Call(func() {
		pair.server, err = Serve(serverLoop, handshake, serverTimeouts, recorder(pair.serverEvents.record))
	})
	require.NoError(t, err)
	pair.clientEvents.expect(t, hostHello)
	return pair
}

// openStream returns a stream on which both heads have arrived.
func (p *sessionPair) openStream(t *testing.T) (clientStream *ClientStream, serverStream *ServerStream) {
	p.client.loop.Call(func() {
		clientStream = p.client.Open(&testAcquire, recorder(p.clientEvents.record))
		clientStream.WriteHead(&RequestHead{Text: []byte("request"), Framing: BodyChunked})
	})
	serverStream = p.serverEvents.receive(t).(*ServerStream)
	p.serverEvents.expect(t, testAcquire, "request")
	p.server.loop.Call(func() {
		serverStream.WriteLeased(&testLeased)
		serverStream.WriteHead(&ResponseHead{Text: []byte("hints"), Status: 103})
		serverStream.WriteHead(&ResponseHead{Text: []byte("response"), Status: 200, BodyLength: UnknownLength})
	})
	p.clientEvents.expect(t, testLeased, 103, 200)
	return clientStream, serverStream
}

// pauseLoop stops loop as SIGSTOP would: its kernel still acknowledges.
func pauseLoop(t *testing.T, loop *reactor.Loop) (resume func()) {
	ctx, resume := context.WithCancel(t.Context())
	paused := make(chan struct{})
	loop.Post(func() {
		close(paused)
		<-ctx.Done()
	})
	<-paused
	return resume
}

func TestStreamCarriesBodiesAndTrailersBothWays(t *testing.T) {
	pair := connectPair(t, noSilence, Timeouts{})
	clientStream, serverStream := pair.openStream(t)
	pair.client.loop.Call(func() {
		clientStream.Write([]byte("up"))
		clientStream.End([]byte("A: 1\r\n"))
	})
	pair.serverEvents.expect(t, []byte("up"), "end A: 1\r\n")
	pair.server.loop.Call(func() {
		pair.server.Drain()
		serverStream.Write([]byte("down"))
		serverStream.End([]byte("B: 2\r\n"))
		pair.server.CloseWrite()
	})
	pair.clientEvents.expect(t, "drain", []byte("down"), "end B: 2\r\n", io.EOF)
	pair.serverEvents.expect(t, io.EOF)
}

func TestWriterBlocksAtTheWindowUntilTheReaderConsumes(t *testing.T) {
	pair := connectPair(t, noSilence, Timeouts{})
	clientStream, serverStream := pair.openStream(t)
	piece, pieceCount := make([]byte, 1024), 1
	pair.server.loop.Call(func() {
		for serverStream.Write(piece) {
			pieceCount++
		}
	})
	require.Equal(t, initialWindow, pieceCount*len(piece))
	for range pieceCount {
		pair.clientEvents.expect(t, piece)
	}
	pair.openStream(t)
	pair.client.loop.Call(func() { clientStream.Consume(initialWindow) })
	pair.serverEvents.expect(t, "writable")
}

func TestPongProvesThatEarlierFramesWereProcessed(t *testing.T) {
	pair := connectPair(t, noSilence, Timeouts{})
	clientStream, _ := pair.openStream(t)
	pair.client.loop.Call(func() {
		clientStream.Reset()
		pair.client.Ping(func() { pair.clientEvents.record(len(pair.serverEvents)) })
	})
	pair.clientEvents.expect(t, 1)
	pair.serverEvents.expect(t, failure.None)
}

func TestFailedDialRejectsItsStreams(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	issue, loop, events := pkitest.NewIssuer(t), startLoop(t), make(eventLog, 8)
	config := ClientConfig{listener.Addr().String(), issue(pki.RoleRouter, "router-0").ClientTLS(pki.RoleHost, "host-0"), routerHello, noSilence}
	loop.Call(func() { Dial(loop, config, recorder(events.record)).Open(&testAcquire, recorder(events.record)) })
	conn, err := listener.Accept()
	require.NoError(t, err)
	_, err = Accept(t.Context(), conn, issue(pki.RoleHost, "another-host").ServerTLS(), hostHello)
	require.Error(t, err)
	require.ErrorContains(t, events.receive(t).(error), "certificate")
	events.expect(t, Rejection{Code: failure.Unavailable, Retry: RetryElsewhere})
}

func TestHandshakeNamesAnUnsupportedVersion(t *testing.T) {
	_, err := exchangeHellos(struct {
		io.Reader
		io.Writer
	}{strings.NewReader(helloMagic + "\x00\x01" + strings.Repeat("\x00", 12)), io.Discard}, hostHello, 0)
	require.ErrorContains(t, err, `version 1, expected "CIRRUS" version 2`)
}

func TestSilenceIsReportedForAPausedHostAndNotForAQueuedRequest(t *testing.T) {
	const silence = 4 * time.Second // A stall of the server's thread for half of it is a pause too.
	t.Parallel()
	pair := connectPair(t, Timeouts{Silence: silence}, Timeouts{})
	pair.client.loop.Call(func() { pair.client.Open(&testAcquire, recorder(pair.clientEvents.record)) })
	time.Sleep(2 * silence)
	require.Empty(t, pair.clientEvents)
	resume := pauseLoop(t, pair.server.loop)
	pair.clientEvents.expect(t, "silent")
	resume()
	pair.clientEvents.expect(t, "responsive")
}

func TestLivenessSeparatesDeadMachineFromPausedProcess(t *testing.T) {
	t.Parallel()
	timeouts := Timeouts{Unreachable: 1200 * time.Millisecond, Unresponsive: 5 * time.Second}
	for name, test := range map[string]struct {
		dropsPackets bool
		backlogBytes int
		expected     error
		minDelay     time.Duration
	}{
		"dead machine":                      {true, 0, ErrPeerUnreachable, timeouts.Unreachable},
		"dead machine during a download":    {true, 32 << 20, ErrPeerUnreachable, timeouts.Unreachable},
		"paused process":                    {false, 0, ErrPeerUnresponsive, timeouts.Unresponsive},
		"paused process with a full window": {false, 32 << 20, ErrPeerUnresponsive, timeouts.Unresponsive},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			pair := connectPair(t, noSilence, timeouts)
			startTime := time.Now()
			_, serverStream := pair.openStream(t)
			pauseLoop(t, pair.client.loop)
			if test.dropsPackets {
				// The socket drops each packet with a lower TTL. A socket filter would need CAP_NET_ADMIN.
				require.NoError(t, unix.SetsockoptInt(pair.client.conn.FD(), unix.SOL_IP, unix.IP_MINTTL, 255))
			}
			pair.server.loop.Call(func() { serverStream.Write(make([]byte, test.backlogBytes)) })
			pair.serverEvents.expect(t, failure.HostLost, test.expected)
			require.GreaterOrEqual(t, time.Since(startTime), test.minDelay)
		})
	}
}

func TestLocalPauseIsNotBlamedOnThePeer(t *testing.T) {
	t.Parallel()
	timeouts := Timeouts{Unreachable: 600 * time.Millisecond, Unresponsive: 2 * time.Second}
	pair := connectPair(t, noSilence, timeouts)
	_, serverStream := pair.openStream(t)
	resume := pauseLoop(t, pair.server.loop)
	time.Sleep(timeouts.Unresponsive * 5 / 4)
	resume()
	time.Sleep(timeouts.Unresponsive * 5 / 4) // and pings keep a quiet stream open
	pair.server.loop.Call(func() { serverStream.End(nil) })
	pair.clientEvents.expect(t, "end ")
}

func encodeFrame(kind frameType, payload []byte) []byte {
	header := make([]byte, frameHeaderSize)
	putFrameHeader(header, kind, 1, len(payload))
	return append(header, payload...)
}

// FuzzFrames feeds arbitrary input to both sides, and checks that every stream ends exactly once.
func FuzzFrames(f *testing.F) {
	body := slices.Concat(encodeFrame(frameData, []byte("data")), encodeFrame(frameWindow, []byte{9}), encodeFrame(frameEnd, nil), encodeFrame(frameReset, []byte{8}))
	f.Add(slices.Concat(encodeFrame(frameAcquire, testAcquire.encode(nil)), encodeFrame(frameHead, []byte("\x00\x02head")), body))
	f.Add(slices.Concat(encodeFrame(frameLeased, testLeased.encode(nil)), encodeFrame(frameHead, []byte("\xc8\x01\x00head")), body))
	f.Add(slices.Concat(encodeFrame(framePing, nil), encodeFrame(frameRejected, (&Rejection{Code: 1, Holders: []string{"a"}}).encode(nil))))
	loop := startLoop(f)
	f.Fuzz(func(t *testing.T, input []byte) {
		openCount := 1 // the client's stream
		countStreams := func(event any) {
			switch event.(type) {
			case *ServerStream:
				openCount++
			case failure.Code, Rejection:
				openCount--
			}
		}
		clientHandler := recorder(func(event any) {
			if text, _ := event.(string); strings.HasPrefix(text, "end ") {
				openCount--
			}
			countStreams(event)
		})
		loop.Call(func() {
			server, client := &Server{handler: recorder(countStreams)}, &Client{handler: clientHandler, cancelDial: func() {}}
			server.initialize(loop, server, Timeouts{})
			client.initialize(loop, client, Timeouts{})
			client.silence.client = client
			client.Open(&testAcquire, clientHandler)
			for _, side := range []*link{&server.link, &client.link} {
				(*linkEvents)(side).OnData(input)
				side.Close()
			}
		})
		loop.Call(func() {}) // the callbacks of Close have run by the next iteration
		require.Zero(t, openCount)
	})
}

func TestSlowIterationKeepsTheSessionOpenAndSilent(t *testing.T) {
	t.Parallel()
	const stepDuration = 10 * time.Millisecond
	timeouts := Timeouts{Unresponsive: 3 * reactor.LagInterval}
	pair := connectPair(t, timeouts, Timeouts{})
	started := make(chan struct{})
	pair.server.loop.Post(func() {
		close(started)
		for range timeouts.Unresponsive * 3 / 2 / stepDuration {
			pair.server.loop.Defer(func() { time.Sleep(stepDuration) })
		}
		pair.server.loop.Defer(func() { pair.clientEvents.record("iteration ended") })
	})
	<-started
	pair.client.loop.Call(func() { pair.client.Open(&testAcquire, recorder(pair.clientEvents.record)) })
	pair.clientEvents.expect(t, "silent", "iteration ended", "responsive")
}
