package suspension

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

const (
	// maxConnectedSleep is below MySQL's default wait_timeout of 8 hours.
	maxConnectedSleep = 6 * time.Hour
	// maxSleep bounds the delay of an app's own timers, such as a periodic flush.
	maxSleep = 24 * time.Hour
	// siblingExitTimeout bounds how long an idle instance waits for the exit of the others. It covers a default shutdown.
	siblingExitTimeout = 15 * time.Second
	// commitTimeout is how long the instance of a deploy waits for its revision's record.
	commitTimeout = 30 * time.Second
	// maxDeliveriesPerSleep keeps the deliveries of events about as cheap as the boot that they avoid.
	maxDeliveriesPerSleep = 4
	// maxDeliveryDelay keeps an idle service from having a process after 60 s, except for its shutdown.
	// It leaves time for the sleep trial that follows a delivery.
	maxDeliveryDelay = 30 * time.Second
)

var (
	errNotCommitted     = errors.New("its deploy has not committed")
	errSiblingIsExiting = errors.New("another instance of the service is still shutting down")
)

// instanceState is the life cycle of one boot of an app:
//
//	running → idle ⇄ saving → suspended → resuming → running
//	          idle → running              suspended → delivering → idle
//	suspended, resuming, delivering → stopQueued ⇄ stopResuming → exiting ← running, idle, saving
//
// An instance has an image exactly in suspended and stopQueued. Only Resume, Deliver and ResumeForStop leave
// those states, and only a resume in which the app has not run returns to them. So an image runs at most once.
// An instance reaches exiting only with Stop or Discard, and is removed only from there or by the owner of its boot.
type instanceState uint8

const (
	running instanceState = iota // belongs to the gate or to a build
	idle                         // selected for suspension
	saving
	suspended
	resuming   // for instance.waker
	delivering // resumed for a peer's event
	stopQueued
	stopResuming
	exiting
)

type instance struct {
	id ID
	Spec
	service *service
	state   instanceState
	proof   proof
	// waker is set in resuming.
	waker *start
	// isAborting means that the current Save or Deliver has got its Abort.
	isAborting bool
	// overlapsSibling means that another instance on this host has existed beside a build.
	overlapsSibling bool

	idleAt, savedAt        time.Duration
	connectionCount        int
	remainingDeliveryCount int
	// isUncommitted means that the instance is that of a deploy, whose revision has had no record yet.
	isUncommitted bool

	// wasLast means that the service had nothing else awake when the instance last became idle.
	wasLast bool
	stop    stopState
}

// ResumeResult is the result of Resume, Deliver or ResumeForStop.
type ResumeResult uint8

// The results. Deferred, Limited and Expired leave the image intact.
const (
	Resumed ResumeResult = iota
	// Deferred means that the host lacks capacity, or that the instance may be resumed only for its stop.
	Deferred
	// Limited means that other stops hold the memory.
	Limited
	// Expired means that the host's survival deadline has passed.
	Expired
	// Lost means that the instance has neither an image nor a process.
	Lost
)

// updateInstance ignores an instance that has been removed.
func (s *State) updateInstance(id ID, now time.Duration, update func(*instance)) {
	if found := s.instances[id]; found != nil {
		update(found)
		found.service.advance(now)
	}
}

// MarkIdle reports that a running instance gets no further request. If symptom is nil, a start
// can use the instance from now on. Otherwise symptom completes "the last idle instance" in the status.
func (s *State) MarkIdle(id ID, symptom error, now time.Duration) {
	s.updateInstance(id, now, func(i *instance) {
		if i.state == running {
			i.selectOrStop(symptom, now)
		}
	})
}

// OfferBuild is MarkIdle for the instance that a deploy has booted. It returns zero, and changes
// nothing, if another instance may have changed the data that the boot has loaded.
func (s *State) OfferBuild(spec Spec, now time.Duration) ID {
	row := s.services[spec.Service]
	if row == nil || len(row.instances) != 1 {
		return 0
	}
	offered := row.instances[0]
	if !offered.IsBuild || offered.state != running || offered.overlapsSibling {
		return 0
	}
	offered.Revision, offered.Contents, offered.IsSuspendable, offered.isUncommitted = spec.Revision, spec.Contents, true, true
	s.MarkIdle(offered.id, nil, now)
	return offered.id
}

