package forwarder

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

const (
	testTimeout = 20 * time.Second
	okResponse  = "HTTP/1.1 200 OK\r\nContent-Length: 2\r\n\r\nok"
)

var (
	getHead     = session.RequestHead{Text: []byte("GET / HTTP/1.1\r\nHost: app\r\n\r\n")}
	chunkedHead = session.RequestHead{Text: []byte("POST / HTTP/1.1\r\nHost: app\r\nTrailer: Checksum\r\nTransfer-Encoding: chunked\r\n\r\n"), Framing: session.BodyChunked}
	upgradeHead = session.RequestHead{Text: []byte("GET / HTTP/1.1\r\nHost: app\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n\r\n"), Framing: session.BodyUpgrade}
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

// fakeInstance connects to a loopback listener of the test.
type fakeInstance struct {
	*fakedriver.LocalSockets
	listener         net.Listener
	restored, exited chan struct{}
	isCrashing       atomic.Bool
	isBusy           atomic.Bool
	isForkingServer  atomic.Bool
	connectCount     atomic.Int32
}

func (i *fakeInstance) Restored() <-chan struct{} { return i.restored }
func (i *fakeInstance) Exited() <-chan struct{}   { return i.exited }
func (i *fakeInstance) IsCrashing() bool          { return i.isCrashing.Load() }

func (i *fakeInstance) IsForkingServer() bool      { return i.isForkingServer.Load() }
func (*fakeInstance) ForksPerConnection() bool     { return false }
func (*fakeInstance) WaitForWorker(netip.AddrPort) {}

func (i *fakeInstance) IsBusy() bool { return i.isBusy.Load() }

func (i *fakeInstance) WatchForCrash(netip.AddrPort) driver.CrashWatch {
	return fakedriver.CrashWatch(i.isCrashing.Load())
}

func (i *fakeInstance) Connect() (int, error) {
	i.connectCount.Add(1)
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	_ = unix.Connect(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: i.listener.Addr().(*net.TCPAddr).Port})
	return fd, err
}

// stopListening makes the port refuse connections. An open connection keeps other processes from binding it.
func (i *fakeInstance) stopListening(t *testing.T) {
	dialed, err := net.Dial("tcp", i.listener.Addr().String())
	require.NoError(t, err)
	accepted, err := i.listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	require.NoError(t, i.listener.Close())
}

// fixture is a forwarder with one instance and one router. It is also the Admitter.
type fixture struct {
	t            testing.TB
	instance     *fakeInstance
	server       *Server
	routerLoops  []*reactor.Loop
	routerLoop   *reactor.Loop // owns client
	clientConfig session.ClientConfig
	client       *session.Client
	grant        Decision
	// clientConnectionID is sent with each later call.
	clientConnectionID uint64
	// waiters receives the requests for the service "queued", which get no first decision.
	waiters       chan Waiter
	onRelease     func() // optional; publishGrant must follow a change
	leaseCount    atomic.Int64
	answerCount   atomic.Int64
	outcomeCounts [OutcomeCount]atomic.Int64
}

// publishGrant must follow a change of grant. The race detector sees no ordering through a socket.
func (f *fixture) publishGrant() { f.visitWorkers(func(*worker) {}) }

func (f *fixture) visitWorkers(visit func(*worker)) {
	for _, worker := range f.server.workers {
		worker.loop.Call(func() { visit(worker) })
	}
}

func (f *fixture) Acquire(request Request, waiter Waiter) (Lease, Decision) {
	f.leaseCount.Add(1)
	if request.Service == "queued" {
		f.waiters <- waiter
		return f, Decision{}
	}
	return f, f.grant
}

func (*fixture) HasUnlistedDomain() bool { return false }

func (*fixture) MarkDelivered() {}

func (f *fixture) MarkAnswered() { f.answerCount.Add(1) }

func (f *fixture) Release(outcome Outcome, _ bool) {
	if f.onRelease != nil {
		f.onRelease()
	}
	f.outcomeCounts[outcome].Add(1)
	f.leaseCount.Add(-1)
}

func (*fixture) OnConnected(session.Hello) {}
func (*fixture) OnSilent()                 {}
func (*fixture) OnResponsive()             {}
func (*fixture) OnDrain()                  {}
func (*fixture) OnClosed(error)            {}

