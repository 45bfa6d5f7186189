// Package refusals reports to hosts the results that only a router knows, for the metrics and request logs of
// services: refusals, aborted responses, and requests that a client canceled before they reached an instance.
//
// Hosts record every other request themselves, so a healthy cluster sends few reports. A router cannot tell which
// names are services, so it bounds what it holds, and hosts discard the names that they do not know.
package refusals

import (
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
	"cirrus.example/cirrus/internal/model/metrics"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/model/requestlog"
)

// The limits on what is collected between two reports, and separately on what is retained for unreachable hosts.
const (
	maxServiceCount     = 20_000
	maxLineCount        = 20_000
	maxServiceLineCount = 250
)

// Result is the end of one request.
type Result struct {
	ServiceKey string
	// Revision is zero if none was chosen, and Instance is empty if the request reached none.
	Revision naming.Revision
	Instance string
	// Line lacks StartTime, and has a Head only in place of the field Head.
	Line requestlog.Line
	// Head is the request as rewritten for the app. It is not retained.
	Head []byte
}

// batch has the unreported results of one service.
type batch struct {
	firstTime          time.Time
	rows               metrics.Table
	lines              []*telemetryv1.RequestLine
	omittedLineCount   uint64
	lastGapUnixSeconds int64
}

// Collector holds results until a Reporter takes them. It is safe for concurrent use, and a nil one discards them.
type Collector struct {
	dropped prometheus.Counter

	mutex     sync.Mutex
	batches   map[string]*batch
	lineCount int
}

// NewCollector returns an empty collector.
func NewCollector(registerer prometheus.Registerer) *Collector {
	return &Collector{batches: map[string]*batch{}, dropped: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
		Name: "cirrus_router_unreported_refusals_total",
		Help: "Refusals that the metrics of services may lack, because no host took the report or it had too many names.",
	})}
}

// RecordRefusal records a request without a response of the app. Line.Outcome is the cause.
func (c *Collector) RecordRefusal(result *Result) {
	c.updateBatch(result.ServiceKey, result.Revision, func(target *batch, counts *telemetryv1.Counts, now time.Time) {
		if result.Line.Outcome == requestlog.OutcomeClientClosed {
			counts.CanceledCount++
		} else {
			metrics.AddCause(&counts.Refusals, result.Line.Outcome, 1)
		}
		c.addLineLocked(target, result, now)
	})
}

func (c *Collector) addLineLocked(target *batch, result *Result, now time.Time) {
	if len(target.lines) >= maxServiceLineCount || c.lineCount >= maxLineCount {
		target.omittedLineCount++
		return
	}
	line := result.Line
	if line.StartTime = now.Add(-line.Duration); line.Head == "" {
		line.Head = requestlog.ParseHead(result.Head)
	}
	target.lines = append(target.lines, &telemetryv1.RequestLine{
		Revision: uint64(result.Revision), InstanceId: result.Instance, Text: line.Encode(),
	})
	c.lineCount++
}

// RecordLostResponse is RecordAbort for a response whose host has failed, and so may not log the request.
func (c *Collector) RecordLostResponse(result *Result) {
	c.updateBatch(result.ServiceKey, result.Revision, func(target *batch, counts *telemetryv1.Counts, now time.Time) {
		metrics.AddCause(&counts.Aborts, result.Line.Outcome, 1)
		c.addLineLocked(target, result, now)
	})
}

// RecordAbort records a response that failed after its head. The host logs that request.
func (c *Collector) RecordAbort(serviceKey string, revision naming.Revision, cause string) {
	c.updateBatch(serviceKey, revision, func(_ *batch, counts *telemetryv1.Counts, _ time.Time) {
		metrics.AddCause(&counts.Aborts, cause, 1)
	})
}

// updateBatch calls update under the mutex, unless no service can have serviceKey or the collector is full.
func (c *Collector) updateBatch(serviceKey string, revision naming.Revision, update func(*batch, *telemetryv1.Counts, time.Time)) {
	if c == nil {
		return
	}
	now := time.Now()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	target := c.batches[serviceKey]
	if target == nil {
		if len(c.batches) >= maxServiceCount {
			c.dropped.Inc()
			return
		}
		if project, name := naming.SplitKey(serviceKey); naming.ValidateName("", project) != nil || naming.ValidateName("", name) != nil {
			return
		}
		target = &batch{firstTime: now, rows: metrics.Table{}}
		c.batches[serviceKey] = target
	}
	update(target, target.rows.EnsureRow(metrics.NewRowKey(now.Unix(), time.Minute, uint64(revision))), now)
}

func (c *Collector) takeBatches() map[string]*batch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	taken := c.batches
	c.batches, c.lineCount = map[string]*batch{}, 0
	return taken
}

// addLater merges a later batch of the same service into b.
func (b *batch) addLater(later *batch) {
	for _, row := range later.rows.ListRows() {
		b.rows.AddRow(row, time.Minute)
	}
	b.lines = append(b.lines, later.lines...)
	b.omittedLineCount += later.omittedLineCount
	b.limitLines(maxServiceLineCount)
}

func (b *batch) limitLines(maxCount int) {
	if excess := len(b.lines) - maxCount; excess > 0 {
		clear(b.lines[maxCount:])
		b.lines, b.omittedLineCount = b.lines[:maxCount], b.omittedLineCount+uint64(excess)
	}
}

// discardRows replaces the rows from before endTime by a gap, and returns the number of their results.
func (b *batch) discardRows(endTime time.Time) (resultCount uint64) {
	for key, counts := range b.rows {
		if key.StartUnixSeconds >= endTime.Unix() {
			continue
		}
		resultCount += counts.CanceledCount
		for _, causes := range []map[string]uint64{counts.Refusals, counts.Aborts} {
			for _, count := range causes {
				resultCount += count
			}
		}
		b.lastGapUnixSeconds = max(b.lastGapUnixSeconds, key.StartUnixSeconds)
		delete(b.rows, key)
	}
	return resultCount
}