// FinishBuild removes a build, unless OfferBuild has taken its instance.
func (s *State) FinishBuild(id ID, now time.Duration) (isRemoved bool) {
	s.updateInstance(id, now, func(i *instance) {
		if isRemoved = i.IsBuild && i.state == running; isRemoved {
			i.remove()
		}
	})
	return isRemoved
}

// MarkExiting replaces MarkIdle for an instance that has crashed, or stops for a reason other than its idle timeout.
func (s *State) MarkExiting(id ID, now time.Duration) {
	s.updateInstance(id, now, (*instance).stopProcess)
}

// RemoveInstance reports that the instance has no process, after Stop, Discard or a failed Boot.
func (s *State) RemoveInstance(id ID, now time.Duration) {
	s.updateInstance(id, now, (*instance).remove)
}

// FinishSave reports that Save has succeeded, and kept connectionCount connections.
func (s *State) FinishSave(id ID, connectionCount int, now time.Duration) {
	s.updateInstance(id, now, func(i *instance) {
		i.state, i.savedAt, i.connectionCount, i.IsBuild = suspended, now, connectionCount, false
		if i.stop.cause != nil {
			s.stops.enqueue(i, now)
		} else if !i.service.isBlocked(i.Revision, now) {
			i.service.refusal = refusal{}
		}
	})
}

// AbortSave reports that Save has ended after Abort. The instance can go on serving.
func (s *State) AbortSave(id ID, now time.Duration) {
	s.updateInstance(id, now, (*instance).returnToIdle)
}

// FailSave reports that the instance cannot be saved.
func (s *State) FailSave(id ID, reason string, now time.Duration) {
	s.updateInstance(id, now, func(i *instance) {
		i.releaseRetention()
		i.service.recordRefusal(i.Revision, "the last idle instance could not be saved: "+reason, now)
		i.stopProcess()
	})
}

// FinishResume reports the result of Resume, Deliver or ResumeForStop. err is nil after Resumed.
func (s *State) FinishResume(id ID, result ResumeResult, err error, now time.Duration) {
	s.updateInstance(id, now, func(i *instance) {
		if i.state == stopResuming {
			s.stops.finishAttempt(i, result, err, now)
			return
		}
		waker := i.waker
		i.waker = nil
		switch {
		case result == Resumed && waker != nil:
			i.state = running
			return
		case result == Resumed:
			i.returnToIdle()
		case result == Lost:
			i.discard(err)
		default:
			i.state = suspended
			i.requestStop(err, now)
		}
		if waker != nil {
			i.service.addStart(waker, now)
		}
	})
}

// StopSuspended stops the instance if it is suspended and no start has taken it.
func (s *State) StopSuspended(id ID, cause error, now time.Duration) {
	s.updateInstance(id, now, func(i *instance) {
		if i.service.retained == i {
			i.requestStop(cause, now)
		}
	})
}

// HandlePeerEvent reports that the peer of a kept connection has sent data or closed it.
// The instance handles an early event of an HTTP server and sleeps on. Any other event stops it.
func (s *State) HandlePeerEvent(id ID, address string, now time.Duration) {
	s.updateInstance(id, now, func(i *instance) {
		if i.state != suspended {
			return
		}
		// Each connection closes once, so an app with more events reconnects or receives messages.
		allowedCount := min(i.remainingDeliveryCount, i.connectionCount)
		if !isHTTPServer(address) || allowedCount == 0 || i.isUncommitted || now-i.idleAt > maxDeliveryDelay {
			i.requestStop(errors.New(address+" sent data or closed its connection"), now)
			return
		}
		i.state, i.remainingDeliveryCount, i.isAborting = delivering, allowedCount-1, false
		s.addAction(Action{Kind: Deliver, Instance: id})
	})
}

// isHTTPServer reports whether address has a port of HTTP. Those servers close idle connections
// routinely, and every client handles that. An app may never reopen any other connection.
func isHTTPServer(address string) bool {
	return strings.HasSuffix(address, ":80") || strings.HasSuffix(address, ":443")
}

