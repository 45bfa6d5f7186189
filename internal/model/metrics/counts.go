// Package metrics has the arithmetic on the counts of a service. Counts are mergeable: routers and
// hosts record them independently, and their sum over nodes, revisions or periods is exact.
package metrics

import (
	"cmp"
	"slices"
	"time"

	telemetryv1 "cirrus.example/cirrus/api/telemetry/v1"
)

// WakeKind says where the instance of a wake came from. The values are stored.
type WakeKind string

// The kinds of wakes.
const (
	WakeResume WakeKind = "resume"
	// WakeSpare is reserved for a boot that was saved in advance. No wake has it yet.
	WakeSpare WakeKind = "spare"
	WakeClone WakeKind = "clone"
	WakeBoot  WakeKind = "boot"
)

// WakeKinds lists the kinds that wakes have.
var WakeKinds = []WakeKind{WakeResume, WakeClone, WakeBoot}

// StatusClasses names the elements of Counts.Responses.
var StatusClasses = []string{"1xx", "2xx", "3xx", "4xx", "5xx"}

// AddResponse counts a response of the app. A status above 599 counts as 5xx (RFC 9110, section 15).
func AddResponse(counts *telemetryv1.Counts, status int, latency time.Duration) {
	counts.Responses = addAtIndex(counts.Responses, min(max(status/100, 1), len(StatusClasses))-1, 1)
	counts.Latency = Observe(counts.Latency, latency)
}

// AddWake counts a wake.
func AddWake(counts *telemetryv1.Counts, kind WakeKind, duration time.Duration) {
	setEntry(&counts.Wakes, string(kind), Observe(counts.Wakes[string(kind)], duration))
}

// AddCause adds count to one entry of Counts.Refusals or Counts.Aborts.
func AddCause(causes *map[string]uint64, cause string, count uint64) {
	setEntry(causes, cause, (*causes)[cause]+count)
}

func setEntry[Value any](entries *map[string]Value, key string, value Value) {
	if *entries == nil {
		*entries = map[string]Value{}
	}
	(*entries)[key] = value
}

// MergeSequential adds source to target, whose instances did not run at the same time.
func MergeSequential(target, source *telemetryv1.Counts) {
	for index, count := range source.GetResponses() {
		target.Responses = addAtIndex(target.Responses, index, count)
	}
	for cause, count := range source.GetRefusals() {
		AddCause(&target.Refusals, cause, count)
	}
	for cause, count := range source.GetAborts() {
		AddCause(&target.Aborts, cause, count)
	}
	for kind, histogram := range source.GetWakes() {
		setEntry(&target.Wakes, kind, mergeHistogram(target.Wakes[kind], histogram))
	}
	target.Latency = mergeHistogram(target.Latency, source.GetLatency())
	target.CanceledCount += source.GetCanceledCount()
	target.InstanceMillis += source.GetInstanceMillis()
	target.CrashCount += source.GetCrashCount()
	target.FailedStartCount += source.GetFailedStartCount()
	target.PeakInstanceCount = max(target.PeakInstanceCount, source.GetPeakInstanceCount())
}

// MergeConcurrent adds source to target, which has the same period on another host or of another revision.
func MergeConcurrent(target, source *telemetryv1.Counts) {
	peakInstanceCount := target.PeakInstanceCount + source.GetPeakInstanceCount()
	MergeSequential(target, source)
	target.PeakInstanceCount = peakInstanceCount
}

// RowKey identifies a row of a Table.
type RowKey struct {
	StartUnixSeconds int64
	Revision         uint64
}

// NewRowKey returns the key of the step that contains unixSeconds.
func NewRowKey(unixSeconds int64, step time.Duration, revision uint64) RowKey {
	return RowKey{unixSeconds - unixSeconds%int64(step/time.Second), revision}
}

// Table holds the rows of one service.
type Table map[RowKey]*telemetryv1.Counts

// EnsureRow returns the counts under key, which it creates if needed.
func (t Table) EnsureRow(key RowKey) *telemetryv1.Counts {
	counts := t[key]
	if counts == nil {
		counts = &telemetryv1.Counts{}
		t[key] = counts
	}
	return counts
}

// AddRow merges row, from the same node as the table's other rows, into the step that contains it.
func (t Table) AddRow(row *telemetryv1.Row, step time.Duration) {
	MergeSequential(t.EnsureRow(NewRowKey(row.StartUnixSeconds, step, row.Revision)), row.Counts)
}

// ListRows returns the rows by time and then by revision. They share their counts with the table.
func (t Table) ListRows() []*telemetryv1.Row {
	rows := make([]*telemetryv1.Row, 0, len(t))
	for key, counts := range t {
		rows = append(rows, &telemetryv1.Row{StartUnixSeconds: key.StartUnixSeconds, Revision: key.Revision, Counts: counts})
	}
	slices.SortFunc(rows, func(a, b *telemetryv1.Row) int {
		return cmp.Or(cmp.Compare(a.StartUnixSeconds, b.StartUnixSeconds), cmp.Compare(a.Revision, b.Revision))
	})
	return rows
}
