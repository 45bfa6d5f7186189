package dispatch_test

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/router/routertest"
	"cirrus.example/cirrus/internal/transport/reactor"
)

// A host reads a session twice in one iteration if the first read fills its buffer.
// A request in the second read is newer than the iteration's clock.
func TestDeadlineDoesNotIncludeAStallBeforeTheRequest(t *testing.T) {
	t.Parallel()
	const deadline, stallDuration = 400 * time.Millisecond, 200 * time.Millisecond
	f := routertest.Start(t, routertest.EchoBody)
	stalls, resume := make(chan struct{}), make(chan struct{})
	f.Hosts[0].SetDecision(func(host *routertest.ScriptedHost, request forwarder.Request, _ forwarder.Waiter) forwarder.Decision {
		decision := host.GrantLease(1)
		switch request.Service {
		case "stall":
			stalls <- struct{}{}
			<-resume
		case "timed":
			decision.Deadline = deadline
		}
		return decision
	})
	startUpload := func(service string) *routertest.RawClient {
		return f.SendRaw("PUT / HTTP/1.1\r\nHost: " + service + ".localhost\r\nContent-Length: 1000000\r\n\r\n")
	}
	filler := startUpload("filler")
	f.WaitForCount(&f.AppCalls, 1)
	startUpload("stall")
	<-stalls
	startUpload("stall")
	f.WaitForMetric("open_requests", 3)
	filler.SendText(strings.Repeat("a", reactor.ReadSize))
	f.WaitForMetric("request_body_bytes_total", reactor.ReadSize)
	time.Sleep(stallDuration)
	resume <- struct{}{}
	<-stalls
	time.Sleep(stallDuration)

	startTime := time.Now()
	timed := startUpload("timed")
	f.WaitForMetric("open_requests", 4)
	time.Sleep(stallDuration / 10)
	resume <- struct{}{}
	timed.ReadResponse().RequireRefusal(t, failure.DeadlineExceeded)
	require.GreaterOrEqual(t, time.Since(startTime), deadline)
}