// selectOrStop makes a running instance the service's retained one if it is the last, and nothing speaks against it.
func (i *instance) selectOrStop(symptom error, now time.Duration) {
	row := i.service
	i.state, i.idleAt, i.remainingDeliveryCount = idle, now, maxDeliveriesPerSleep
	if i.wasLast = !row.isAwake(); i.wasLast && i.IsSuspendable && !row.isBlocked(i.Revision, now) && i.checkRecords(now) == nil {
		if symptom == nil {
			symptom = i.proof.checkSuspension()
		}
		if symptom == nil {
			row.retained = i
			return
		}
		row.recordRefusal(i.Revision, "the last idle instance "+symptom.Error(), now)
	}
	i.stopProcess()
}

// checkRecords returns nil if the host's state and records let it keep the instance.
func (i *instance) checkRecords(now time.Duration) error {
	state := i.service.state
	switch {
	case state.isDraining:
		return errDraining
	case state.isFenced(now):
		return errFenced
	}
	err := i.service.checkRevision(i.Revision)
	if i.isUncommitted = i.isUncommitted && errors.Is(err, ErrUnknownRevision); i.isUncommitted {
		return nil
	}
	return err
}

// checkRetention returns why a retained instance must stop, or nil.
func (i *instance) checkRetention(now time.Duration) error {
	if err := i.checkRecords(now); err != nil {
		return err
	}
	if err := i.proof.checkRetention(); err != nil {
		return fmt.Errorf("it %w", err)
	}
	sleepLimit := maxSleep
	if i.connectionCount > 0 {
		sleepLimit = maxConnectedSleep
	}
	switch {
	case i.state != suspended:
	case i.isUncommitted && i.service.hasElapsed(i.savedAt+commitTimeout, now):
		return errNotCommitted
	case i.service.hasElapsed(i.savedAt+sleepLimit, now):
		return fmt.Errorf("it has slept for %v", sleepLimit)
	}
	return nil
}

// saveWhenAlone waits for the service's other instances, whose shutdowns would otherwise run after the save.
func (i *instance) saveWhenAlone(now time.Duration) {
	switch row := i.service; {
	case len(row.instances) == 1:
		i.state, i.isAborting = saving, false
		row.state.addAction(Action{Kind: Save, Instance: i.id})
	case row.hasElapsed(i.idleAt+siblingExitTimeout, now):
		i.requestStop(errSiblingIsExiting, now)
	}
}

// abortWork ends a Save or Deliver in progress, and does nothing in any other state.
func (i *instance) abortWork() {
	if (i.state == saving || i.state == delivering) && !i.isAborting {
		i.isAborting = true
		i.service.state.addAction(Action{Kind: Abort, Instance: i.id})
	}
}

func (i *instance) returnToIdle() {
	if i.state = idle; i.stop.cause != nil {
		i.stopProcess()
	}
}

// requestStop takes an instance that is or was retained. One that is saving or delivering stops when that has ended.
func (i *instance) requestStop(cause error, now time.Duration) {
	row := i.service
	i.releaseRetention()
	if i.stop.cause == nil {
		i.stop.cause = cause
		row.recordRefusal(i.Revision, "the suspended instance was stopped: "+cause.Error(), now)
	}
	switch i.state {
	case idle:
		i.stopProcess()
	case suspended:
		row.state.stops.enqueue(i, now)
	default:
		i.abortWork()
	}
}

func (i *instance) releaseRetention() {
	if i.service.retained == i {
		i.service.retained = nil
	}
}

func (i *instance) stopProcess() {
	i.state = exiting
	i.service.state.addAction(Action{Kind: Stop, Instance: i.id, Cause: i.stop.cause})
}

func (i *instance) discard(cause error) {
	i.releaseRetention()
	i.state, i.stop.cause = exiting, cause
	i.service.state.addAction(Action{Kind: Discard, Instance: i.id, Cause: cause})
}

func (i *instance) remove() {
	row := i.service
	row.instances = slices.DeleteFunc(row.instances, func(other *instance) bool { return other == i })
	delete(row.state.instances, i.id)
	row.state.marks.recordRun(row.key)
	row.state.stops.handleExit(i)
}
