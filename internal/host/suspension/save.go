package suspension

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// saveQueueTimeout bounds how long an idle instance holds its memory while others are saved. It is then
	// saved without a slot, because its exit and the boot of its successor would take more CPU time.
	saveQueueTimeout = 3 * time.Second
	// drainTimeout leaves half of the minute in which an idle instance must release its memory to the save.
	drainTimeout = 30 * time.Second
	// drainAndShutdownTimeout bounds a drain and the shutdown that follows if the save is refused, within that minute.
	drainAndShutdownTimeout = 57 * time.Second
	// Suspension stops when the free space is below both minFreeDiskBytes and 1/minFreeDiskDivisor of the disk.
	minFreeDiskBytes, minFreeDiskDivisor = 4 << 30, 10
	// sleepHazardBackoff outlasts the revision, or the host process.
	sleepHazardBackoff = 10 * 365 * 24 * time.Hour
)

// pausedTimersError is a cause of a stop before which the app must not catch up with its timers.
type pausedTimersError string

func (e pausedTimersError) Error() string { return string(e) }

// saveProcess executes Save.
func (a *app) saveProcess(ctx context.Context, current turn) {
	m := a.manager
	suspended, err := a.suspendInSaveSlot(ctx, a.buildSuspendSpec(current))
	if err != nil {
		a.releaseBudget()
	}
	switch {
	case err == nil:
		m.countEvent("suspended")
		m.writtenBytes.Add(float64(a.cost.WrittenBytes))
		a.suspended = suspended
		m.updateState(func(now time.Duration) { m.state.FinishSave(a.id, a.cost.ConnectionCount, now) })
		a.answerOwner(true)
	case errors.Is(err, driver.ErrSuspensionAborted):
		m.countEvent("aborted")
		m.updateState(func(now time.Duration) { m.state.AbortSave(a.id, now) })
	default:
		m.countEvent("refused")
		reason := formatError(a.redactor, err)
		m.updateState(func(now time.Duration) { m.state.FailSave(a.id, reason, now) })
	}
}

// buildSuspendSpec returns callbacks that outlive the turn current, and so use only a copy of the app's fields.
func (a *app) buildSuspendSpec(current turn) driver.SuspendSpec {
	m, identity, redactor := a.manager, a.Identity, a.redactor
	// updateSleep ignores an event of a sleep that has ended.
	updateSleep := func(update func(now time.Duration)) {
		<-current.ended
		m.updateState(func(now time.Duration) {
			if a.lastTurn == current {
				update(now)
			}
		})
	}
	return driver.SuspendSpec{
		Admit:          a.acquireBudget,
		IgnoresHazards: m.isSuspensionForced(identity),
		OnPeerEvent: func(address string) {
			updateSleep(func(now time.Duration) { m.state.HandlePeerEvent(a.id, address, now) })
		},
		OnSleepHazard: func(hazard error) {
			if m.isSuspensionForced(identity) {
				return
			}
			reason := formatError(redactor, hazard)
			if !errors.Is(hazard, driver.ErrInconclusiveTrial) {
				m.blockRevision(identity, reason, sleepHazardBackoff)
			}
			updateSleep(func(now time.Duration) { m.state.StopSuspended(a.id, pausedTimersError(reason), now) })
		},
	}
}

func (a *app) suspendInSaveSlot(ctx context.Context, spec driver.SuspendSpec) (driver.Suspended, error) {
	m := a.manager
	usedBytes, freeBytes, err := m.config.ReadDiskSpace()
	if err != nil {
		return nil, err
	}
	if freeBytes < min((usedBytes+freeBytes)/minFreeDiskDivisor, minFreeDiskBytes) {
		return nil, errors.New("the host's disk is almost full")
	}
	a.drainConnections(ctx)
	queued, cancel := context.WithTimeout(ctx, saveQueueTimeout)
	defer cancel()
	if m.saveSlots.Acquire(queued, 1) == nil {
		defer m.saveSlots.Release(1)
	}
	spec.IdleDuration = time.Since(a.idleTime)
	return a.getSuspender().Suspend(ctx, spec)
}

func (a *app) drainConnections(ctx context.Context) {
	bounded, cancel := context.WithTimeout(ctx, min(drainTimeout, drainAndShutdownTimeout-a.ShutdownTimeout))
	defer cancel()
	for len(a.drains) > 0 {
		if a.drains[0](bounded); ctx.Err() != nil {
			return
		}
		a.drains = slices.Delete(a.drains, 0, 1)
	}
}

func (a *app) acquireBudget(cost driver.SuspensionCost) error {
	config, project := &a.manager.config, a.spec.Project
	if !config.DiskBytes.TryAcquire(project, cost.DiskBytes) {
		return fmt.Errorf("an image of %d bytes exceeds the project's share of the host's disk for suspended instances",
			cost.DiskBytes)
	}
	if cost.ConnectionCount > 0 && !config.Connections.TryAcquire(project, int64(cost.ConnectionCount)) {
		config.DiskBytes.Release(project, cost.DiskBytes)
		return fmt.Errorf("%d connections exceed the project's share of the host's kept connections", cost.ConnectionCount)
	}
	a.cost = cost
	return nil
}

func (a *app) releaseBudget() {
	a.manager.config.DiskBytes.Release(a.spec.Project, a.cost.DiskBytes)
	a.manager.config.Connections.Release(a.spec.Project, int64(a.cost.ConnectionCount))
	a.cost = driver.SuspensionCost{}
}
