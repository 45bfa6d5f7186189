package ingress

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sys/unix"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	clusterclient "cirrus.example/cirrus/internal/cluster/client"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/router/activator"
	"cirrus.example/cirrus/internal/router/certificates"
	"cirrus.example/cirrus/internal/router/dispatch"
	"cirrus.example/cirrus/internal/router/routing"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

const waitTimeout = 30 * time.Second

func TestMain(m *testing.M) { goleak.VerifyTestMain(m, goleak.IgnoreCurrent()) }

// fixture is a router's whole data path, three real forwarders whose admission
// decisions are scripted, and one app. hosts[0] is the home of every service.
type fixture struct {
	t          testing.TB
	ingress    *Ingress
	listeners  Listeners
	table      routing.Table
	metrics    *prometheus.Registry
	hosts      []*scriptedHost
	appCalls   atomic.Int64
	lostCount  atomic.Int64
	options    Options
	limits     activator.Limits
	dispatch   dispatch.Config
	maxClients int64
}

type decideFunc func(*scriptedHost, forwarder.Request, forwarder.Waiter) forwarder.Decision

// scriptedHost is a forwarder's Admitter, Lease and Instance.
type scriptedHost struct {
	record       *clusterv1.NodeRecord
	closeServer  func()
	endpoint     *forwarder.Endpoint
	appPort      int
	decide       atomic.Pointer[decideFunc]
	acquireCount atomic.Int64
	leaseCount   atomic.Int64
}

func (*scriptedHost) CountArrival(*session.Acquire) bool { return false }

func (h *scriptedHost) Acquire(request forwarder.Request, waiter forwarder.Waiter) (forwarder.Lease, forwarder.Decision) {
	h.acquireCount.Add(1)
	h.leaseCount.Add(1)
	if decide := h.decide.Load(); decide != nil {
		return h, (*decide)(h, request, waiter)
	}
	return h, h.grantLease(1)
}

func (*scriptedHost) MarkDelivered() {}

func (*scriptedHost) MarkAnswered() {}

func (h *scriptedHost) Release(forwarder.Outcome, bool) { h.leaseCount.Add(-1) }
func (h *scriptedHost) Exited() <-chan struct{}         { return nil }
func (h *scriptedHost) IsCrashing() bool                { return false }

func (*scriptedHost) DetectServerModel() driver.ServerModel { return driver.ServerPreemptive }
func (*scriptedHost) ForksPerConnection() bool              { return false }
func (*scriptedHost) FindWorker(int, bool) driver.Worker    { return nil }

func (h *scriptedHost) Restored() <-chan struct{} {
	restored := make(chan struct{})
	close(restored)
	return restored
}

func (h *scriptedHost) Connect() (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err == nil {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
		_ = unix.Connect(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: h.appPort}) // EINPROGRESS
	}
	return fd, err
}

func (h *scriptedHost) setDecision(decide decideFunc) { h.decide.Store(&decide) }

func (h *scriptedHost) grantLease(revision naming.Revision) forwarder.Decision {
	return forwarder.Decision{Leased: session.Leased{Revision: revision, Instance: h.record.Name}, Endpoint: h.endpoint, Deadline: time.Hour}
}

func (h *scriptedHost) rejectAll(code failure.Code, retry session.Retry, hints ...string) {
	h.setDecision(func(*scriptedHost, forwarder.Request, forwarder.Waiter) forwarder.Decision {
		return forwarder.Decision{Rejection: session.Rejection{Code: code, Retry: retry, Holders: hints}}
	})
}

// queueService makes requests for service wait for a decision by the test.
func (h *scriptedHost) queueService(service string) <-chan forwarder.Waiter {
	waiters := make(chan forwarder.Waiter, 1000)
	h.setDecision(func(_ *scriptedHost, request forwarder.Request, waiter forwarder.Waiter) forwarder.Decision {
		if request.Service != service {
			return h.grantLease(1)
		}
		waiters <- waiter
		return forwarder.Decision{}
	})
	return waiters
}

// pauseLoop blocks the host's event loop at its next request, as SIGSTOP would.
func (h *scriptedHost) pauseLoop(t *testing.T) (resume func()) {
	ctx, resume := context.WithCancel(t.Context())
	h.setDecision(func(*scriptedHost, forwarder.Request, forwarder.Waiter) forwarder.Decision {
		<-ctx.Done()
		return h.grantLease(1)
	})
	return resume
}

func writeOK(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "ok") }

