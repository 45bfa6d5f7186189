//go:build linux

package process

import (
	"context"
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// minSleepBeforeTrial spares short sleeps the trial, and so bounds the ticks that an untested timer can replay.
	minSleepBeforeTrial = 10 * time.Second
	// defaultSuspendedTrialTimeout counts from the suspension. An idle service may have no process 60 s after its idle timeout.
	defaultSuspendedTrialTimeout = 45 * time.Second
)

// scheduleSleepTrial repeats the build's trial of a long sleep with a copy of s, since a request may have started
// a timer. The copy gets no request, and its output, files and outbound data are discarded. takeKey cancels the trial.
func (s *suspendedInstance) scheduleSleepTrial(origin driver.RestoreSpec, idleDuration time.Duration, onHazard func(error)) {
	spec := driver.RestoreSpec{
		Project: origin.Project, ArtifactDirectory: origin.ArtifactDirectory, Image: origin.Image, Limits: origin.Limits,
		SnapshotPath: s.images.latest.path, EncryptionKey: s.key, Log: func([]byte) {},
	}
	sleeping, cancel := context.WithCancel(context.Background())
	deadline := time.Now().Add(s.driver.suspendedTrialTimeout - idleDuration)
	timer := time.AfterFunc(minSleepBeforeTrial, func() {
		ctx, cancel := context.WithDeadline(sleeping, deadline)
		defer cancel()
		hazard, err := s.findSleepHazard(ctx, spec)
		if err != nil {
			hazard = fmt.Errorf("%w: %w", driver.ErrInconclusiveTrial, err)
		}
		if hazard != nil && sleeping.Err() == nil {
			onHazard(hazard)
		}
	})
	s.cancelTrial = func() {
		timer.Stop()
		cancel()
	}
}

func (s *suspendedInstance) findSleepHazard(ctx context.Context, spec driver.RestoreSpec) (hazard, err error) {
	if err := s.driver.suspendedTrialSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.driver.suspendedTrialSlots.Release(1)
	defer s.images.latest.evictFromPageCache()
	spec.IsBackground = true
	result, err := sleepTrial{driver: s.driver, source: &s.snapshot, spec: spec}.findTimerHazard(ctx)
	s.snapshot.trialResult.Store(&result)
	return result.hazard, err
}
