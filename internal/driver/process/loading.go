//go:build linux

package process

import (
	"cmp"
	"context"
	"time"
)

// An app that loads on a timer is quiescent meanwhile, and the build sees its status 503 only on the paths
// that it probes. A request is never replayed, so each first response with that status instead delays the
// first request of later boots by loadingDelayStep, up to maxLoadingDelay. The first such boot measures when
// the app last ran, and the others wait only twice that long.
const (
	loadingDelayStep = 5 * time.Second
	maxLoadingDelay  = 10 * time.Second
)

// RecordUnavailableStart implements driver.Inspector.
func (i *instance) RecordUnavailableStart() {
	// A resumed instance has a snapshot of its own, which starts no other instance.
	if source, exists := i.origin.spec.Snapshot.(*snapshot); exists {
		source.unavailableStartCount.Add(1)
		source.loadingDelay.Store(0)
	}
}

// waitForLoadingTimers precedes the last wait of a boot. ctx ends at the boot timeout.
func (i *instance) waitForLoadingTimers(ctx context.Context) {
	source, exists := i.origin.spec.Snapshot.(*snapshot)
	if !exists || source.unavailableStartCount.Load() == 0 {
		return
	}
	delay := min(time.Duration(source.unavailableStartCount.Load())*loadingDelayStep, maxLoadingDelay)
	measuredDelay := time.Duration(source.loadingDelay.Load())
	delay = min(delay, cmp.Or(measuredDelay, delay))
	i.log.writeNotice("an earlier boot answered its first request with status 503, so requests wait for " + delay.Round(time.Millisecond).String() + "; set a readiness path to avoid that")
	ctx, cancel := context.WithTimeout(ctx, delay)
	defer cancel()
	startTime, switchCount, activeDuration := time.Now(), -1, time.Duration(0)
	pollUntil(ctx, func() bool {
		if count := i.sandbox.CountVoluntarySwitches(); count != switchCount || i.IsBusy() {
			switchCount, activeDuration = count, time.Since(startTime)
		}
		return false
	})
	if measuredDelay == 0 && time.Since(startTime) >= delay-maxPollInterval {
		source.loadingDelay.Store(int64(2 * activeDuration))
	}
}

// waitForLoadingWork is waitForLoadingTimers for a clone, whose timers have expired during its sleep.
func (i *instance) waitForLoadingWork(ctx context.Context) {
	if i.snapshot.unavailableStartCount.Load() > 0 && i.waitRestored(ctx) == nil {
		ctx, cancel := context.WithTimeout(ctx, loadingDelayStep)
		defer cancel()
		i.WaitUntilIdle(ctx)
	}
}
