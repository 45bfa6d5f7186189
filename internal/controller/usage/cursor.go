package usage

import (
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
)

// maxPreviousCursorCount limits UsageCursor.PreviousCursors. Each process of a host has its own reporter ID.
const maxPreviousCursorCount = 16

// AdvanceCursor returns the cursor that includes report. If cursor, which may be nil, already does, it is returned with isNew false.
// A report under an earlier reporter ID is delayed, or comes from a disk that was rolled back.
//
// A host sends reports in the order of their processes. So a process that precedes an evicted one has been counted.
// That rule needs the host's clock, and never applies to the reports of the running process.
func AdvanceCursor(cursor *controllerv1.UsageCursor, report *clusterv1.ReportUsageRequest) (next *controllerv1.UsageCursor, isNew bool) {
	next = &controllerv1.UsageCursor{
		ReporterId: report.ReporterId, Sequence: report.Sequence,
		ReporterStartUnixMillis: min(report.ReporterStartUnixMillis, time.Now().UnixMilli()),
		EvictedStartUnixMillis:  cursor.GetEvictedStartUnixMillis(),
	}
	if cursor == nil {
		return next, true
	}
	latest := &controllerv1.UsageCursor{
		ReporterId: cursor.ReporterId, Sequence: cursor.Sequence, ReporterStartUnixMillis: cursor.ReporterStartUnixMillis,
	}
	isKnown := false
	for _, previous := range append([]*controllerv1.UsageCursor{latest}, cursor.PreviousCursors...) {
		switch {
		case previous.ReporterId == report.ReporterId && previous.Sequence >= report.Sequence:
			return cursor, false
		case previous.ReporterId == report.ReporterId:
			isKnown = true
		case len(next.PreviousCursors) < maxPreviousCursorCount:
			next.PreviousCursors = append(next.PreviousCursors, previous)
		default:
			next.EvictedStartUnixMillis = max(next.EvictedStartUnixMillis, previous.ReporterStartUnixMillis)
		}
	}
	if evicted := cursor.EvictedStartUnixMillis; !isKnown && report.IsFromBacklog && evicted > 0 && report.ReporterStartUnixMillis <= evicted {
		return cursor, false
	}
	return next, true
}
