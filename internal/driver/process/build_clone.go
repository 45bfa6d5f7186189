//go:build linux

package process

import (
	"cmp"
	"context"
	"slices"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/reseed"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// writeCloneOutput saves app as the image from which every instance is restored, and tests that image.
func (b *build) writeCloneOutput(ctx context.Context, app *instance) error {
	err := attributeToApp(b.saveCheckpoint(ctx, app.sandbox, nil, b.findClonePatches))
	b.stopInstance(app)
	if err != nil {
		return err
	}
	if err := b.checkLongSleep(ctx); err != nil {
		return err
	}
	if err := b.writeOutput(ctx, b.checkpointPath); err != nil {
		return err
	}
	return b.measureCloneWake(ctx)
}

// findClonePatches is findPatches with the patches that reseed the app's random number generators.
func (b *build) findClonePatches(ctx context.Context, processes []checkpoint.StoppedProcess) ([]image.Patch, error) {
	patches, err := b.findPatches(ctx, processes)
	if err != nil || slices.Contains(b.spec.Environment, reseed.DisablingVariable) {
		return patches, err
	}
	found, err := reseed.FindPatches(ctx, processes)
	b.cloneHazard = cmp.Or(b.cloneHazard, found.Hazard)
	return append(found.Patches, patches...), err
}

// describeCloneDecision names the first known way in which a clone differs from a booted instance.
func (b *build) describeCloneDecision() driver.StartDecision {
	decision := driver.StartDecision{Mode: driver.StartClone, Reason: "start_mode is clone"}
	if hazard := cmp.Or(b.unfinishedWork, b.cloneHazard, b.sleepHazard); hazard != nil {
		decision.Reason += ", although " + hazard.Error()
	}
	return decision
}