func newFixture(t testing.TB, protocol Protocol) *fixture {
	f := &fixture{t: t, clientConnectionID: 1, waiters: make(chan Waiter, 16)}
	f.instance = &fakeInstance{listener: listenOnLoopback(t), restored: make(chan struct{}), exited: make(chan struct{})}
	close(f.instance.restored)
	f.grant = Decision{Leased: session.Leased{Revision: 1, Instance: "i-1"}, Endpoint: NewEndpoint(f.instance, EndpointConfig{Protocol: protocol}), Deadline: time.Hour}
	var err error
	f.instance.LocalSockets, err = fakedriver.NewLocalSockets(f.instance.listener.Addr().(*net.TCPAddr).AddrPort())
	require.NoError(t, err)
	t.Cleanup(f.instance.Close)

	issue, listener := pkitest.NewIssuer(t), listenOnLoopback(t)
	group, err := reactor.NewGroup(2)
	require.NoError(t, err)
	f.server, err = New(Config{TLS: issue(pki.RoleHost, "host").ServerTLS(pki.RoleRouter), Admitter: f, LoopCount: 2, Registerer: prometheus.NewRegistry()})
	require.NoError(t, err)
	go func() { _ = f.server.Serve(listener) }()
	t.Cleanup(func() {
		defer group.Close()
		defer f.server.Close()
		defer f.grant.Endpoint.Close()
		f.waitForLeaseCount(0)
	})
	f.routerLoops, f.routerLoop = group.Loops(), group.Loops()[0]
	f.clientConfig = session.ClientConfig{Address: listener.Addr().String(), TLS: issue(pki.RoleRouter, "router").ClientTLS(pki.RoleHost, "host")}
	f.dialSession()
	return f
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

// dialSession directs later requests to a new session, which the next loop of the forwarder serves.
func (f *fixture) dialSession() {
	f.routerLoop = f.routerLoops[1-f.routerLoop.Index()]
	f.routerLoop.Call(func() { f.client = session.Dial(f.routerLoop, f.clientConfig, f) })
}

func (f *fixture) waitForLeaseCount(expected int64) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.leaseCount.Load() == expected }, testTimeout, time.Millisecond)
}

func (f *fixture) requireOutcome(expected Outcome) {
	f.t.Helper()
	f.waitForLeaseCount(0)
	require.EqualValues(f.t, 1, f.outcomeCounts[expected].Load())
}

func (f *fixture) serveHTTP(handler http.HandlerFunc) {
	server := &http.Server{Handler: handler, Protocols: new(http.Protocols)}
	server.Protocols.SetHTTP1(f.grant.Endpoint.config.Protocol == ProtocolHTTP1)
	server.Protocols.SetUnencryptedHTTP2(f.grant.Endpoint.config.Protocol == ProtocolH2C)
	go func() { _ = server.Serve(f.instance.listener) }()
	f.t.Cleanup(func() { _ = server.Close() })
}

// serveRaw calls respond after each request head, until it returns false.
func (f *fixture) serveRaw(respond func(conn net.Conn, requestIndex int) (keepsOpen bool)) {
	go f.acceptConnections(func(conn net.Conn) { go serveRawConnection(conn, respond) })
}

func (f *fixture) acceptConnections(serve func(net.Conn)) {
	for {
		conn, err := f.instance.listener.Accept()
		if err != nil {
			return
		}
		serve(conn)
	}
}

func serveRawConnection(conn net.Conn, respond func(net.Conn, int) bool) {
	defer conn.Close()
	reader := bufio.NewReader(conn)
	for requestIndex := 0; ; requestIndex++ {
		if _, err := http.ReadRequest(reader); err != nil || !respond(conn, requestIndex) {
			return
		}
	}
}

// waitForInput returns once a read would not block.
func waitForInput(conn *net.TCPConn) error {
	rawConn, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return rawConn.Read(func(fd uintptr) bool {
		_, _, err := unix.Recvfrom(int(fd), make([]byte, 1), unix.MSG_PEEK)
		return !errors.Is(err, unix.EAGAIN)
	})
}

func respondWith(text string, keepsOpen bool) func(net.Conn, int) bool {
	return func(conn net.Conn, _ int) bool {
		_, _ = fmt.Fprint(conn, text)
		return keepsOpen
	}
}

