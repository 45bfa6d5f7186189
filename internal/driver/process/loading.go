//go:build linux

package process

import (
	"context"
	"time"
)

// An app that loads on a timer is quiescent meanwhile, and the build sees its status 503 only on the paths
// that it probes. A request is never replayed, so each first response with that status instead delays the
// first request of later boots by loadingDelayStep, up to maxLoadingDelay.
const (
	loadingDelayStep = 5 * time.Second
	maxLoadingDelay  = 10 * time.Second
)

// RecordUnavailableStart implements driver.Inspector.
func (i *instance) RecordUnavailableStart() {
	// A resumed instance has a snapshot of its own, which starts no other instance.
	if source, exists := i.origin.spec.Snapshot.(*snapshot); exists {
		source.unavailableStartCount.Add(1)
	}
}

// waitForLoadingTimers precedes the last wait of a boot. ctx ends at the boot timeout.
func (i *instance) waitForLoadingTimers(ctx context.Context) {
	source, exists := i.origin.spec.Snapshot.(*snapshot)
	if !exists || source.unavailableStartCount.Load() == 0 {
		return
	}
	delay := min(time.Duration(source.unavailableStartCount.Load())*loadingDelayStep, maxLoadingDelay)
	i.log.writeNotice("an earlier boot answered its first request with status 503, so requests wait for " + delay.String() + "; set a readiness path to avoid that")
	select {
	case <-ctx.Done():
	case <-time.After(delay):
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
