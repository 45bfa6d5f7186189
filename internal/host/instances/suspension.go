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
	switch period, hasResponded := i.endpoint.GetSilence(), i.endpoint.HasResponded(); {
	case stop.IsBroken || i.endpoint.HasExceededDeadline():
		i.suspension.MarkUnhealthy("failed its last request or was retired")
	case hasResponded && period.TimeoutCount == 0:
		i.suspension.MarkIdle()
	case period.TimeoutCount > 0 && period.IgnoresClose:
		i.suspension.MarkUnhealthy("neither answered nor closed a request whose client had disconnected")
	case hasResponded || i.suspension.HasRunBefore() && i.isRestored():
		i.suspension.MarkIdleUnanswered()
	default:
		i.suspension.MarkUnhealthy("answered no request")
	}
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
