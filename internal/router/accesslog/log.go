// Package accesslog writes one JSON line per request without ever blocking an event loop.
package accesslog

import (
	"bufio"
	"context"
	"encoding/hex"
	"io"
	"log/slog"
	"net/netip"
	"regexp"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"cirrus.example/cirrus/internal/router/rewrite"
	"cirrus.example/cirrus/internal/transport/http1"
	"cirrus.example/cirrus/internal/transport/session"
)

const (
	queueCapacity = 16384
	// maxTextLength bounds each value that comes from the client.
	maxTextLength = 1024
	// batchInterval saves a goroutine wake-up and a write call for each entry.
	batchInterval = 20 * time.Millisecond
	// closeTimeout lets a router exit although the reader of its log has stalled.
	closeTimeout = 10 * time.Second
)

var traceparentPattern = regexp.MustCompile(`^[0-9a-f]{2}-([0-9a-f]{32})-[0-9a-f]{16}-[0-9a-f]{2}`)

// Entry describes one request and its result.
type Entry struct {
	client                      netip.Addr
	scheme, version             string
	method, host, target, trace string

	RequestID     session.RequestID
	Service       string
	Lease         rewrite.Lease
	Status        int // zero if no response head was sent
	Outcome       string
	RequestBytes  int64
	ResponseBytes int64
	Duration      time.Duration
	endTime       time.Time
}

// NewEntry copies what the log shows of request, which is nil if it could not be parsed.
func NewEntry(request *http1.Request, peer *rewrite.Peer) *Entry {
	entry := &Entry{client: peer.Address, scheme: peer.GetScheme()}
	if request != nil {
		entry.version, entry.method = peer.GetVersion(request), copyText(request.Method)
		entry.host, entry.target = copyText(request.Host), copyText(request.Target)
		entry.trace = copyText(request.GetValue(http1.FieldTraceparent))
	}
	return entry
}

func copyText(text []byte) string { return string(text[:min(len(text), maxTextLength)]) }

func (e *Entry) buildRecord() slog.Record {
	path, _, _ := strings.Cut(e.target, "?") // queries often carry credentials
	record := slog.NewRecord(e.endTime, slog.LevelInfo, "request", 0)
	record.AddAttrs(
		slog.String("request_id", hex.EncodeToString(e.RequestID[:])), slog.String("client", e.client.String()),
		slog.String("scheme", e.scheme), slog.String("http_version", e.version),
		slog.String("method", e.method), slog.String("host", e.host), slog.String("path", path),
		slog.String("service", e.Service), slog.Int("status", e.Status), slog.String("outcome", e.Outcome),
		slog.Int64("request_bytes", e.RequestBytes), slog.Int64("response_bytes", e.ResponseBytes),
		slog.Int64("duration_us", e.Duration.Microseconds()))
	if e.Lease.Revision != 0 {
		record.AddAttrs(slog.String("revision", e.Lease.Revision.String()), slog.String("instance", e.Lease.Instance),
			slog.Int64("wake_us", e.Lease.WakeDuration.Microseconds()))
	}
	if match := traceparentPattern.FindStringSubmatch(e.trace); match != nil {
		record.AddAttrs(slog.String("trace_id", match[1]))
	}
	return record
}

// Log queues entries for a goroutine that formats and writes them.
type Log struct {
	entries chan *Entry
	done    chan struct{}
	dropped prometheus.Counter
}

// New starts a log that writes to output.
func New(output io.Writer, metrics prometheus.Registerer) *Log {
	log := &Log{
		entries: make(chan *Entry, queueCapacity),
		done:    make(chan struct{}),
		dropped: promauto.With(metrics).NewCounter(prometheus.CounterOpts{
			Name: "cirrus_router_access_log_dropped_total",
			Help: "Access log entries lost because the output was too slow or failed.",
		}),
	}
	go log.writeEntries(output)
	return log
}

// Record takes ownership of entry. It drops and counts it if the queue is full.
func (l *Log) Record(entry *Entry) {
	entry.endTime = time.Now()
	select {
	case l.entries <- entry:
	default:
		l.dropped.Inc()
	}
}

// Close writes the queued entries, for up to closeTimeout. Record must not be called again.
func (l *Log) Close() {
	close(l.entries)
	select {
	case <-l.done:
	case <-time.After(closeTimeout):
	}
}

func (l *Log) writeEntries(output io.Writer) {
	defer close(l.done)
	buffered := bufio.NewWriterSize(output, 256<<10)
	handler := slog.NewJSONHandler(buffered, nil)
	batchSize := 0
	for entry := range l.entries {
		batchSize++
		if handler.Handle(context.Background(), entry.buildRecord()) == nil && len(l.entries) > 0 {
			continue
		}
		if buffered.Flush() != nil { // a full disk must not stop the router
			l.dropped.Add(float64(batchSize))
			buffered.Reset(output)
		}
		batchSize = 0
		time.Sleep(batchInterval)
	}
}
