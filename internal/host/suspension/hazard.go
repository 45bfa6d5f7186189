package suspension

import (
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/model/naming"
)

// sleepHazardBackoff outlasts the revision, or the host process.
const sleepHazardBackoff = 10 * 365 * 24 * time.Hour

func (m *Manager) isSuspensionForced(key string, number naming.Revision) bool {
	revision, exists := m.config.Catalog.FindRevision(key, number)
	return exists && revision.SuspendMode == clusterv1.SuspendMode_SUSPEND_MODE_ALWAYS
}

// handleSleepHazard stops e before it misses more ticks, and keeps its revision from being suspended again.
func (m *Manager) handleSleepHazard(e *entry, hazard error) {
	if !m.isSuspensionForced(e.ServiceKey, e.Revision) {
		m.stopIfPresent(e, hazard)
		m.recordRefusal(e.Identity, hazard.Error(), sleepHazardBackoff)
	}
}
