package clusterapi

import (
	"context"
	"net/http"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"cirrus.example/cirrus/internal/cluster/node"
)

const (
	// maxConcurrentDownloads bounds the local blobs in memory, and the remote ones. Further calls wait for a slot.
	maxConcurrentDownloads = 32
	// maxLocalDownloadsPerHost keeps one slow host from taking every local slot.
	maxLocalDownloadsPerHost = maxConcurrentDownloads / 2
	// A download that takes longer than chunkTimeout for downloadChunkSize bytes fails and frees its
	// slot. At that rate, a large blob would miss the host's own timeout several times over.
	downloadChunkSize = 64 << 10
	chunkTimeout      = 5 * time.Second
	// In HTTP/2, a write deadline takes effect only once RST_STREAM is written, which
	// a full socket buffer prevents. The connection is closed after streamResetTimeout.
	streamResetTimeout = time.Second
)

// downloadLimiter has separate slots for the blobs on this controller's disk, so
// that they do not wait behind the downloads from a bucket or a peer that has stalled.
type downloadLimiter struct {
	localSlots, remoteSlots *semaphore.Weighted
	// localSlotsByHost maps each host's name to a semaphore of size maxLocalDownloadsPerHost.
	localSlotsByHost sync.Map
}

func newDownloadLimiter() *downloadLimiter {
	return &downloadLimiter{localSlots: semaphore.NewWeighted(maxConcurrentDownloads), remoteSlots: semaphore.NewWeighted(maxConcurrentDownloads)}
}

// download is the state of one call under superviseDownloads.
type download struct {
	heldSlots []*semaphore.Weighted
}

type downloadKey struct{}

// acquireSlot takes the slot of the call with context ctx. superviseDownloads releases it.
func (l *downloadLimiter) acquireSlot(ctx context.Context, hostName string, isLocal bool) error {
	limits := []*semaphore.Weighted{l.remoteSlots}
	if isLocal {
		hostSlots, _ := l.localSlotsByHost.LoadOrStore(hostName, semaphore.NewWeighted(maxLocalDownloadsPerHost))
		limits = []*semaphore.Weighted{hostSlots.(*semaphore.Weighted), l.localSlots}
	}
	state := ctx.Value(downloadKey{}).(*download)
	for _, slots := range limits {
		if err := slots.Acquire(ctx, 1); err != nil {
			return err
		}
		state.heldSlots = append(state.heldSlots, slots)
	}
	return nil
}

// superviseDownloads makes a response fail if its client stops reading. It releases the call's slot when
// handler returns: the blob is in memory until then, which can be after the end of the request's context.
func superviseDownloads(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		state := &download{}
		defer func() {
			for _, slots := range state.heldSlots {
				slots.Release(1)
			}
		}()
		ctx := context.WithValue(r.Context(), downloadKey{}, state)
		handler.ServeHTTP(deadlineWriter{w, func() { node.AbortConnection(ctx) }}, r.WithContext(ctx))
	})
}

type deadlineWriter struct {
	http.ResponseWriter
	abortConnection func()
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
	}
	return total, nil
}
