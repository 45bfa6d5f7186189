package suspension

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core/suspension"
)

// resumeFailureBackoff keeps an app that cannot resume from losing its shutdown at every sleep.
const resumeFailureBackoff = time.Hour

// resumeImage does not end when a wake is canceled, which would kill the app before its SIGTERM.
func (a *app) resumeImage(spec driver.RestoreSpec) error {
	process, err := a.suspended.Resume(a.manager.ctx, spec)
	if err == nil {
		a.process, a.suspended = process, nil
		a.releaseBudget()
	}
	return err
}

// finishResume reports err, the result of resumeImage.
func (a *app) finishResume(err error) {
	result := suspension.Lost
	switch {
	case err == nil:
		result = suspension.Resumed
	case errors.Is(err, driver.ErrIdleResumeLimit):
		result = suspension.Limited
	case errors.Is(err, driver.ErrNoCapacity), errors.Is(err, driver.ErrOutdated):
		result = suspension.Deferred
	case errors.Is(err, driver.ErrSurvivalExpired):
		result = suspension.Expired
	}
	a.manager.updateState(func(now time.Duration) { a.manager.state.FinishResume(a.id, result, err, now) })
}

// resumeForWake executes Resume.
func (a *app) resumeForWake(spec driver.RestoreSpec) (isResumed bool) {
	err := a.resumeImage(spec)
	if err == nil {
		a.manager.countEvent("resumed")
		a.releaseFiles()
	}
	a.finishResume(err)
	return err == nil
}

// deliverEvent executes Deliver. It needs a slot, because one server can close the connections of many instances at once.
func (a *app) deliverEvent(ctx context.Context) {
	hasSlot := a.manager.deliverySlots.Acquire(ctx, 1) == nil
	a.suspended.PrepareIdleResume(false)
	err := a.resumeImage(a.spec)
	if hasSlot {
		a.manager.deliverySlots.Release(1)
	}
	if err == nil {
		a.manager.countEvent("resumed")
		a.waitForDelivery(ctx)
	}
	a.finishResume(err)
}

// resumeForStop executes ResumeForStop.
func (a *app) resumeForStop(cause error) {
	a.logStop(cause)
	_, omitsSleep := errors.AsType[pausedTimersError](cause)
	a.suspended.PrepareIdleResume(omitsSleep)
	a.finishResume(a.resumeImage(a.spec))
}

// discardImage executes Discard.
func (a *app) discardImage(cause error) {
	m := a.manager
	m.countEvent("lost")
	reason := fmt.Sprintf("suspended instance %s could not be resumed: %s", a.Name, formatError(a.redactor, cause))
	slog.Warn("a suspended instance is lost", "service", a.ServiceKey, "reason", reason)
	m.config.Logs.AppendMessage(a.ServiceIdentity, a.Revision, reason)
	var backoff time.Duration
	if errors.Is(cause, driver.ErrRestoreFailed) && !errors.Is(cause, driver.ErrCorruptSnapshot) {
		backoff = resumeFailureBackoff
	}
	m.blockRevision(a.Identity, reason, backoff)
	a.suspended.Discard()
	a.releaseBudget()
	a.releaseFiles()
	a.remove()
}
