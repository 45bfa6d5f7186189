package clusterapi

import (
	"net/http"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"
)

const (
	// maxConcurrentDownloads bounds the blobs in memory. Further calls wait for a slot.
	maxConcurrentDownloads = 64
	// A download that takes longer than chunkTimeout for downloadChunkSize bytes fails and frees its
	// slot. At that rate, a large blob would miss the host's own timeout several times over.
	downloadChunkSize = 64 << 10
	chunkTimeout      = 5 * time.Second
)

// limitDownloads holds a slot until the response is written, because the blob is in memory until then.
func limitDownloads(handler http.Handler) http.Handler {
	slots := semaphore.NewWeighted(maxConcurrentDownloads)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if err := slots.Acquire(r.Context(), 1); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		defer slots.Release(1)
		handler.ServeHTTP(deadlineWriter{w}, r)
	})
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
