package forwarder

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/host/forwarder/silence"
	"cirrus.example/cirrus/internal/model/failure"
)

func TestLateResponseToAnAbandonedRequestEndsTheSilence(t *testing.T) {
	t.Parallel()
	f, mayRespond := newFixture(t, ProtocolHTTP1), make(chan struct{})
	f.grant.Deadline = 2 * silence.MinTimeoutWait
	f.publishGrant()
	f.serveRaw(func(conn net.Conn, _ int) bool {
		<-mayRespond
		_, _ = io.WriteString(conn, okResponse)
		return false
	})
	endpoint := f.grant.Endpoint
	for endpoint.GetSilence().TimeoutCount < 3 {
		require.Equal(t, failure.DeadlineExceeded, f.performCall(getHead).resetCode)
	}
	<-endpoint.SilenceStarted()
	require.Equal(t, silence.Period{Number: 1, TimeoutCount: 3, IgnoresClose: true}, endpoint.GetSilence())
	close(mayRespond)
	require.Eventually(t, func() bool { return endpoint.GetSilence() == silence.Period{Number: 1} }, testTimeout, time.Millisecond)
}
