package clusterapi

import (
	"context"
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxConcurrentDownloads bounds the local blobs in memory, and the remote ones. Further calls wait for a slot.
	maxConcurrentDownloads = 32
	// A download that takes longer than chunkTimeout for downloadChunkSize bytes fails and frees its
	// slot. At that rate, a large blob would miss the host's own timeout several times over.
	downloadChunkSize = 64 << 10
	chunkTimeout      = 5 * time.Second
)

// downloadLimiter has separate slots for the blobs on this controller's disk, so
// that they do not wait behind the downloads from a bucket or a peer that has stalled.
type downloadLimiter struct{ localSlots, remoteSlots *semaphore.Weighted }

func newDownloadLimiter() *downloadLimiter {
	return &downloadLimiter{semaphore.NewWeighted(maxConcurrentDownloads), semaphore.NewWeighted(maxConcurrentDownloads)}
}

// acquireSlot holds a slot until ctx, the request's context, ends. The blob is in memory until the response is written.
func (l *downloadLimiter) acquireSlot(ctx context.Context, isLocal bool) error {
	slots := l.remoteSlots
	if isLocal {
		slots = l.localSlots
	}
	if err := slots.Acquire(ctx, 1); err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { slots.Release(1) })
	return nil
}

// enforceChunkTimeout makes a response fail if its client stops reading.
func enforceChunkTimeout(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { handler.ServeHTTP(deadlineWriter{w}, r) })
}

type deadlineWriter struct{ http.ResponseWriter }

func (w deadlineWriter) Write(data []byte) (total int, err error) {
	for chunk := range slices.Chunk(data, downloadChunkSize) {
		if err := http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(chunkTimeout)); err != nil {
			return total, err
		}
		count, err := w.ResponseWriter.Write(chunk)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}
