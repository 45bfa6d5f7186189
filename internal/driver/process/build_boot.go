//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
)

// trialSaveTimeout bounds the attempts to save an app whose connections are in use.
const trialSaveTimeout = 5 * time.Second

// writeBootOutput writes the boot plan, which holds no memory of the app, and offers an instance for suspension.
// app is the build's first instance.
func (b *build) writeBootOutput(ctx context.Context, app *instance) error {
	if err := app.runAfterRestoreHook(ctx); err != nil {
		return attributeToApp(err)
	}
	b.plan.Reason = "start_mode is " + string(b.spec.StartMode)
	if b.unfinishedWork != nil {
		b.plan.Reason += "; " + b.unfinishedWork.Error()
	}
	var obstacle error
	if b.spec.StartMode == driver.StartAuto {
		var err error
		if obstacle, err = b.findSuspensionObstacle(ctx, app); err != nil {
			return err
		}
	}
	if obstacle != nil {
		b.plan.Reason += "; not suspended: " + obstacle.Error()
	}
	if err := writeBootPlan(b.spec.OutputPath, b.spec.EncryptionKey, &b.plan); err != nil {
		return err
	}
	isOffered := b.spec.OfferInstance != nil && obstacle == nil
	if isOffered && b.resumeDuration > 0 {
		b.reportWake(b.resumeDuration)
	} else {
		b.reportWake(b.bootDuration)
	}
	if !isOffered {
		return ctx.Err()
	}
	return b.offerInstance(ctx, app)
}

// findSuspensionObstacle tests isolated copies of app. It returns why app cannot be saved now or would misbehave
// after a sleep, and in the latter case sets b.plan.FailsAfterSleep. err is a failure of the host.
//
// An app with outbound connections is stopped before the trials, because it may hold a lock for which a wake waits.
func (b *build) findSuspensionObstacle(ctx context.Context, app *instance) (obstacle, err error) {
	err = b.saveCopy(ctx, app)
	if err != nil || app.HasOutboundConnection() {
		b.stopInstance(app)
	}
	if err == nil {
		b.resumeDuration = b.probeCopy(ctx)
		if b.sleepHazard == nil {
			err = b.checkLongSleep(ctx)
		}
		b.sleepHazard = cmp.Or(b.sleepHazard, err) // An image that does not restore would lose the instance.
	}
	if err != nil && b.isHostFailure(ctx, err) {
		return nil, err
	}
	b.plan.FailsAfterSleep = b.sleepHazard != nil
	if isTransient(err) { // The next instance may be idle.
		err = nil
	}
	obstacle = cmp.Or(b.sleepHazard, err)
	if appFailure, isAppFailure := errors.AsType[*driver.BuildError](obstacle); isAppFailure {
		obstacle = appFailure.Cause
	}
	return obstacle, nil
}

// isHostFailure reports whether err must fail the build, so that another host can make the snapshot.
func (b *build) isHostFailure(ctx context.Context, err error) bool {
	return ctx.Err() != nil || b.pool.HasFailed() || errors.Is(err, driver.ErrNoCapacity) || sandbox.IsExhausted(err)
}

// saveCopy is saveCheckpoint for an app that may have connections. Only an isolated trial may restore the image.
func (b *build) saveCopy(ctx context.Context, app *instance) (err error) {
	awaited := make(chan struct{})
	if app.HasOutboundConnection() {
		close(awaited) // A wake may be waiting for the app's locks.
	}
	retries, cancel := context.WithTimeout(ctx, trialSaveTimeout)
	defer cancel()
	pollUntil(retries, func() bool {
		startTime := time.Now()
		err = b.saveCheckpoint(ctx, app.sandbox, &checkpoint.Suspension{
			CheckAbort:       func() error { return cmp.Or(ctx.Err(), b.driver.checkPause(startTime)) },
			Awaited:          awaited,
			VerifyConnection: func(_, _ netip.AddrPort, _ []byte) error { return nil },
		}, b.findPatches)
		return !isTransient(err)
	})
	return err
}

// offerInstance calls OfferInstance with app, or with a second boot if app is stopping.
func (b *build) offerInstance(ctx context.Context, app *instance) (err error) {
	spec := b.newTrialSpec(b.spec.OutputPath)
	spec.Log = b.logChunk
	if slices.Contains(b.stopping, app) {
		b.waitForStops()
		if app, err = b.bootWithOptionalAgent(ctx, spec, b.prepareSecondBoot); err != nil {
			return err
		}
		defer b.stopInstance(app)
		if err := app.runAfterRestoreHook(ctx); err != nil {
			return attributeToApp(err)
		}
	} else { // The first boot precedes the build's measurements.
		b.plan.copyMeasurements(app.snapshot.manifest)
		app.origin.sources = newSourceBaseline(b.plan.SourceDirectories)
	}
	spec.Log = b.spec.Log
	b.spec.OfferInstance(app, spec)
	return nil
}

func (b *build) prepareSecondBoot(ctx context.Context, app *instance) error {
	if err := b.plan.waitUntilServing(ctx, app); err != nil {
		return err
	}
	ctx, cancel := b.plan.applyBootTimeout(ctx)
	defer cancel()
	return b.warmUpApp(ctx, app)
}

// findOpenConnection describes an outbound connection of the app, or returns nil.
func findOpenConnection(box *sandbox.Sandbox) error {
	if destinations := box.ReadEgressActivity().Destinations; len(destinations) > 0 {
		return fmt.Errorf("the app has an open connection to %s", destinations[0])
	}
	return nil
}
