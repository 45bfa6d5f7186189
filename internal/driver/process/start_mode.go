//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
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

// writeBootOutput writes the boot plan and tests it. app is the build's first instance, which may be stopping.
func (b *build) writeBootOutput(ctx context.Context, app *instance, reason error) (err error) {
	if appFailure, isAppFailure := errors.AsType[*driver.BuildError](reason); isAppFailure {
		reason = appFailure.Cause
	}
	b.plan.Reason = reason.Error()
	b.measureLoadingDelay(ctx, app)
	// Without a probe path, a wake sends its first request earlier in the boot than app can show.
	needsBoot := slices.Contains(b.stopping, app) || !b.plan.hasProbePath()
	if needsBoot {
		b.stopInstance(app)
		b.waitForStops()
	}
	if err := writeBootPlan(b.spec.OutputPath, b.spec.EncryptionKey, &b.plan); err != nil {
		return err
	}
	app.origin.sources = newSourceBaseline(b.plan.SourceDirectories)
	spec := b.newTrialSpec(b.spec.OutputPath)
	if needsBoot {
		if app, err = b.bootWithOptionalAgent(ctx, spec, b.plan.waitUntilServing); err != nil {
			return err
		}
		defer b.stopInstance(app)
		b.bootDuration = time.Since(app.createTime)
	}
	if b.spec.OnWakeMeasured != nil {
		b.spec.OnWakeMeasured(b.bootDuration)
	}
	if err := app.runAfterRestoreHook(ctx); err != nil {
		return attributeToApp(err)
	}
	b.unavailablePath = ""
	canSave := b.plan.hasProbePath() || b.probeBootedApp(ctx, app)
	if b.spec.OfferInstance == nil || !canSave || b.unavailablePath != "" || b.plan.FailsAfterSleep || b.plan.NeedsHookAtEachWake {
		return ctx.Err()
	}
	if needsBoot && b.spec.StartMode != driver.StartBoot {
		// These warm-ups run no code of the app, and the first resume would otherwise wait for them.
		if !hasConfiguredRequest(&b.spec) {
			app.newClient().warmUpNodeServer(ctx)
		}
		runJavaAgent(ctx, app.sandbox)
	}
	spec.Log = b.spec.Log
	b.spec.OfferInstance(app, spec)
	return nil
}