func echoBody(w http.ResponseWriter, r *http.Request) {
	body, err := io.ReadAll(r.Body)
	if err != nil {
		panic(http.ErrAbortHandler)
	}
	fmt.Fprintf(w, "%s", body)
}

func startFixture(t testing.TB, handler http.HandlerFunc, configure ...func(*fixture)) *fixture {
	issue := pkitest.NewIssuer(t)
	identity := issue(pki.RoleRouter, "router")
	f := &fixture{t: t, metrics: prometheus.NewRegistry(), limits: activator.DefaultLimits, options: Options{HeaderTimeout: waitTimeout, IdleTimeout: time.Hour}}
	f.dispatch = dispatch.Config{
		Table:             &f.table,
		Hello:             session.Hello{Name: "router"},
		GetHostTLS:        func(name string) *tls.Config { return identity.ClientTLS(pki.RoleHost, name) },
		RecordLostRequest: func(string, string) { f.lostCount.Add(1) },
		SessionBudget:     1, // so that connections move between the loops
		WaitTimeout:       waitTimeout,
		SessionTimeouts:   session.Timeouts{Silence: 5 * time.Second},
	}
	for _, apply := range configure {
		apply(f)
	}
	app := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		f.appCalls.Add(1)
		handler(w, r)
	}))
	t.Cleanup(app.Close)
	update := &clusterclient.Update{
		Cluster: &clusterv1.ClusterRecord{Domain: "localhost", ShardCount: 1},
		Shards:  []*clusterv1.ShardRecord{{Home: "host-0", Standby: "host-1", Replicas: []string{"host-2", "host-1", "host-0"}}},
	}
	for index := range 3 {
		f.hosts = append(f.hosts, startHost(t, issue(pki.RoleHost, fmt.Sprint("host-", index)), app.Listener.Addr().(*net.TCPAddr).Port))
		update.Nodes = append(update.Nodes, f.hosts[index].record)
	}
	f.table.Apply(update)
	f.startRouter()
	t.Cleanup(f.waitUntilReleased)
	return f
}

func startHost(t testing.TB, identity *pki.Identity, appPort int) *scriptedHost {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	host := &scriptedHost{appPort: appPort, record: &clusterv1.NodeRecord{
		Name: identity.Name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE, SessionAddress: listener.Addr().String(),
	}}
	host.endpoint = forwarder.NewEndpoint(host, forwarder.ProtocolHTTP1)
	server, err := forwarder.New(forwarder.Config{TLS: identity.ServerTLS(pki.RoleRouter), Hello: session.Hello{Name: identity.Name}, Admitter: host, LoopCount: 1})
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	host.closeServer = sync.OnceFunc(func() { listener.Close(); server.Close() })
	t.Cleanup(host.closeServer)
	return host
}

func (f *fixture) startRouter() {
	loops, err := reactor.NewGroup(2)
	require.NoError(f.t, err)
	f.t.Cleanup(loops.Close)
	f.dispatch.Buffer = activator.NewBuffer(f.limits)
	dispatchers := dispatch.NewGroup(loops.Loops(), f.dispatch)
	f.metrics.MustRegister(f.dispatch.Buffer, dispatchers)
	connections, err := NewConnectionCounter(f.maxClients, f.metrics)
	require.NoError(f.t, err)
	store, err := certificates.NewStore(certificates.Options{}, &f.table, nil, nil)
	require.NoError(f.t, err)
	if f.listeners.Plain == nil {
		f.listeners, err = Listen("127.0.0.1:0", "127.0.0.1:0")
		require.NoError(f.t, err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	f.t.Cleanup(cancel)
	f.ingress, err = Start(ctx, Config{Options: f.options, Loops: loops, Dispatchers: dispatchers, Connections: connections, TLS: store.BuildTLSConfig()}, f.listeners)
	require.NoError(f.t, err)
}

func (f *fixture) setHome(home *scriptedHost) {
	f.table.Apply(&clusterclient.Update{Shards: []*clusterv1.ShardRecord{{Home: home.record.Name}}})
}

// waitUntilReleased ends every test: nothing may remain once the clients have closed.
func (f *fixture) waitUntilReleased() {
	for _, name := range []string{"connections", "open_requests", "buffer_requests", "buffer_bytes"} {
		f.waitForMetric(name, 0)
	}
	for _, host := range f.hosts {
		f.waitForCount(&host.leaseCount, 0)
	}
}

func (f *fixture) readMetric(name string) (sum float64) {
	families, _ := f.metrics.Gather()
	for _, family := range families {
		if family.GetName() == "cirrus_router_"+name {
			for _, metric := range family.Metric {
				sum += metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
			}
			return sum
		}
	}
	return -1
}

func (f *fixture) waitForMetric(name string, expected float64) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return f.readMetric(name) == expected }, waitTimeout, 2*time.Millisecond, "metric %s is not %v", name, expected)
}

