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
	if i.isLeasable && !stop.IsBroken && i.endpoint.HasResponded() && i.endpoint.GetSilence().TimeoutCount == 0 {
		i.suspension.MarkIdle()
	}
}
