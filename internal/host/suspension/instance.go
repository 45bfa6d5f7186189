package suspension

import (
	"context"
	"errors"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/naming"
)

// handoverTimeout bounds how long a wake waits for an aborted suspension, and then for the
// exit of a stopping instance, which can store data or hold a lock that the new one needs.
const handoverTimeout = 2 * time.Second

// Identity describes an instance to Track.
type Identity struct {
	ServiceKey      string
	ServiceIdentity naming.ServiceIdentity
	Revision        naming.Revision
	Name            string
	SnapshotKey     string
	ShutdownTimeout time.Duration
}

// hasSameRevision does not rely on the number alone, which the next deploy reuses after a failed one.
func (i *Identity) hasSameRevision(other Identity) bool {
	return i.ServiceIdentity == other.ServiceIdentity && i.Revision == other.Revision && i.SnapshotKey == other.SnapshotKey
}

// Instance follows one instance of the gate. Its owner calls Start, and later End exactly once.
type Instance struct {
	// OnStartDelay, if set, is called before Start waits up to delay for a predecessor's exit or another host's answer.
	OnStartDelay func(delay time.Duration)
	// BeforeRestore, if set, follows those waits and precedes a resume or a restore. It may block.
	BeforeRestore func()

	manager   *Manager
	identity  Identity
	mode      clusterv1.SuspendMode
	mayResume bool

	// Set by Start.
	spec          driver.RestoreSpec
	process       driver.Suspender // nil if the driver cannot suspend
	isResumed     bool
	hasRunBefore  bool
	isSuspendable bool // neither the settings nor the app's start decision prevent a suspension

	// Guarded by Manager.mutex.
	isRunning     bool   // counted in service.runningCount
	entry         *entry // set by MarkIdle
	refusalReason string // set by MarkUnhealthy or MarkIdle
	// initialRemoteStartCount is service.remoteStartCount when the instance's data was current.
	initialRemoteStartCount int
	// overlapsRemoteShutdown means that the instance has started while service.remoteShutdowns was not empty.
	overlapsRemoteShutdown bool
}

// Track registers an instance that is about to start.
func (m *Manager) Track(identity Identity, mode clusterv1.SuspendMode) *Instance {
	instance := &Instance{manager: m, identity: identity, mode: mode, isRunning: true}
	m.updateService(identity.ServiceKey, func(row *service) {
		row.runningCount++
		row.hasRunDuringBoot = true
		instance.initialRemoteStartCount = row.remoteStartCount
		instance.mayResume = row.entry != nil && row.entry.hasSameRevision(identity)
	})
	return instance
}

// MayResume reports whether Track has found a suspended instance for Start.
func (i *Instance) MayResume() bool { return i.mayResume }

// Start resumes the service's suspended instance if it can, and otherwise calls driver.Driver.Restore.
func (i *Instance) Start(ctx context.Context, spec driver.RestoreSpec) (driver.Instance, error) {
	m := i.manager
	i.spec = spec
	m.stopEntryIfOutdated(i.identity.ServiceKey, i.OnStartDelay)
	if i.BeforeRestore != nil {
		i.BeforeRestore()
	}
	if found := m.takeEntry(i.identity); found != nil {
		i.process = m.resumeEntry(found, spec)
		if i.process != nil {
			i.isResumed, i.hasRunBefore, i.isSuspendable = found.suspended != nil, true, true
			m.startNotices(i.identity.ServiceKey)
			return i.process, nil
		}
	}
	i.isSuspendable = i.mode != clusterv1.SuspendMode_SUSPEND_MODE_NEVER &&
		checkStartDecision(i.mode, spec.Snapshot.GetStartDecision()) == nil
	m.startNotices(i.identity.ServiceKey)
	m.waitForDelayedStops(ctx, i.identity.ServiceKey, i.OnStartDelay)
	m.waitForPredecessors(ctx, i.identity.ServiceKey, i.isSuspendable, i.OnStartDelay)
	if i.BeforeRestore != nil {
		i.BeforeRestore()
	}
	return i.restoreProcess(ctx)
}

// restoreProcess starts a new instance, and records whether another host may outdate the data that it loads.
func (i *Instance) restoreProcess(ctx context.Context) (driver.Instance, error) {
	m, key := i.manager, i.identity.ServiceKey
	m.updateService(key, func(row *service) {
		i.initialRemoteStartCount, i.overlapsRemoteShutdown = row.remoteStartCount, len(row.remoteShutdowns) > 0
	})
	process, err := m.config.Driver.Restore(ctx, i.spec)
	i.process, _ = process.(driver.Suspender)
	return process, err
}

func (i *Instance) mayBeOutdatedLocked(row *service) bool {
	return i.overlapsRemoteShutdown || row.remoteStartCount != i.initialRemoteStartCount
}

// takeEntry returns the service's entry if the starting instance may use it, and stops any other.
func (m *Manager) takeEntry(starting Identity) (found *entry) {
	err := m.checkRevision(starting.ServiceKey, starting.Revision)
	m.updateService(starting.ServiceKey, func(row *service) {
		if row.entry != nil && row.entry.hasSameRevision(starting) && err == nil && !m.isFencedLocked() {
			found = row.removeEntry()
		} else {
			m.stopEntryLocked(row, errOtherStart)
		}
		m.resetAdmittingHostsLocked(row, starting.ServiceKey)
	})
	return found
}

