package suspension

import (
	"errors"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/model/naming"
)

// sleepHazardBackoff outlasts the revision, or the host process.
const sleepHazardBackoff = 10 * 365 * 24 * time.Hour

func (m *Manager) isSuspensionForced(key string, number naming.Revision) bool {
	revision, exists := m.config.Catalog.FindRevision(key, number)
	return exists && revision.SuspendMode == clusterv1.SuspendMode_SUSPEND_MODE_ALWAYS
}

// handleSleepHazard stops e before it misses more ticks. A proven hazard keeps its revision from being suspended again.
func (m *Manager) handleSleepHazard(e *entry, hazard error) {
	if m.isSuspensionForced(e.ServiceKey, e.Revision) {
		return
	}
	m.stopIfPresent(e, pausedTimersError(e.formatError(hazard)))
	if !errors.Is(hazard, driver.ErrInconclusiveTrial) {
		m.recordRefusal(e.Identity, e.formatError(hazard), sleepHazardBackoff)
	}
}

// pausedTimersError is a cause of a stop before which the app must not catch up with its timers.
type pausedTimersError string

func (e pausedTimersError) Error() string { return string(e) }
