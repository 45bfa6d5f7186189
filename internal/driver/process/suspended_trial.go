//go:build linux

package process

import (
	"context"
	"sync/atomic"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// A suspended instance gets a trial when it has slept for minSleepBeforeTrial, if by then its age has doubled
	// since its last trial or maxTrialInterval has passed. So frequent sleeps cost few trials.
	minSleepBeforeTrial = 10 * time.Second
	maxTrialInterval    = time.Hour
	// defaultSuspendedTrialTimeout counts from the suspension. An idle service may have no process 60 s after its idle timeout.
	defaultSuspendedTrialTimeout = 45 * time.Second
)

// trialSchedule is shared by all generations of an instance.
type trialSchedule struct {
	startTime time.Time
	dueAge    atomic.Int64 // a time.Duration since startTime
}

func (s *trialSchedule) isDueWithin(delay time.Duration) bool {
	return time.Since(s.startTime)+delay >= time.Duration(s.dueAge.Load())
}

func (s *trialSchedule) recordTrial() {
	age := time.Since(s.startTime)
	s.dueAge.Store(int64(age + min(age, maxTrialInterval)))
}

// scheduleSleepTrial repeats the build's trial of a long sleep with a copy of s, since a request may have started
// a timer. The copy gets no request, and its output, files and outbound data are discarded. takeKey cancels the trial.
func (s *suspendedInstance) scheduleSleepTrial(origin driver.RestoreSpec, onHazard func(error)) {
	if !s.trials.isDueWithin(minSleepBeforeTrial) {
		return
	}
	spec := driver.RestoreSpec{
		Project: origin.Project, ArtifactDirectory: origin.ArtifactDirectory, Limits: origin.Limits,
		SnapshotPath: s.images.latest.path, EncryptionKey: s.key, Log: func([]byte) {},
	}
	ctx, cancel := context.WithTimeout(context.Background(), s.driver.suspendedTrialTimeout)
	timer := time.AfterFunc(minSleepBeforeTrial, func() {
		defer cancel()
		if hazard := s.findSleepHazard(ctx, spec); hazard != nil {
			onHazard(hazard)
		}
	})
	s.cancelTrial = func() {
		timer.Stop()
		cancel()
	}
}

func (s *suspendedInstance) findSleepHazard(ctx context.Context, spec driver.RestoreSpec) error {
	s.driver.suspendedTrialMutex.Lock()
	defer s.driver.suspendedTrialMutex.Unlock()
	if ctx.Err() != nil {
		return nil
	}
	spec.IsBackground = true
	hazard, err := sleepTrial{s.driver, &s.snapshot, spec, restoreOptions{isolatesEgress: true}}.findTimerHazard(ctx)
	if err != nil {
		return nil // The next generation gets the trial.
	}
	s.trials.recordTrial()
	s.images.latest.evictFromPageCache()
	return hazard
}