// resumeEntry returns nil if the wake needs a new instance.
func (m *Manager) resumeEntry(e *entry, spec driver.RestoreSpec) driver.Suspender {
	select {
	case <-e.saved:
	case <-time.After(handoverTimeout):
		m.updateService(e.ServiceKey, func(row *service) { m.startStopLocked(row, e, errOtherStart) })
		return nil
	}
	if e.suspended == nil {
		if e.running != nil {
			e.running.Reassign(spec)
			go func() {
				<-e.running.Exited()
				e.releaseFiles()
			}()
		}
		return e.running
	}
	process := m.resumeSuspended(e, spec)
	if process != nil {
		e.releaseFiles()
	}
	return process
}

// resumeSuspended disposes of e if it returns nil. Otherwise only e.releaseFiles remains for the caller.
func (m *Manager) resumeSuspended(e *entry, spec driver.RestoreSpec) driver.Suspender {
	// A wake that is canceled must not kill the app before it has had its SIGTERM.
	process, err := e.suspended.Resume(m.ctx, spec)
	switch {
	case isResumeRetryable(err), errors.Is(err, driver.ErrOutdated):
		m.updateService(e.ServiceKey, func(row *service) { m.startStopLocked(row, e, err) })
	case err != nil:
		m.recordLoss(e, err)
		m.releaseEntry(e)
	default:
		m.countEvent("resumed")
		m.releaseBudget(e.spec.Project, e.cost)
		return process
	}
	return nil
}

// MarkUnhealthy replaces MarkIdle for an instance that must stop. symptom completes "the last idle instance" in the status.
func (i *Instance) MarkUnhealthy(symptom string) {
	i.manager.updateService(i.identity.ServiceKey, func(row *service) {
		i.refusalReason = "the last idle instance " + symptom
		if i.isRunning {
			i.recordIdleLocked(row)
		}
	})
}

// MarkIdle reports that the gate stops the instance, which is healthy and has no request. From now
// on a wake takes it over. MarkIdle does no I/O, so the caller can order it before that wake.
func (i *Instance) MarkIdle() {
	m := i.manager
	m.updateService(i.identity.ServiceKey, func(row *service) {
		if !i.isRunning {
			return
		}
		i.recordIdleLocked(row)
		if i.mayBeOutdatedLocked(row) {
			i.refusalReason = "ran beside one on another host" // which may have changed the data that this one has loaded
			return
		}
		if i.process != nil && i.isSuspendable && row.bootCount == 0 && m.canAddEntryLocked(row, i.identity.Revision) {
			row.entry = m.newEntry(i.identity, i.spec)
			i.entry = row.entry
		}
	})
}

func (i *Instance) recordIdleLocked(row *service) {
	i.endRunningLocked(row)
	if row.runningCount == 0 {
		row.idleProcess = i.process
	}
}

func (i *Instance) endRunningLocked(row *service) {
	i.isRunning = false
	row.runningCount--
	if i.process != nil {
		row.exitingCount++
	}
	i.manager.sendFinalNoticeLocked(row, i.identity.ServiceKey)
}

func (m *Manager) canAddEntryLocked(row *service, revision naming.Revision) bool {
	isBlocked := row.refusal.revision == revision && time.Now().Before(row.refusal.blockedUntil)
	return row.entry == nil && row.runningCount == 0 && !isBlocked && !m.isDraining && !m.isFencedLocked()
}

// IsResumed reports whether Start has resumed a suspended instance.
func (i *Instance) IsResumed() bool { return i.isResumed }

// HasRunBefore reports whether Start has resumed an instance, or has taken one over whose suspension it aborted.
func (i *Instance) HasRunBefore() bool { return i.hasRunBefore }

// RecordEarlyExit reports that the instance has exited before its first response.
func (i *Instance) RecordEarlyExit() {
	if i.isResumed {
		i.manager.recordRefusal(i.identity, "a resumed instance exited before its first response", resumeFailureBackoff)
	}
}

// End suspends the instance if MarkIdle has selected it. If it returns true, the manager has taken
// over the process, and calls releaseFiles later. Otherwise the caller stops the process.
func (i *Instance) End(releaseFiles func()) (isTakenOver bool) {
	m := i.manager
	var refusalReason string
	m.updateService(i.identity.ServiceKey, func(row *service) {
		if i.isRunning {
			i.endRunningLocked(row)
		}
		if i.isSuspendable && m.canAddEntryLocked(row, i.identity.Revision) {
			refusalReason = i.refusalReason
		}
	})
	if refusalReason != "" {
		m.recordRefusal(i.identity, refusalReason, 0)
	}
	isTakenOver = i.entry != nil && i.saveProcess(releaseFiles)
	if i.process != nil {
		go i.forgetIdleProcess(isTakenOver)
	}
	return isTakenOver
}

func (i *Instance) forgetIdleProcess(isTakenOver bool) {
	if !isTakenOver {
		i.manager.notifyUntilExit(i.identity.ServiceKey, i.process.Exited())
	}
	i.manager.updateService(i.identity.ServiceKey, func(row *service) {
		row.exitingCount--
		if row.idleProcess == i.process {
			row.idleProcess = nil
		}
		i.manager.reportExitLocked(row, i.identity.ServiceKey)
	})
}

func (i *Instance) saveProcess(releaseFiles func()) (isTakenOver bool) {
	m := i.manager
	i.entry.releaseFiles = releaseFiles
	i.entry.redactor = logs.NewRedactor(i.spec.Snapshot.ListSecrets())
	if m.checkRevision(i.identity.ServiceKey, i.identity.Revision) != nil {
		m.abandonEntry(i.entry)
		return false
	}
	return m.saveEntry(i.entry, i.process)
}
