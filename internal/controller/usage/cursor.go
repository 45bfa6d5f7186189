package usage

import (
	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
)

// maxPreviousCursorCount limits UsageCursor.PreviousCursors. Each process of a host has its own reporter ID.
const maxPreviousCursorCount = 16

// AdvanceCursor returns the cursor that includes report. If cursor, which may be nil, already does, it is returned with isNew false.
// A report under an earlier reporter ID is delayed, or comes from a disk that was rolled back.
func AdvanceCursor(cursor *controllerv1.UsageCursor, report *clusterv1.ReportUsageRequest) (next *controllerv1.UsageCursor, isNew bool) {
	next = &controllerv1.UsageCursor{ReporterId: report.ReporterId, Sequence: report.Sequence}
	if cursor == nil {
		return next, true
	}
	latest := []*controllerv1.UsageCursor{{ReporterId: cursor.ReporterId, Sequence: cursor.Sequence}}
	for _, previous := range append(latest, cursor.PreviousCursors...) {
		if previous.ReporterId == report.ReporterId && previous.Sequence >= report.Sequence {
			return cursor, false
		}
		if previous.ReporterId != report.ReporterId && len(next.PreviousCursors) < maxPreviousCursorCount {
			next.PreviousCursors = append(next.PreviousCursors, previous)
		}
	}
	return next, true
}
