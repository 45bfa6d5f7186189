package clusterapi

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"cirrus.example/cirrus/internal/cluster/node"
	"cirrus.example/cirrus/internal/cluster/pki"
	"cirrus.example/cirrus/internal/cluster/pki/pkitest"
)

// stalledWriter is a response that nobody reads.
type stalledWriter struct{ net.Conn }

func (stalledWriter) Header() http.Header { return http.Header{} }
func (stalledWriter) WriteHeader(int)     {}

func TestStalledDownloadsHoldBoundedMemoryAndFreeTheirSlots(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var loadedCount atomic.Int32
		limiter := &downloadLimiter{}
		handler := superviseDownloads(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithCancel(r.Context()) // as http.Server does
			defer cancel()
			assert.NoError(t, limiter.acquireSlot(ctx, rand.Text(), false))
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

func TestDownloadKeepsItsSlotAfterItsContextEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limiter := &downloadLimiter{}
		superviseDownloads(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			ctx, cancel := context.WithCancel(r.Context())
			assert.NoError(t, limiter.acquireSlot(ctx, "host", true))
			cancel()
			synctest.Wait()
			assert.Equal(t, 1, limiter.localSlots.heldCount, "the handler still has its blob")
		})).ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil))
		require.Zero(t, limiter.localSlots.heldCount)
	})
}

func TestSlowHostsCannotTakeEverySlot(t *testing.T) {
	const slowHostCount = 9
	for _, isLocal := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			limiter := &downloadLimiter{}
			handler := superviseDownloads(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				assert.NoError(t, limiter.acquireSlot(r.Context(), r.Host, isLocal))
				_, _ = w.Write([]byte("blob"))
			}))
			var downloads sync.WaitGroup
			for index := range slowHostCount {
				for range maxConcurrentDownloads {
					connection, _ := net.Pipe()
					downloads.Go(func() {
						handler.ServeHTTP(stalledWriter{connection}, httptest.NewRequest(http.MethodPost, fmt.Sprintf("http://slow-%d/", index), nil))
					})
				}
				synctest.Wait()
			}
			startTime := time.Now()
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "http://fast/", nil))
			assert.Zero(t, time.Since(startTime), "isLocal %v", isLocal)
			downloads.Wait()
		})
	}
}

type statusRecorder struct {
	http.ResponseWriter
	statuses []int
}

func (r *statusRecorder) WriteHeader(status int) { r.statuses = append(r.statuses, status) }

func (*statusRecorder) SetWriteDeadline(time.Time) error { return nil }

func TestQueuedDownloadGetsInterimResponsesOnlyWhileOthersProgress(t *testing.T) {
	for holderStatus, expected := range map[int][]int{http.StatusOK: {http.StatusProcessing}, http.StatusServiceUnavailable: nil} {
		synctest.Test(t, func(t *testing.T) {
			limiter := &downloadLimiter{}
			handler := superviseDownloads(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if limiter.acquireSlot(r.Context(), rand.Text(), true) == nil {
					time.Sleep(queueProgressInterval / 2)
					w.WriteHeader(holderStatus)
					_, _ = w.Write([]byte("body"))
					time.Sleep(time.Hour)
				}
			}))
			var downloads sync.WaitGroup
			for range maxConcurrentDownloads {
				holder := &statusRecorder{ResponseWriter: httptest.NewRecorder()}
				downloads.Go(func() { handler.ServeHTTP(holder, httptest.NewRequest(http.MethodPost, "/", nil)) })
			}
			synctest.Wait()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			queued := &statusRecorder{}
			handler.ServeHTTP(queued, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil))
			assert.Equal(t, expected, queued.statuses)
			downloads.Wait()
			assert.Empty(t, limiter.localSlots.heldCountByHost, "the canceled call must not get a slot")
		})
	}
}

// stallingListener accepts connections whose socket buffer is full after one chunk.
type stallingListener struct{ net.Listener }

func (l stallingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	unreadPipe, _ := net.Pipe()
	return &stallingConnection{Conn: connection, unreadPipe: unreadPipe}, err
}

type stallingConnection struct {
	net.Conn
	unreadPipe   net.Conn
	writtenBytes atomic.Int64
}

func (c *stallingConnection) Write(data []byte) (int, error) {
	if c.writtenBytes.Add(int64(len(data))) > downloadChunkSize {
		return c.unreadPipe.Write(data)
	}
	return c.Conn.Write(data)
}

func (c *stallingConnection) Close() error {
	c.unreadPipe.Close()
	return c.Conn.Close()
}

func TestDownloadEndsOnABlockedHTTP2Connection(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	issueIdentity, writeErrors := pkitest.NewIssuer(t), make(chan error, 1)
	handler := superviseDownloads(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, err := w.Write(make([]byte, 4*downloadChunkSize))
		writeErrors <- err
	}))
	identity := issueIdentity(pki.RoleController, "controller")
	go func() { _ = node.ServeRPC(t.Context(), stallingListener{listener}, identity, handler) }()
	// Like a silent host, this client sends no ping and never closes its connection.
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: issueIdentity(pki.RoleHost, "host").ClientTLS(pki.RoleController, ""), ForceAttemptHTTP2: true}}
	response, err := client.Get(node.FormatRPCURL(listener.Addr().String()) + "/blob")
	require.NoError(t, err)
	defer response.Body.Close()
	require.Equal(t, 2, response.ProtoMajor)
	select {
	case err := <-writeErrors:
		require.Error(t, err)
	case <-time.After(30 * time.Second):
		t.Fatal("the download waits for the server's ping timeout")
	}
}
