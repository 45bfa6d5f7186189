//go:build linux

package process

import (
	"context"
	"time"
)

// loadingTrialDuration bounds the timers that count as a part of the boot.
const loadingTrialDuration = 3 * time.Second

// measureLoadingDelay sets b.plan.LoadingDelay if a timer starts I/O soon after app is ready. It runs isolated
// copies of app. The delay stays zero after a failed trial, and for an app with connections, whose locks a wake may need.
func (b *build) measureLoadingDelay(ctx context.Context, app *instance) {
	if b.plan.hasProbePath() {
		return
	}
	if b.isBootChosen() { // No sleep trial has saved an image.
		if app.HasOutboundConnection() || b.saveCopy(ctx, app, skipPatches) != nil {
			return
		}
	} else if !b.plan.HasTimerIO {
		return
	}
	source, err := b.driver.openSnapshot(b.checkpointPath, b.spec.EncryptionKey)
	if err != nil {
		return
	}
	defer source.Close()
	// A timer that is due later, as after a long warm-up, is not a part of the boot.
	age := time.Unix(0, source.metadata.Realtime).Sub(b.readyTime)
	remainingTime := loadingTrialDuration - age
	if source.manifest.ConnectionCount > 0 || remainingTime <= 0 {
		return
	}
	trial := sleepTrial{driver: b.driver, source: source, spec: b.newTrialSpec(b.checkpointPath)}
	if result, _ := trial.observeWake(ctx, remainingTime, remainingTime); !result.hasStartedIO {
		return
	}
	_ = trial.inspectWake(ctx, noSleepOffset, 0, func(isolated *instance) {
		ctx, cancel := context.WithTimeout(ctx, remainingTime)
		defer cancel()
		startTime := time.Now()
		if pollUntil(ctx, isolated.hasStartedIO) {
			// A boot may notice the listener sooner than the build did, so the delay has a margin.
			b.plan.LoadingDelay = min(age+time.Since(startTime), loadingTrialDuration) * 3 / 2
		}
	})
}