// result is what the router has received on a stream.
type result struct {
	leases        []session.Leased
	heads         []string
	bodyLength    int64
	body          []byte
	trailers      string
	rejection     session.Rejection
	resetCode     failure.Code
	cause         string
	hasEndedEarly bool
	hasEnded      bool
	isBlocked     bool
	wasHeld       bool
}

// call is the router's end of one stream.
type call struct {
	*fixture
	stream    *session.ClientStream
	isStalled bool // received data is not consumed

	mutex   sync.Mutex
	result  result
	changed chan struct{}
}

func (c *call) update(change func(*result)) {
	c.mutex.Lock()
	change(&c.result)
	c.mutex.Unlock()
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

func (c *call) OnLeased(l *session.Leased) {
	c.update(func(r *result) { r.leases = append(r.leases, *l) })
}
func (c *call) OnRejected(rejection *session.Rejection) {
	c.update(func(r *result) { r.rejection, r.hasEnded = *rejection, true })
}
func (c *call) OnReset(code failure.Code) {
	c.update(func(r *result) { r.resetCode, r.hasEnded = code, true })
}
func (c *call) OnEnd(text []byte) {
	c.update(func(r *result) { r.trailers, r.hasEnded = r.trailers+string(text), true })
}
func (c *call) OnEarlyEnd(text []byte) {
	c.update(func(r *result) { r.trailers, r.hasEndedEarly = string(text), true })
}
func (c *call) OnCause(cause string) { c.update(func(r *result) { r.cause = cause }) }
func (c *call) OnHold()              { c.update(func(r *result) { r.wasHeld = true }) }
func (c *call) OnWritable()          { c.update(func(r *result) { r.isBlocked = false }) }

func (c *call) OnHead(head *session.ResponseHead) {
	c.update(func(r *result) { r.heads, r.bodyLength = append(r.heads, string(head.Text)), head.BodyLength })
}

func (c *call) OnData(data []byte) {
	c.update(func(r *result) { r.body = append(r.body, data...) })
	if !c.isStalled {
		c.stream.Consume(len(data))
	}
}

func (f *fixture) startCall(service string, head session.RequestHead) *call {
	started := &call{fixture: f, changed: make(chan struct{}, 1), isStalled: service == "stalled"}
	f.routerLoop.Call(func() {
		started.stream = f.client.Open(&session.Acquire{Service: service, MayDeferLeased: true, ClientConnectionID: f.clientConnectionID}, started)
		started.stream.WriteHead(&head)
	})
	return started
}

func (f *fixture) performCall(head session.RequestHead) result {
	return f.startCall("app", head).waitForEnd()
}

func (c *call) waitUntil(condition func(result) bool) result {
	c.t.Helper()
	for timeout := time.After(testTimeout); ; {
		c.mutex.Lock()
		current := c.result
		c.mutex.Unlock()
		if condition(current) {
			return current
		}
		select {
		case <-c.changed:
		case <-timeout:
			require.FailNow(c.t, "timeout", "%.200v", current)
		}
	}
}

func (c *call) waitForEnd() result { return c.waitUntil(func(r result) bool { return r.hasEnded }) }

func (c *call) waitForBody(expected string) {
	c.waitUntil(func(r result) bool { return bytes.Equal(r.body, []byte(expected)) })
}

func (c *call) writeBody(data []byte) {
	c.routerLoop.Call(func() { c.update(func(r *result) { r.isBlocked = !c.stream.Write(data) }) })
	c.waitUntil(func(r result) bool { return !r.isBlocked || r.hasEnded })
}

func (c *call) endBody(trailers string) { c.routerLoop.Call(func() { c.stream.End([]byte(trailers)) }) }

func (r result) requireComplete(t *testing.T, expectedBody string) {
	t.Helper()
	require.Zero(t, r.resetCode)
	require.Zero(t, r.rejection)
	require.True(t, expectedBody == string(r.body), "body is %.100q, expected %.100q", r.body, expectedBody)
}

func runForEachProtocol(t *testing.T, test func(t *testing.T, f *fixture)) {
	t.Run("http1", func(t *testing.T) { test(t, newFixture(t, ProtocolHTTP1)) })
	t.Run("h2c", func(t *testing.T) { test(t, newFixture(t, ProtocolH2C)) })
}
