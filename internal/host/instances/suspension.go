package instances

import (
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/suspension"
)

func (i *instance) describeIdentity() suspension.Identity {
	return suspension.Identity{
		ServiceKey: i.serviceKey, ServiceIdentity: i.serviceIdentity, Revision: i.revision,
		Name: i.name, SnapshotKey: i.files.Snapshot.Key, ShutdownTimeout: i.shutdownTimeout,
	}
}

// markIfIdleLocked offers a healthy instance for suspension before the gate can ask for its successor.
func (i *instance) markIfIdleLocked(stop gate.InstanceAction) {
	if !i.isLeasable || stop.IsPreempted {
		return
	}
	switch {
	case stop.IsBroken:
		i.suspension.MarkUnhealthy("failed its last request or was retired")
	case i.endpoint.HasAbandonedRequest():
		// The handler may still be running, also if the app has closed the connection.
		i.suspension.MarkUnhealthy("left its last request unanswered")
	case i.endpoint.HasServerError():
		// A suspension would preserve the state that causes the error, and a new instance may recover.
		i.suspension.MarkUnhealthy("answered its last request with a 5xx status")
	case i.endpoint.HasResponded(), i.isUnusedResume():
		i.suspension.MarkIdle()
	default:
		i.suspension.MarkUnhealthy("answered no request")
	}
}

// isUnusedResume reports whether the instance was idle before its wake, and no request can have reached it since.
func (i *instance) isUnusedResume() bool {
	return i.suspension.HasRunBefore() && i.isRestored() && i.endpoint.CountDials() == 0
}

// isRestored is false during an overlapped restore, which a stop aborts although the instance is leasable.
func (i *instance) isRestored() bool {
	select {
	case <-i.process.Restored():
		return true
	default:
		return false
	}
}
