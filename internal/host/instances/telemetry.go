package instances

import (
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/telemetry"
	servicemetrics "cirrus.example/cirrus/internal/model/metrics"
)

func (i *instance) getSource() telemetry.Source {
	return telemetry.Source{Service: i.serviceIdentity, Revision: i.revision}
}

// getWakeKind must follow the start of the process.
func (i *instance) getWakeKind() servicemetrics.WakeKind {
	switch {
	case i.suspension.HasRunBefore():
		return servicemetrics.WakeResume
	case i.files.Snapshot.Snapshot.GetStartDecision().Mode == driver.StartBoot:
		return servicemetrics.WakeBoot
	default:
		return servicemetrics.WakeClone
	}
}

func (s *Shell) countWake(i *instance, parts wakeParts) {
	kind := i.getWakeKind()
	s.metrics.wakes.WithLabelValues(string(kind)).Inc()
	s.config.Telemetry.CountWake(i.getSource(), kind, parts.queue+parts.disk+parts.restore+parts.app)
}