func (f *fixture) waitForCount(count *atomic.Int64, expected int64) {
	f.t.Helper()
	require.Eventually(f.t, func() bool { return count.Load() == expected }, waitTimeout, time.Millisecond)
}

func runForEachProtocol(t *testing.T, test func(t *testing.T, protocol string)) {
	for _, protocol := range []string{"http1", "http1-tls", "h2c", "h2"} {
		t.Run(protocol, func(t *testing.T) { test(t, protocol) })
	}
}

type testClient struct {
	*http.Client
	t      testing.TB
	scheme string
}

func (f *fixture) newClient(protocol string) *testClient {
	scheme, address := "http", f.listeners.Plain.Addr().String()
	if protocol == "http1-tls" || protocol == "h2" {
		scheme, address = "https", f.listeners.TLS.Addr().String()
	}
	transport := &http.Transport{
		Protocols:       &http.Protocols{},
		TLSClientConfig: &tls.Config{InsecureSkipVerify: true},
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			conn, err := net.Dial("tcp", address)
			if err == nil {
				context.AfterFunc(f.t.Context(), func() { conn.Close() })
			}
			return conn, err
		},
	}
	transport.Protocols.SetHTTP1(protocol == "http1" || protocol == "http1-tls")
	transport.Protocols.SetHTTP2(protocol == "h2")
	transport.Protocols.SetUnencryptedHTTP2(protocol == "h2c")
	return &testClient{Client: &http.Client{Transport: transport}, t: f.t, scheme: scheme}
}

func (c *testClient) newRequest(method, service string, body io.Reader) *http.Request {
	request, _ := http.NewRequestWithContext(c.t.Context(), method, c.scheme+"://localhost/", body)
	request.Host = service + ".localhost" // all services share the connections
	return request
}

type result struct {
	*http.Response
	body string
	err  error
}

func readResult(response *http.Response, err error) result {
	if err != nil {
		return result{err: err}
	}
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	return result{response, string(body), err}
}

func (c *testClient) fetch(method, service string, body io.Reader) result {
	c.t.Helper()
	fetched := readResult(c.Do(c.newRequest(method, service, body)))
	require.NoError(c.t, fetched.err)
	return fetched
}

func (c *testClient) startRequests(service string, count int) <-chan result {
	results := make(chan result, count)
	for range count {
		go func() { results <- readResult(c.Do(c.newRequest(http.MethodGet, service, nil))) }()
	}
	return results
}

func (r result) requireRefusal(t *testing.T, code failure.Code) {
	t.Helper()
	require.NoError(t, r.err)
	expected := code.Describe()
	require.Equal(t, expected.Name, r.Header.Get("Cirrus-Error"))
	require.Equal(t, expected.Status, r.StatusCode)
	require.Equal(t, expected.Delivery, r.Header.Get("Cirrus-Delivery"))
	require.Equal(t, expected.RetryAfter, r.Header.Get("Retry-After") != "")
}

type rawClient struct {
	*net.TCPConn
	t      testing.TB
	reader *bufio.Reader
}

const getRequest = "GET / HTTP/1.1\r\nHost: app.localhost\r\n\r\n"

// sendRaw opens a plain connection and writes text to it.
func (f *fixture) sendRaw(text string) *rawClient {
	conn, err := net.DialTCP("tcp", nil, f.listeners.Plain.Addr().(*net.TCPAddr))
	require.NoError(f.t, err)
	require.NoError(f.t, conn.SetDeadline(time.Now().Add(waitTimeout)))
	f.t.Cleanup(func() { conn.Close() })
	return (&rawClient{TCPConn: conn, t: f.t, reader: bufio.NewReader(conn)}).sendText(text)
}

func (c *rawClient) sendText(text string) *rawClient {
	c.t.Helper()
	_, err := io.WriteString(c, text)
	require.NoError(c.t, err)
	return c
}

func (c *rawClient) readResponse() result {
	c.t.Helper()
	response := readResult(http.ReadResponse(c.reader, nil))
	require.NoError(c.t, response.err)
	return response
}

func (c *rawClient) requireEOF() {
	c.t.Helper()
	_, err := c.reader.ReadByte()
	require.ErrorIs(c.t, err, io.EOF)
}
