package clusterapi

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
)

// stalledWriter is a response that nobody reads.
type stalledWriter struct{ net.Conn }

func (stalledWriter) Header() http.Header { return http.Header{} }
func (stalledWriter) WriteHeader(int)     {}

func TestStalledDownloadsHoldBoundedMemoryAndFreeTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loadedCount atomic.Int32
		limiter := newDownloadLimiter()
		handler := enforceChunkTimeout(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithCancel(r.Context()) // as http.Server does
			defer cancel()
			assert.NoError(t, limiter.acquireSlot(ctx, true))
			loadedCount.Add(1)
			_, _ = w.Write([]byte("blob"))
		}))
		var downloads sync.WaitGroup
		for range 3 * maxConcurrentDownloads {
			connection, _ := net.Pipe()
			downloads.Go(func() { handler.ServeHTTP(stalledWriter{connection}, httptest.NewRequest(http.MethodPost, "/", nil)) })
		}
		synctest.Wait()
		assert.EqualValues(t, maxConcurrentDownloads, loadedCount.Load())
		downloads.Wait()
		assert.EqualValues(t, 3*maxConcurrentDownloads, loadedCount.Load())
	})
}
