package clusterapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/cluster/node"
)

const (
	// A download that takes longer than chunkTimeout for downloadChunkSize bytes fails and frees its slot.
	downloadChunkSize = 64 << 10
	chunkTimeout      = 5 * time.Second
	// In HTTP/2, a write deadline takes effect only once RST_STREAM is written, which
	// a full socket buffer prevents. The connection is closed after streamResetTimeout.
	streamResetTimeout = time.Second
)

// downloadLimiter has separate slots for the blobs on this controller's disk, so
// that they do not wait behind the downloads from a bucket or a peer that has stalled.
type downloadLimiter struct {
	localSlots, remoteSlots slotPool
}

// download is the state of one call under superviseDownloads.
type download struct {
	response http.ResponseWriter
	// pool and releaseSlot are nil until the call has a slot.
	pool        *slotPool
	releaseSlot func()
	// hasFailed means that the body is an error, which is no progress for the calls that wait.
	hasFailed bool
}

type downloadKey struct{}

// acquireSlot takes the slot of the call with context ctx. superviseDownloads releases it. While the downloads
// ahead of the call make progress, interim responses reset the host's idle timeout. Otherwise the host fails over.
func (l *downloadLimiter) acquireSlot(ctx context.Context, hostName string, isLocal bool) error {
	pool := &l.remoteSlots
	if isLocal {
		pool = &l.localSlots
	}
	state := ctx.Value(downloadKey{}).(*download)
	release, err := pool.acquireSlot(ctx, hostName, func() { state.response.WriteHeader(http.StatusProcessing) })
	if err == nil {
		state.pool, state.releaseSlot = pool, release
	}
	return err
}

// superviseDownloads makes a response fail if its client stops reading. It releases the call's slot when
// handler returns: the blob is in memory until then, which can be after the end of the request's context.
func superviseDownloads(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		state := &download{response: w}
		defer func() {
			if state.pool != nil {
				state.releaseSlot()
			}
		}()
		ctx := context.WithValue(r.Context(), downloadKey{}, state)
		handler.ServeHTTP(deadlineWriter{w, state, func() { node.AbortConnection(ctx) }}, r.WithContext(ctx))
	})
}

type deadlineWriter struct {
	http.ResponseWriter
	download        *download
	abortConnection func()
}

func (w deadlineWriter) WriteHeader(status int) {
	w.download.hasFailed = status != http.StatusOK
	w.ResponseWriter.WriteHeader(status)
}

func (w deadlineWriter) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, downloadChunkSize) {
		if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(chunkTimeout)); err != nil {
			return total, err
		}
		abortTimer := time.AfterFunc(chunkTimeout+streamResetTimeout, w.abortConnection)
		count, err := w.ResponseWriter.Write(chunk)
		abortTimer.Stop()
		total += count
		if err != nil {
			return total, err
		}
		if pool := w.download.pool; pool != nil && !w.download.hasFailed {
			pool.sentBytes.Add(int64(count))
		}
	}
	return total, nil
}
