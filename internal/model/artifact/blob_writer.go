package artifact

import (
	"bytes"
	"io"
)

// blobWriter divides a stream of files into the blobs that planBlobs would choose, and holds one blob in memory.
type blobWriter struct {
	// putBlob receives uncompressed content, which it must not retain.
	putBlob func(digest string, content []byte) error
	blobs   []Blob
	pending bytes.Buffer
}

func (w *blobWriter) addFile(entry Entry, content io.Reader) error {
	if hasBoundaryBefore(entry, int64(w.pending.Len())) {
		if err := w.flushBlob(); err != nil {
			return err
		}
	}
	for remaining := entry.Size; ; {
		length := min(remaining, maxChunkSize)
		if _, err := io.CopyN(&w.pending, content, length); err != nil {
			return err
		}
		if remaining -= length; remaining == 0 && !hasBoundaryAfter(entry) {
			return nil
		}
		if err := w.flushBlob(); err != nil || remaining == 0 {
			return err
		}
	}
}

func (w *blobWriter) flushBlob() error {
	if w.pending.Len() == 0 {
		return nil
	}
	defer w.pending.Reset()
	blob := Blob{Digest: ComputeDigest(w.pending.Bytes()), Size: int64(w.pending.Len())}
	w.blobs = append(w.blobs, blob)
	return w.putBlob(blob.Digest, w.pending.Bytes())
}
