package dispatch_test

import (
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/transport/session"
)

var heldBody = strings.Repeat("0123456789", 100_000)

// startHeldUpload returns once the router has read the home's HOLD for a request that it has begun to send.
func startHeldUpload(t *testing.T, handler http.HandlerFunc) (*routertest.Fixture, forwarder.Waiter, <-chan routertest.Result) {
	f := routertest.Start(t, handler, func(f *routertest.Fixture) {
		f.Dispatch.SessionTimeouts = session.Timeouts{Silence: time.Second, Unresponsive: time.Hour}
	})
	waiters, client, results := f.Hosts[0].QueueService("app"), f.NewClient("http1"), make(chan routertest.Result, 1)
	go func() {
		results <- routertest.ReadResult(client.Do(client.NewRequest(http.MethodPost, "app", strings.NewReader(heldBody))))
	}()
	waiter := <-waiters
	waiter.Deliver(forwarder.Decision{Leased: session.Leased{Revision: 1}})
	time.Sleep(2 * session.HoldAge)
	f.NewClient("http1").Fetch(http.MethodGet, "follows-the-hold", nil)
	return f, waiter, results
}

func requireEchoFromStandby(t *testing.T, result routertest.Result) {
	require.NoError(t, result.Err)
	require.Equal(t, "host-1", result.Header.Get("Cirrus-Instance"), result.Header.Get("Cirrus-Error"))
	require.True(t, result.Text == heldBody, "the app received %d other bytes", len(result.Text))
}

func TestHeldRequestFailsOverWhenItsSessionEnds(t *testing.T) {
	t.Parallel()
	f, _, results := startHeldUpload(t, routertest.EchoBody)
	f.Hosts[0].CloseServer()
	requireEchoFromStandby(t, <-results)
	require.Zero(t, f.LostCount.Load())
}

func TestHeldRequestFailsOverFromASilentHostAndIsDeliveredOnce(t *testing.T) {
	t.Parallel()
	f, waiter, results := startHeldUpload(t, routertest.EchoBody)
	resume := f.Hosts[0].PauseLoop(t)
	other := f.NewClient("http1").StartRequests("other", 1)
	requireEchoFromStandby(t, <-results)
	waiter.Deliver(f.Hosts[0].GrantLease(1))
	resume()
	<-other
	f.WaitForCount(&f.Hosts[0].LeaseCount, 0)
	f.WaitForCount(&f.AppCalls, 3) // the upload and the two requests for other services
}

func TestConfirmedRequestIsNotRepeatedWhenItsSessionEnds(t *testing.T) {
	t.Parallel()
	delivered := make(chan struct{}, 2)
	f, waiter, results := startHeldUpload(t, func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			_, _ = io.Copy(io.Discard, r.Body)
			delivered <- struct{}{}
			<-r.Context().Done()
		}
	})
	waiter.Deliver(f.Hosts[0].GrantLease(1))
	<-delivered
	f.Hosts[0].CloseServer()
	(<-results).RequireRefusal(t, failure.HostLost)
	require.Zero(t, f.Hosts[1].AcquireCount.Load()+f.Hosts[2].AcquireCount.Load())
}
