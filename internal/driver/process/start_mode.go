//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
)

// reportHazard records a reason why clones could behave differently from booted
// instances; hazard may be nil. It returns the build's first hazard, or nil if
// the user has asked for clones regardless.
func (b *build) reportHazard(hazard error) error {
	b.hazard = cmp.Or(b.hazard, hazard)
	if b.spec.StartMode == driver.StartClone {
		return nil
	}
	return b.hazard
}

// findOpenConnection returns a hazard if the app has an outbound connection, which no clone can have.
func findOpenConnection(box *sandbox.Sandbox) error {
	if destinations := box.ReadEgressActivity().Destinations; len(destinations) > 0 {
		return fmt.Errorf("the app has an open connection to %s", destinations[0])
	}
	return nil
}

func (b *build) describeCloneDecision() driver.StartDecision {
	decision := driver.StartDecision{Mode: driver.StartClone, Reason: "all of the app's state can be cloned"}
	if b.spec.StartMode == driver.StartClone {
		decision.Reason = "start_mode is clone"
	}
	if b.hazard != nil {
		decision.Reason += ", although " + b.hazard.Error()
	}
	return decision
}

// canFallBackToBoot reports whether cloneError, a hazard or a failure to save or
// restore the app, selects driver.StartBoot. A host that lacks resources fails
// the build instead, so that another host can make the snapshot.
func (b *build) canFallBackToBoot(ctx context.Context, cloneError error) bool {
	isHostFailure := ctx.Err() != nil || b.pool.HasFailed() || errors.Is(cloneError, driver.ErrNoCapacity) || sandbox.IsExhausted(cloneError)
	return b.spec.StartMode != driver.StartClone && !isHostFailure
}

// writeBootOutput writes the boot plan and tests it. app is the build's instance, or nil if that has ended.
func (b *build) writeBootOutput(ctx context.Context, app *instance, reason error) (err error) {
	if appFailure, isAppFailure := errors.AsType[*driver.BuildError](reason); isAppFailure {
		reason = appFailure.Cause
	}
	b.plan.Reason = reason.Error()
	if err := writeBootPlan(b.spec.OutputPath, b.spec.EncryptionKey, &b.plan); err != nil {
		return err
	}
	if app != nil && !b.plan.hasProbePath() {
		// A wake sends its first request earlier in the boot than app can show.
		app.killAndWait()
		app = nil
	}
	if app == nil {
		if app, err = b.driver.startFromBootPlan(ctx, b.newTrialSpec(b.spec.OutputPath)); err != nil {
			return attributeToApp(err)
		}
		defer app.killAndWait()
		b.bootDuration = time.Since(app.createTime)
	}
	if b.spec.OnWakeMeasured != nil {
		b.spec.OnWakeMeasured(b.bootDuration)
	}
	if err := app.runAfterRestoreHook(ctx); err != nil {
		return attributeToApp(err)
	}
	b.isTrialUnavailable = !b.plan.hasProbePath() && probeUnavailable(ctx, app)
	return nil
}

// probeUnavailable reports whether app answers defaultProbePath with status 503.
// The user did not ask for this request, so it must have no effect outside the sandbox.
func probeUnavailable(ctx context.Context, app *instance) bool {
	ctx, cancel := context.WithTimeout(ctx, recordingTimeout)
	defer cancel()
	app.sandbox.BlockUploads()
	eventCount := app.sandbox.ReadEgressActivity().EventCount
	go func() {
		// A handler that uses a connection has accepted the request, and will get no reply.
		pollUntil(ctx, func() bool { return app.sandbox.ReadEgressActivity().EventCount != eventCount })
		cancel()
	}()
	return errors.Is(app.newClient().sendRequest(ctx, http.MethodGet, defaultProbePath), errUnavailable)
}
