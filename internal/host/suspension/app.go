package suspension

import (
	"context"
	"fmt"
	"strings"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core/suspension"
	"cirrus.example/cirrus/internal/host/logs"
)

const (
	// deliveryTimeout bounds the time in which a resumed app handles its peers' data and its timers.
	deliveryTimeout = time.Second
	maxReasonLength = 300 // in characters
)

// app holds the process or the image of one instance of the state, across all its sleeps.
type app struct {
	manager *Manager
	id      suspension.ID

	// Guarded by Manager.mutex.
	lastTurn turn
	abort    context.CancelFunc // ends the latest Save or Deliver

	// The remaining fields belong to the goroutine whose turn it is.
	Identity
	spec         driver.RestoreSpec // resumes the instance without requests
	redactor     logs.Redactor
	releaseFiles func()
	idleTime     time.Time
	// drains has the Instance.DrainConnections that have not completed. A wake that aborts a save leaves one.
	drains []func(context.Context)
	// owner receives the result of handOver, and is nil afterwards.
	owner        chan bool
	process      driver.Instance
	suspended    driver.Suspended // nil unless the app has an image
	cost         driver.SuspensionCost
	isStopLogged bool
}

// turn is exclusive access to an app. It begins when the previous turn has ended, so actions run in the state's order.
type turn struct {
	begun <-chan struct{}
	ended chan struct{}
}

func newApp(m *Manager, id suspension.ID) *app {
	created := &app{manager: m, id: id, lastTurn: turn{ended: make(chan struct{})}}
	close(created.lastTurn.ended)
	return created
}

func (a *app) addTurnLocked() turn {
	a.lastTurn = turn{begun: a.lastTurn.ended, ended: make(chan struct{})}
	return a.lastTurn
}

func (a *app) executeLocked(action suspension.Action) {
	if action.Kind == suspension.Abort {
		a.abort()
		return
	}
	current := a.addTurnLocked()
	ctx, cancel := context.WithCancel(context.Background())
	a.abort = cancel
	go func() {
		defer close(current.ended)
		defer cancel()
		<-current.begun
		switch action.Kind {
		case suspension.Save:
			a.saveProcess(ctx, current)
		case suspension.Deliver:
			a.deliverEvent(ctx)
		case suspension.ResumeForStop:
			a.resumeForStop(action.Cause)
		case suspension.Disconnect:
			a.suspended.ShutDownConnections()
		case suspension.Stop:
			a.stopProcess(action.Cause)
		case suspension.Discard:
			a.discardImage(action.Cause)
		default:
		}
	}()
}

func (a *app) getSuspender() driver.Suspender { return a.process.(driver.Suspender) }

func (a *app) setOrigin(identity Identity, spec driver.RestoreSpec, redactor logs.Redactor) {
	spec.OnCreated, spec.OnOverdueWork = nil, nil
	a.Identity, a.spec, a.redactor = identity, spec, redactor
}

// handOver ends the turn of the app's owner, and waits until a later turn has called answerOwner.
func (a *app) handOver(ownerTurn turn, releaseFiles func()) (isTakenOver bool) {
	owner := make(chan bool, 1)
	a.owner, a.releaseFiles, a.idleTime = owner, releaseFiles, time.Now()
	close(ownerTurn.ended)
	return <-owner
}

// answerOwner returns false if the manager has taken the app over earlier.
func (a *app) answerOwner(isTakenOver bool) (hasOwner bool) {
	if hasOwner = a.owner != nil; hasOwner {
		a.owner <- isTakenOver
		a.owner = nil
	}
	return hasOwner
}

// reassign gives the running process to a wake.
func (a *app) reassign(spec driver.RestoreSpec) {
	a.answerOwner(true)
	process, releaseFiles := a.getSuspender(), a.releaseFiles
	process.Reassign(spec)
	go func() {
		<-process.Exited()
		releaseFiles()
	}()
}

// stopProcess leaves the signal to an owner that still waits. Otherwise the app first handles its peers' data.
func (a *app) stopProcess(cause error) {
	defer a.remove()
	if a.answerOwner(false) {
		<-a.process.Exited()
		return
	}
	a.logStop(cause)
	a.waitForDelivery(a.manager.ctx)
	a.process.Stop(a.ShutdownTimeout)
	<-a.process.Exited()
	a.manager.countEvent("stopped")
	a.releaseFiles()
}

func (a *app) waitForDelivery(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, deliveryTimeout)
	defer cancel()
	a.getSuspender().WaitUntilIdle(ctx)
}

func (a *app) logStop(cause error) {
	if cause != nil && !a.isStopLogged {
		a.isStopLogged = true
		a.manager.config.Logs.AppendMessage(a.ServiceIdentity, a.Revision, fmt.Sprintf("stopping suspended instance %s: %v", a.Name, cause))
	}
}

// remove follows the exit of the process.
func (a *app) remove() {
	a.manager.updateState(func(now time.Duration) {
		a.manager.state.RemoveInstance(a.id, now)
		delete(a.manager.apps, a.id)
	})
}

// formatError removes secrets, since err can quote names that the app chose.
func formatError(redactor logs.Redactor, err error) string {
	text := redactor.Redact(err.Error())
	return fmt.Sprintf("%.*s", maxReasonLength, strings.ToValidUTF8(text, "\uFFFD"))
}

func (m *Manager) blockRevision(identity Identity, reason string, duration time.Duration) {
	m.updateState(func(now time.Duration) {
		m.state.BlockRevision(identity.ServiceKey, identity.Revision, reason, duration, now)
	})
}
