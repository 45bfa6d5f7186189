package forwarder

import (
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/transport/reactor"
	"cirrus.example/cirrus/internal/transport/session"
)

// holdIfDue applies session.HoldAge to a request without an instance.
func (e *exchange) holdIfDue() {
	if e.endpoint == nil && !e.isHeld && max(e.router.loop.Now(), e.startTime) >= e.holdTime {
		e.isHeld = true
		e.stream.Hold()
	}
}

func (e *exchange) OnConfirm() {
	e.isHeld = false
	e.startEarlyRequest()
}

// isResendable reports whether the router certainly has a copy of the whole request.
func (e *exchange) isResendable() bool {
	if e.early == nil {
		return e.mayDeferLeased
	}
	isComplete := e.early.hasEnded || e.early.head.Framing == session.BodyNone || e.early.head.Framing == session.BodyUpgrade
	return isComplete && e.early.body.Len() <= reactor.ReadSize
}

// watchOverlappedRestore reports whether the final LEASED must wait for the end of the instance's restore, and then
// sends it. After that frame a router drops its copy of a large body, which it needs if the restore fails.
func (e *exchange) watchOverlappedRestore() (isWatched bool) {
	if !e.endpoint.isOverlapping() || e.isResendable() {
		return false
	}
	instance := e.endpoint.instance
	go func() {
		select {
		case <-instance.Restored():
		case <-instance.Exited():
		}
		e.postToLoop(func() {
			if isSignaled(instance.Restored()) {
				e.completeLease()
				e.sendDeferredLeased()
			} else if e.state == stateAdmitting { // Otherwise failConnection rejects the request.
				e.reject(OutcomeUnreachable, failure.RestoreFailed, session.RetryHere)
			}
		})
	}()
	return true
}

// completeLease ends the wait of watchOverlappedRestore, if any. sendDeferredLeased must follow.
func (e *exchange) completeLease() {
	if e.endpoint != nil && e.leased.IsRestoring {
		e.leased.IsRestoring, e.isLeasedDeferred = false, true
	}
}

func (e *Endpoint) isOverlapping() bool {
	return !e.overlapStartTime.IsZero() && e.overlapDuration.Load() == 0
}
