package events

import (
	"fmt"
	"time"

	cirrusv1 "cirrus.example/cirrus/api/cirrus/v1"
	controllerv1 "cirrus.example/cirrus/api/controller/v1"
	"cirrus.example/cirrus/internal/controller/store"
	"cirrus.example/cirrus/internal/membership"
)

// RecordNodeChange adds to txn the events of a host or router whose record it changes from previous to current.
func RecordNodeChange(s *store.Store, txn *store.Transaction, previous, current membership.Record) {
	for _, event := range describeNodeChange(previous, current) {
		s.NodeEvents.Append(txn, event)
	}
	isRemoved := current.State == membership.Removed && previous.State != membership.Removed
	if current.Role == membership.RoleHost && (isRemoved || hasNewDisk(previous, current)) {
		s.LostDisks.Put(txn, current.Name, &controllerv1.LostDiskRecord{Name: current.Name, TimeUnixMillis: time.Now().UnixMilli()})
	}
}

func isAbsent(record membership.Record) bool {
	return record.State == membership.Unregistered || record.State == membership.Removed
}

func hasNewDisk(previous, current membership.Record) bool {
	return !isAbsent(previous) && previous.DiskID != current.DiskID
}

var failureMessages = map[membership.State]string{
	membership.Suspect: "is silent",
	membership.Fenced:  "is fenced, and admits no requests",
	membership.Dead:    "is dead",
}

func describeNodeChange(previous, current membership.Record) (events []*cirrusv1.Event) {
	addEvent := func(kind, format string, arguments ...any) {
		events = append(events, &cirrusv1.Event{Kind: kind, Node: current.Name, Message: fmt.Sprintf(format, arguments...)})
	}
	isNewProcess := previous.ProcessID != current.ProcessID
	switch {
	case current.State == membership.Removed:
		if previous.State != membership.Removed {
			addEvent(kindRemoval, "is removed")
		}
		return events
	case isAbsent(previous):
		addEvent(kindJoin, "joined with version %s", current.Version)
	case hasNewDisk(previous, current):
		addEvent(kindStart, "restarted with version %s and another data directory", current.Version)
	case isNewProcess && previous.Phase != membership.Stopped:
		addEvent(kindStart, "restarted with version %s, without a clean shutdown", current.Version)
	case isNewProcess:
		addEvent(kindStart, "restarted with version %s", current.Version)
	case current.Phase == membership.Stopped:
		if previous.Phase != membership.Stopped {
			addEvent(kindStop, "has shut down")
		}
	case current.State == previous.State:
	case current.State == membership.Active:
		addEvent(kindRecovery, "answers again")
	default:
		addEvent(kindFailure, "%s", failureMessages[current.State])
	}
	if current.Phase == membership.Stopping && previous.Phase != membership.Stopping {
		addEvent(kindDrain, "drains to shut down")
	}
	// The text of a problem can change with each report.
	if current.Problem != "" && previous.Problem == "" {
		addEvent(kindFailure, "is unhealthy: %.200s", current.Problem)
	} else if current.Problem == "" && previous.Problem != "" && !isNewProcess {
		addEvent(kindRecovery, "is healthy again")
	}
	if isAbsent(previous) {
		return events
	}
	if current.DrainRequested != previous.DrainRequested {
		addEvent(kindDrain, "drain %s", formatRequest(current.DrainRequested))
	}
	if current.DeclaredGone && !previous.DeclaredGone {
		addEvent(kindRemoval, "removal forced")
	} else if current.RemovalRequested != previous.RemovalRequested {
		addEvent(kindRemoval, "removal %s", formatRequest(current.RemovalRequested))
	}
	return events
}

func formatRequest(isRequested bool) string {
	if isRequested {
		return "requested"
	}
	return "canceled"
}
