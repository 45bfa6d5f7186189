package suspension

import (
	"cmp"
	"errors"
	"slices"
	"time"

	hostv1 "cirrus.example/cirrus/api/host/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/naming"
)

// commitTimeout is how long the instance of a deploy waits for its revision's record.
const commitTimeout = 30 * time.Second

var errNotCommitted = errors.New("its deploy has not committed")

// NewBuildCallback returns provision.Request.OfferInstance for a deploy, or nil if its instance is not needed here.
func (m *Manager) NewBuildCallback(request *hostv1.BuildSnapshotRequest) func(driver.Suspender, driver.RestoreSpec, logs.Redactor, func()) {
	if _, shard := m.config.Catalog.FindService(request.ServiceKey); !request.SuspendsBoot || !m.config.Catalog.IsHome(shard) {
		return nil
	}
	identity := Identity{
		ServiceKey:      request.ServiceKey,
		ServiceIdentity: naming.FormatIdentity(request.ServiceKey, request.Spec.ServiceId),
		Revision:        naming.Revision(request.Revision),
		Name:            logs.BootSource,
		SnapshotKey:     request.Spec.SnapshotKey,
		ShutdownTimeout: cmp.Or(request.ShutdownTimeout.AsDuration(), driver.DefaultGracePeriod),
	}
	return func(process driver.Suspender, spec driver.RestoreSpec, redactor logs.Redactor, releaseFiles func()) {
		e := m.newEntry(identity, spec)
		e.redactor, e.releaseFiles = redactor, releaseFiles
		m.saveBuildEntry(e, process)
	}
}

// saveBuildEntry adds e to the table only when it is complete, because the build stops a process that still runs.
func (m *Manager) saveBuildEntry(e *entry, process driver.Suspender) {
	suspended, err := m.suspendBuildProcess(e, process)
	if errors.Is(err, driver.ErrSuspensionAborted) {
		m.countEvent("aborted")
		e.running = process
		m.stopInstance(e, err)
		e.releaseFiles()
		return
	}
	if err != nil {
		m.countEvent("refused")
		e.releaseFiles()
		return
	}
	m.updateService(e.ServiceKey, func(row *service) {
		m.stopEntryLocked(row, errBooting)
		row.entry = e
		e.commitTimer = time.AfterFunc(commitTimeout, func() { m.stopIfPresent(e, errNotCommitted) })
		m.completeEntryLocked(row, e, suspended)
		switch {
		case m.isDraining:
			m.stopEntryLocked(row, errDraining)
		case m.isFencedLocked():
			m.stopEntryLocked(row, errFenced)
		case row.hasRunDuringBoot, (row.bootCount > 1 || e.ctx.Err() != nil) && e.cost.ConnectionCount > 0:
			m.stopEntryLocked(row, errOtherStart)
		default:
			m.stopIfDisallowedLocked(row)
		}
	})
}

// suspendBuildProcess lets another start abort the save of a process with connections, for whose lock it may wait.
// It does not save a process whose data may be outdated.
func (m *Manager) suspendBuildProcess(e *entry, process driver.Suspender) (driver.Suspended, error) {
	m.updateService(e.ServiceKey, func(row *service) {
		if row.hasRunDuringBoot {
			e.cancel()
		}
	})
	if process.HasOutboundConnection() {
		m.updateService(e.ServiceKey, func(row *service) {
			row.connectedBuilds = append(row.connectedBuilds, e)
			if row.bootCount > 1 {
				e.cancel()
			}
		})
		defer m.updateService(e.ServiceKey, func(row *service) {
			row.connectedBuilds = slices.DeleteFunc(row.connectedBuilds, func(other *entry) bool { return other == e })
		})
	}
	return m.suspendProcess(e, process)
}
