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
	b.isTrialUnavailable = !b.plan.hasProbePath() && b.probeUnavailable(ctx, app)
	if b.spec.OfferInstance != nil && !b.isTrialUnavailable && !b.plan.FailsAfterSleep {
		b.offerInstance(ctx, app)
	}
	return nil
}

// offerInstance takes the build's last instance. It replaces one that probeUnavailable has
// used, which could otherwise flush the effects of that request after it is resumed.
func (b *build) offerInstance(ctx context.Context, app *instance) {
	spec := b.newTrialSpec(b.spec.OutputPath)
	if !b.plan.hasProbePath() {
		app.sandbox.DisableEgress() // A blocked upload would keep its connection open.
		app.killAndWait()
		booted, upper, err := b.bootWithOptionalAgent(ctx, spec, b.prepareOfferedInstance)
		if err != nil {
			return // The first wake boots, and reports its own failure.
		}
		upper.Close()
		app = booted
		defer app.killAndWait()
		if app.runAfterRestoreHook(ctx) != nil {
			return
		}
	}
	spec.Log = b.spec.Log
	b.spec.OfferInstance(app, spec)
}

// prepareOfferedInstance adds the warm-ups that run no code of the app, which its first resume would otherwise wait for.
func (b *build) prepareOfferedInstance(ctx context.Context, app *instance) error {
	if err := b.plan.waitUntilServing(ctx, app); err != nil || b.spec.StartMode == driver.StartBoot {
		return err
	}
	app.newClient().warmUpNodeServer(ctx)
	runJavaAgent(ctx, app.sandbox)
	return nil
}

// probeUnavailable reports whether app answers defaultProbePath with status 503.
// The user did not ask for this request, so it must have no effect outside the sandbox.
func (b *build) probeUnavailable(ctx context.Context, app *instance) bool {
	ctx, cancel := context.WithTimeout(ctx, recordingTimeout)
	defer cancel()
	app.sandbox.BlockUploads()
	eventCount := app.sandbox.ReadEgressActivity().EventCount
	// A handler that uses a connection has accepted the request, and will get no reply.
	// But unless the instance has waited for quiescence, that traffic can belong to its boot.
	if b.plan.QuiescenceTimeout > 0 {
		go func() {
			pollUntil(ctx, func() bool { return app.sandbox.ReadEgressActivity().EventCount != eventCount })
			cancel()
		}()
	}
	return errors.Is(app.newClient().sendRequest(ctx, http.MethodGet, defaultProbePath), errUnavailable)
}
