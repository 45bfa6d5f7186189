package suspension

import (
	"context"
	"errors"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core/suspension"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/model/naming"
)

// Identity describes an instance to Track.
type Identity struct {
	ServiceKey      string
	ServiceIdentity naming.ServiceIdentity
	Revision        naming.Revision
	Name            string
	SnapshotKey     string
	ShutdownTimeout time.Duration
}

func (i *Identity) buildSpec() suspension.Spec {
	return suspension.Spec{Service: i.ServiceKey, Revision: i.Revision, Contents: string(i.ServiceIdentity) + " " + i.SnapshotKey}
}

// Instance follows one instance of the gate. Its owner calls Start, and later End exactly once.
type Instance struct {
	// OnStartDelay, if set, is called before Start waits up to delay for a predecessor or another host's answer.
	OnStartDelay func(delay time.Duration)
	// BeforeRestore, if set, follows those waits and precedes a resume or a restore. It may block.
	BeforeRestore func()
	// DrainConnections, if set before End, precedes a save. It waits until the app has finished with its inbound connections.
	DrainConnections func(context.Context)

	manager  *Manager
	identity Identity
	mode     clusterv1.SuspendMode

	// Set by Start. The owner has turn until End.
	app                     *app // nil if Start has failed
	turn                    turn
	canSuspend              bool
	isResumed, hasRunBefore bool

	isMarked bool // the state knows that the instance gets no further request. Guarded by Manager.mutex.
}

// Track returns an instance that is about to start.
func (m *Manager) Track(identity Identity, mode clusterv1.SuspendMode) *Instance {
	return &Instance{manager: m, identity: identity, mode: mode}
}

// MayResume reports whether the service has a suspended instance for Start.
func (i *Instance) MayResume() bool {
	i.manager.mutex.Lock()
	defer i.manager.mutex.Unlock()
	return i.manager.state.MayResume(i.identity.buildSpec())
}

// Start resumes the service's suspended instance if it can, and otherwise calls driver.Driver.Restore.
func (i *Instance) Start(ctx context.Context, spec driver.RestoreSpec) (driver.Instance, error) {
	request := i.identity.buildSpec()
	request.IsSuspendable = checkStartDecision(i.mode, spec.Snapshot.GetStartDecision()) == nil
	request.ConnectedPredecessor = i.manager.findConnectedPredecessor(request.Service)
	start, err := i.manager.requestStart(request)
	if err != nil {
		return nil, err
	}
	defer start.close()
	for i.app == nil {
		step, err := start.waitForStep(ctx)
		if err == nil {
			err = i.executeStep(ctx, step, spec)
		}
		if err != nil {
			return nil, err
		}
	}
	return i.app.process, nil
}

func (m *Manager) findConnectedPredecessor(key string) suspension.ID {
	var process driver.Suspender
	m.mutex.Lock()
	id := m.state.FindLastInstance(key)
	if last := m.apps[id]; last != nil {
		process, _ = last.process.(driver.Suspender)
	}
	m.mutex.Unlock()
	if process == nil || !process.HasOutboundConnection() {
		return 0
	}
	return id
}

// executeStep sets i.app if the step has given the instance a process.
func (i *Instance) executeStep(ctx context.Context, step startStep, spec driver.RestoreSpec) (err error) {
	if step.Kind == suspension.DelayStart {
		if i.OnStartDelay != nil {
			i.OnStartDelay(step.Delay)
		}
		return nil
	}
	if i.BeforeRestore != nil {
		i.BeforeRestore()
	}
	<-step.turn.begun
	m, started := i.manager, step.app
	switch step.Kind {
	case suspension.Boot:
		if started.process, err = m.config.Driver.Restore(ctx, spec); err != nil {
			started.remove()
			return err
		}
	case suspension.Adopt:
		started.reassign(spec)
	default:
		if !started.resumeForWake(spec) {
			close(step.turn.ended)
			return nil
		}
	}
	started.setOrigin(i.identity, spec, logs.NewRedactor(spec.Snapshot.ListSecrets()))
	_, i.canSuspend = started.process.(driver.Suspender)
	i.app, i.turn = started, step.turn
	i.isResumed, i.hasRunBefore = step.Kind == suspension.Resume, step.Kind != suspension.Boot
	return nil
}

// MarkIdle reports that the gate stops the instance, which is healthy and has no request. From now
// on a wake takes it over. MarkIdle does no I/O, so the caller can order it before that wake.
func (i *Instance) MarkIdle() { i.markIdle(nil) }

// MarkUnhealthy replaces MarkIdle for an instance that must stop. symptom completes "the last idle instance" in the
// status.
func (i *Instance) MarkUnhealthy(symptom string) { i.markIdle(errors.New(symptom)) }

func (i *Instance) markIdle(symptom error) {
	i.manager.updateState(func(now time.Duration) {
		if i.canSuspend && !i.isMarked {
			i.isMarked = true
			i.manager.state.MarkIdle(i.app.id, symptom, now)
		}
	})
}

// IsResumed reports whether Start has resumed a suspended instance.
func (i *Instance) IsResumed() bool { return i.isResumed }

// HasRunBefore reports whether Start has resumed an instance, or has taken one over whose suspension it aborted.
func (i *Instance) HasRunBefore() bool { return i.hasRunBefore }

// RecordEarlyExit reports that the instance has exited before its first response.
func (i *Instance) RecordEarlyExit() {
	if i.isResumed {
		i.manager.blockRevision(i.identity, "a resumed instance exited before its first response", resumeFailureBackoff)
	}
}

// End suspends the instance if MarkIdle has selected it. If it returns true, the manager has taken
// over the process, and calls releaseFiles later. Otherwise the caller stops the process.
func (i *Instance) End(releaseFiles func()) (isTakenOver bool) {
	if i.app == nil {
		return false
	}
	i.manager.updateState(func(now time.Duration) {
		if !i.isMarked {
			i.isMarked = true
			i.manager.state.MarkExiting(i.app.id, now)
		}
	})
	if i.DrainConnections != nil {
		i.app.drains = append(i.app.drains, i.DrainConnections)
	}
	return i.app.handOver(i.turn, releaseFiles)
}
