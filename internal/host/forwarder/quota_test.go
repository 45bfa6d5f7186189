package forwarder

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/util/quota"
)

// newQuotaFixture serves responses with bodyBytes bytes that stay open until release is closed.
func newQuotaFixture(t *testing.T, quotas *Quotas, bodyBytes int) (f *fixture, release chan struct{}) {
	f, release = newFixture(t, ProtocolHTTP1), make(chan struct{})
	for _, worker := range f.server.workers {
		worker.loop.Call(func() { worker.quotas = quotas })
	}
	f.serveHTTP(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = w.Write(make([]byte, bodyBytes))
		w.(http.Flusher).Flush()
		<-release
	})
	return f, release
}

// openStream returns the code with which a request was rejected, or failure.None.
func (f *fixture) openStream(service string) failure.Code {
	return f.startCall(service, getHead).waitUntil(func(r result) bool { return r.hasEnded || len(r.heads) > 0 }).rejection.Code
}

func TestProjectsStreamsLeaveDescriptorsForOthers(t *testing.T) {
	f, release := newQuotaFixture(t, &Quotas{Descriptors: quota.NewPool(16), SocketMemory: quota.NewPool(quota.Unlimited)}, 0)
	for range 12 {
		require.Equal(t, failure.None, f.openStream("a.large"))
	}
	require.Equal(t, failure.NoCapacity, f.openStream("b.large"))
	require.Equal(t, failure.None, f.openStream("a.other"))
	close(release)
	f.waitForLeaseCount(0)
	require.EqualValues(t, 13, f.outcomeCounts[OutcomeCompleted].Load())
	require.Equal(t, failure.None, f.openStream("b.large"))
}

func TestProjectWithStalledStreamsGetsNoFurtherOne(t *testing.T) {
	t.Parallel()
	memory := quota.NewPool(4096)
	f, release := newQuotaFixture(t, &Quotas{Descriptors: quota.NewPool(quota.Unlimited), SocketMemory: memory}, 32<<20)
	defer close(release)
	require.Equal(t, failure.None, f.openStream("stalled"))
	require.Eventually(t, func() bool { return memory.IsExceeded("default") }, testTimeout, 10*time.Millisecond)
	require.Equal(t, failure.NoCapacity, f.openStream("app"))
	require.Equal(t, failure.None, f.openStream("app.other"))
	require.EqualValues(t, 2, f.leaseCount.Load(), "the stalled stream must stay open")
	f.routerLoop.Call(func() { f.client.Close() })
	f.waitForLeaseCount(0)
	require.False(t, memory.IsExceeded("default"))
}
