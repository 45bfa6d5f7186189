// Package logqueue keeps a log's stalled reader from blocking the goroutines that log.
package logqueue

import (
	"bytes"
	"io"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	queueCapacity = 4096
	// writeTimeout bounds a Write's wait for its own line. The wait keeps the last line before a crash.
	writeTimeout = 50 * time.Millisecond
	flushTimeout = 5 * time.Second
)

type line struct {
	text      []byte
	isWritten chan struct{}
}

// Writer passes each Write to its output in order, and drops those that exceed queueCapacity. It is safe for concurrent use.
type Writer struct {
	lines chan line
	// pendingCount includes the line that is being written.
	pendingCount atomic.Int64
	droppedCount atomic.Int64
}

// New returns a Writer whose goroutine runs until the process exits.
func New(output io.Writer) *Writer {
	w := &Writer{lines: make(chan line, queueCapacity)}
	go w.writeLines(output)
	return w
}

// Write never fails. It does not wait if an earlier line is pending.
func (w *Writer) Write(text []byte) (int, error) {
	next, isFirst := line{bytes.Clone(text), make(chan struct{})}, w.pendingCount.Add(1) == 1
	select {
	case w.lines <- next:
	default:
		w.pendingCount.Add(-1)
		w.droppedCount.Add(1)
		return len(text), nil
	}
	if isFirst {
		select {
		case <-next.isWritten:
		case <-time.After(writeTimeout):
		}
	}
	return len(text), nil
}

// Flush returns when no line is pending, or after flushTimeout.
func (w *Writer) Flush() {
	for deadline := time.Now().Add(flushTimeout); w.pendingCount.Load() > 0 && time.Now().Before(deadline); {
		time.Sleep(time.Millisecond)
	}
}

func (w *Writer) writeLines(output io.Writer) {
	logger := slog.New(slog.NewTextHandler(output, nil))
	for next := range w.lines {
		_, _ = output.Write(next.text) // There is no other place to report the error.
		if len(w.lines) == 0 {
			if count := w.droppedCount.Swap(0); count > 0 {
				logger.Warn("dropped log lines, because their reader was too slow", "count", count)
			}
		}
		w.pendingCount.Add(-1)
		close(next.isWritten)
	}
}
