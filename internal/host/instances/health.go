package instances

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core"
	"cirrus.example/cirrus/internal/host/forwarder/silence"
)

// An instance that has responded to nothing since a request timed out may be
// deadlocked or slow. It counts as deadlocked early if it uses no CPU and has not
// even reacted to the close of that request, and otherwise only after much more evidence.
const (
	healthCheckInterval = time.Second

	minDeadlockDuration     = 15 * time.Second
	minDeadlockTimeoutCount = 5
	maxSilenceDuration      = time.Minute
	maxSilenceTimeoutCount  = 20

	// unacceptedSampleCount samples in a row exclude a connection that has only just arrived.
	unacceptedSampleCount = 2
	maxAcceptPollInterval = 250 * time.Millisecond
)

var errNotListening = errors.New("the app has closed its listener")

// healthState counts checks, not elapsed time, so that a pause of the machine is no evidence against an instance.
type healthState struct {
	silenceNumber   int64
	silenceDuration time.Duration

	isAccepting        bool
	unacceptedDuration time.Duration // since the first request
	unacceptedCount    int
}

// monitorHealth returns when the instance has exited or must stop. A healthy instance has no timer after its first check.
func (s *Shell) monitorHealth(ctx context.Context, i *instance) {
	health := healthState{isAccepting: i.suspension.HasRunBefore()} // Only checkSilence may end an instance with that state.
	timer, isTimerActive := time.NewTimer(healthCheckInterval), true
	defer timer.Stop()
	defer func() { // The select below is random if the instance's end directly follows its first response.
		select {
		case responseTime := <-i.endpoint.FirstResponse():
			s.recordWake(i, responseTime)
		default:
		}
	}()
	for {
		select {
		case <-ctx.Done():
			return
		case <-i.process.Exited():
			s.metrics.crashes.Inc()
			s.config.Telemetry.CountCrash(i.getSource())
			if !i.endpoint.HasResponded() {
				i.suspension.RecordEarlyExit()
				i.files.Snapshot.HasLastRestoreFailed.Store(true)
			}
			return
		case responseTime := <-i.endpoint.FirstResponse():
			s.recordWake(i, responseTime)
		case <-i.endpoint.SilenceStarted():
		case <-timer.C:
			isTimerActive = false
			s.checkAccepting(i, &health)
			s.checkSilence(i, &health)
		}
		if !isTimerActive && (!health.isAccepting || i.endpoint.GetSilence().TimeoutCount > 0) {
			isTimerActive = true
			timer.Reset(healthCheckInterval)
		}
	}
}

// checkAccepting stops a new instance that has accepted no connection within the wake timeout of its first request.
func (s *Shell) checkAccepting(i *instance, health *healthState) {
	health.isAccepting = health.isAccepting || i.endpoint.HasResponded()
	if health.isAccepting || i.endpoint.CountRequests() == 0 {
		return
	}
	health.unacceptedDuration += healthCheckInterval
	if health.unacceptedDuration <= s.config.Core.Gate.WakeTimeout-unacceptedSampleCount*healthCheckInterval {
		return
	}
	dialCount := i.endpoint.CountDials() // This must precede the sample of the queue.
	counts, err := i.process.CountConnections()
	if err != nil || counts.AcceptedCount > 0 || counts.QueuedCount == 0 {
		health.isAccepting = true
		return
	}
	health.unacceptedCount++
	// A reset removes an accepted connection from AcceptedCount, but leaves an unaccepted one in QueuedCount.
	// An overflow of the accept queue also looks like an accept, which leaves the instance to checkSilence.
	mayHaveAccepted := dialCount > int64(counts.QueuedCount)
	if mayHaveAccepted || i.process.IsAwaitingReply() { // An overdue timer can block an event loop in a slow query.
		health.unacceptedCount = 0
	}
	if health.unacceptedCount < unacceptedSampleCount || s.isStarved(i.process) {
		return
	}
	i.files.Snapshot.HasLastRestoreFailed.Store(true)
	s.CallCore(func(core *core.Core, now time.Duration) { core.FailHungRestore(i.id, now) })
	s.recordHang(i, s.newAcceptTimeoutError().Error())
}

// isStarved reports an app that is still working, and has had too little CPU to be called hung.
func (s *Shell) isStarved(process driver.Instance) bool {
	return process.IsBusy() && process.ReadCPUTime() < s.config.Core.Gate.WakeTimeout
}

func (s *Shell) newAcceptTimeoutError() error {
	return fmt.Errorf("the app accepted no connection within %v", s.config.Core.Gate.WakeTimeout)
}

// waitUntilAccepting opens a connection without a request, and returns when the app has accepted it.
func (s *Shell) waitUntilAccepting(ctx context.Context, process driver.Instance) error {
	socket, err := process.Connect()
	if err != nil {
		return err
	}
	defer syscall.Close(socket)
	for waited, interval := time.Duration(0), time.Millisecond; ; waited, interval = waited+interval, min(2*interval, maxAcceptPollInterval) {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-process.Exited():
			return fmt.Errorf("the instance ended before it accepted a connection: %w", process.ExitError())
		case <-time.After(interval):
		}
		switch counts, err := process.CountConnections(); {
		case err != nil || counts.ListenerCount == 0:
			if waited >= maxAcceptPollInterval { // until then, an exit may yet give a better reason
				return cmp.Or(err, errNotListening)
			}
		case counts.QueuedCount == 0:
			return nil
		case waited >= s.config.Core.Gate.WakeTimeout && !s.isStarved(process) && !process.IsAwaitingReply():
			return s.newAcceptTimeoutError()
		}
	}
}

func (s *Shell) checkSilence(i *instance, health *healthState) {
	period, isRetired := i.endpoint.GetSilence(), false
	if !health.addSilenceSample(period, i.process.IsBusy) {
		return
	}
	s.CallCore(func(core *core.Core, now time.Duration) { isRetired = core.RetireHungInstance(i.id, now) })
	if isRetired {
		s.recordHang(i, fmt.Sprintf("%d requests timed out, and none got a response for %v", period.TimeoutCount, health.silenceDuration))
	}
}

// addSilenceSample is called once per healthCheckInterval, and reports whether the instance is hung.
func (h *healthState) addSilenceSample(period silence.Period, isBusy func() bool) bool {
	if period.Number != h.silenceNumber {
		h.silenceNumber, h.silenceDuration = period.Number, 0
	}
	h.silenceDuration += healthCheckInterval
	if period.TimeoutCount >= maxSilenceTimeoutCount && h.silenceDuration >= maxSilenceDuration {
		return true
	}
	return period.TimeoutCount >= minDeadlockTimeoutCount && h.silenceDuration >= minDeadlockDuration && period.IgnoresClose && !isBusy()
}

func (s *Shell) recordHang(i *instance, reason string) {
	s.metrics.hangs.Inc()
	s.config.Logs.AppendMessage(i.serviceIdentity, i.revision, fmt.Sprintf("instance %s is retired: %s", i.name, reason))
}
