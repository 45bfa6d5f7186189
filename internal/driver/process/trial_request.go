//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync"
	"time"
)

// A build sends one request to a trial instance, to report the time of a wake and to warn of a server error.

func (b *build) getTrialPath() string {
	return cmp.Or(cmp.Or(b.spec.WarmupPaths...), b.spec.ReadinessPath, defaultProbePath)
}

func (b *build) reportWake(duration time.Duration) {
	if b.spec.OnWakeMeasured != nil {
		b.spec.OnWakeMeasured(duration)
	}
}

// trialResponse is the result of sendTrialRequest.
type trialResponse struct {
	// wakeDuration is the time from the instance's creation to the end of the response, or zero without one.
	wakeDuration time.Duration
	// failure describes a server error or an exit of the app.
	failure error
}

func (b *build) sendTrialRequest(ctx context.Context, trial *instance) (response trialResponse) {
	ctx, cancel := context.WithTimeout(ctx, recordingTimeout)
	defer cancel()
	path := b.getTrialPath()
	err := trial.newClient().sendRequest(ctx, http.MethodGet, path)
	status, hasStatus := errors.AsType[statusError](err)
	if err == nil || hasStatus {
		response.wakeDuration = time.Since(trial.createTime)
	}
	switch {
	case status >= http.StatusInternalServerError:
		response.failure = fmt.Errorf("a trial instance answered GET %s with %w", path, status)
	case response.wakeDuration == 0 && ctx.Err() == nil && trial.IsCrashing():
		response.failure = fmt.Errorf("a trial instance exited during GET %s", path)
	}
	return response
}

func (b *build) reportTrialFailure(failure error) {
	if failure != nil && b.spec.OnWarning != nil {
		b.spec.OnWarning(failure.Error() + "; set readiness_path to make such a deploy wait or fail")
	}
}

// measureCloneWake sends the trial request to a clone of the finished snapshot.
func (b *build) measureCloneWake(ctx context.Context) error {
	if b.spec.OnWakeMeasured == nil && b.spec.OnWarning == nil {
		return nil
	}
	var response trialResponse
	// The user did not ask for a default request, so it must have no effect outside the trial.
	options := restoreOptions{disablesEgress: !hasConfiguredRequest(&b.spec)}
	err := b.runTrial(ctx, b.spec.OutputPath, options, func(trial *instance) error {
		if response = b.sendTrialRequest(ctx, trial); response.wakeDuration > 0 {
			b.reportWake(response.wakeDuration)
			b.driver.addResidentPages(trial)
		}
		return nil
	})
	if response.failure != nil && options.disablesEgress {
		b.probeCopy(ctx) // A refused connection may have caused the failure.
	} else {
		b.reportTrialFailure(response.failure)
	}
	return err
}

// probeCopy sends the trial request to an isolated instance of b.checkpointPath, and returns the duration
// of that wake, or zero if the restore fails. A handler that uses the network gets no reply there,
// so its response proves nothing, and only the restore counts.
func (b *build) probeCopy(ctx context.Context) (wakeDuration time.Duration) {
	source, err := b.driver.openSnapshot(b.checkpointPath, b.spec.EncryptionKey)
	if err != nil {
		return 0
	}
	defer source.Close()
	trial := sleepTrial{driver: b.driver, source: source, spec: b.newTrialSpec(b.checkpointPath)}
	_ = trial.inspectWake(ctx, noSleepOffset, 0, func(isolated *instance) { // checkLongSleep reports a failed restore.
		wakeDuration = time.Since(isolated.createTime)
		eventCount := isolated.sandbox.ReadEgressActivity().EventCount
		hasTraffic := func() bool { return isolated.sandbox.ReadEgressActivity().EventCount != eventCount }
		ctx, cancel := context.WithCancel(ctx)
		var watcher sync.WaitGroup
		defer watcher.Wait()
		defer cancel()
		watcher.Go(func() {
			pollUntil(ctx, hasTraffic)
			cancel()
		})
		if response := b.sendTrialRequest(ctx, isolated); !hasTraffic() {
			wakeDuration = cmp.Or(response.wakeDuration, wakeDuration)
			b.reportTrialFailure(response.failure)
		}
	})
	return wakeDuration
}
