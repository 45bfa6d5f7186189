package routertest

import (
	"context"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/fakedriver"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/transport/session"
)

// DecideFunc returns a host's decision on a request.
type DecideFunc func(*ScriptedHost, forwarder.Request, forwarder.Waiter) forwarder.Decision

// ScriptedHost is a forwarder's Admitter, Lease and Instance.
type ScriptedHost struct {
	*fakedriver.LocalSockets
	Record       *clusterv1.NodeRecord
	CloseServer  func()
	endpoint     *forwarder.Endpoint
	appPort      int
	Decide       atomic.Pointer[DecideFunc]
	AcquireCount atomic.Int64
	LeaseCount   atomic.Int64

	RejectsNextDomain atomic.Bool
}

// CountArrival implements forwarder.Admitter.
func (*ScriptedHost) CountArrival(*session.Acquire) bool { return false }

// Acquire decides with Decide, and grants a lease by default.
func (h *ScriptedHost) Acquire(request forwarder.Request, waiter forwarder.Waiter) (forwarder.Lease, forwarder.Decision) {
	h.AcquireCount.Add(1)
	h.LeaseCount.Add(1)
	if decide := h.Decide.Load(); decide != nil {
		return h, (*decide)(h, request, waiter)
	}
	return h, h.GrantLease(1)
}

// HasUnlistedDomain returns and clears RejectsNextDomain.
func (h *ScriptedHost) HasUnlistedDomain() bool { return h.RejectsNextDomain.Swap(false) }

// MarkDelivered implements forwarder.Lease.
func (*ScriptedHost) MarkDelivered() {}

// MarkAnswered implements forwarder.Lease.
func (*ScriptedHost) MarkAnswered() {}

// Release decrements LeaseCount.
func (h *ScriptedHost) Release(forwarder.Outcome, bool) { h.LeaseCount.Add(-1) }

// Exited returns nil: the app never exits.
func (h *ScriptedHost) Exited() <-chan struct{} { return nil }

// IsCrashing implements forwarder.Instance.
func (h *ScriptedHost) IsCrashing() bool { return false }

// IsForkingServer implements forwarder.Instance.
func (*ScriptedHost) IsForkingServer() bool { return false }

// ForksPerConnection implements forwarder.Instance.
func (*ScriptedHost) ForksPerConnection() bool { return false }

// WaitForWorker implements forwarder.Instance.
func (*ScriptedHost) WaitForWorker(netip.AddrPort) {}

// WatchForCrash implements forwarder.Instance.
func (*ScriptedHost) WatchForCrash(netip.AddrPort) driver.CrashWatch {
	return fakedriver.CrashWatch(false)
}

// IsBusy is true, since the app shares its process with the test.
func (*ScriptedHost) IsBusy() bool { return true }

// Restored returns a closed channel.
func (h *ScriptedHost) Restored() <-chan struct{} {
	restored := make(chan struct{})
	close(restored)
	return restored
}

// Connect starts a connection to the app.
func (h *ScriptedHost) Connect() (int, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err == nil {
		err = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1)
		_ = unix.Connect(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: h.appPort}) // EINPROGRESS
	}
	return fd, err
}

// SetDecision makes decide answer all later requests.
func (h *ScriptedHost) SetDecision(decide DecideFunc) { h.Decide.Store(&decide) }

// GrantLease returns a decision that admits a request to revision.
func (h *ScriptedHost) GrantLease(revision naming.Revision) forwarder.Decision {
	return forwarder.Decision{Leased: session.Leased{Revision: revision, Instance: h.Record.Name}, Endpoint: h.endpoint, Deadline: time.Hour}
}

// RejectAll rejects all later requests with code, and names hints as the hosts to try.
func (h *ScriptedHost) RejectAll(code failure.Code, retry session.Retry, hints ...string) {
	h.SetDecision(func(*ScriptedHost, forwarder.Request, forwarder.Waiter) forwarder.Decision {
		return forwarder.Decision{Rejection: session.Rejection{Code: code, Retry: retry, Holders: hints}}
	})
}

// QueueService makes requests for service wait for a decision by the test.
func (h *ScriptedHost) QueueService(service string) <-chan forwarder.Waiter {
	waiters := make(chan forwarder.Waiter, 1000)
	h.SetDecision(func(_ *ScriptedHost, request forwarder.Request, waiter forwarder.Waiter) forwarder.Decision {
		if request.Service != service {
			return h.GrantLease(1)
		}
		waiters <- waiter
		return forwarder.Decision{}
	})
	return waiters
}

// PauseLoop blocks the host's event loop at its next request, as SIGSTOP would.
func (h *ScriptedHost) PauseLoop(t *testing.T) (resume func()) {
	ctx, resume := context.WithCancel(t.Context())
	h.SetDecision(func(*ScriptedHost, forwarder.Request, forwarder.Waiter) forwarder.Decision {
		<-ctx.Done()
		return h.GrantLease(1)
	})
	return resume
}

func startHost(t testing.TB, identity *pki.Identity, appPort int) *ScriptedHost {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	sockets, err := fakedriver.NewLocalSockets(netip.AddrPortFrom(netip.AddrFrom4([4]byte{127, 0, 0, 1}), uint16(appPort)))
	require.NoError(t, err)
	t.Cleanup(sockets.Close)
	host := &ScriptedHost{LocalSockets: sockets, appPort: appPort, Record: &clusterv1.NodeRecord{
		Name: identity.Name, Role: clusterv1.NodeRole_NODE_ROLE_HOST, State: clusterv1.NodeState_NODE_STATE_ACTIVE, SessionAddress: listener.Addr().String(),
	}}
	host.endpoint = forwarder.NewEndpoint(host, forwarder.EndpointConfig{})
	server, err := forwarder.New(forwarder.Config{TLS: identity.ServerTLS(pki.RoleRouter), Hello: session.Hello{Name: identity.Name}, Admitter: host, LoopCount: 1})
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	host.CloseServer = sync.OnceFunc(func() { listener.Close(); server.Close() })
	t.Cleanup(host.CloseServer)
	return host
}
