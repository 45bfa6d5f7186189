//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/workingset"
)

const (
	// recordingTimeout bounds the requests whose page accesses are recorded.
	recordingTimeout = 2 * time.Second
	// recordedRequestCount is above one because the pages differ from one request to the next (journal 151).
	recordedRequestCount   = 3
	trialQuiescenceTimeout = 3 * time.Second
)

var errTrialExited = errors.New("the app exited right after a restore")

// writeOutput writes the snapshot with the working set of a first request, and
// verifies that the result restores.
func (b *build) writeOutput(ctx context.Context, checkpointPath string) error {
	paths := b.spec.WarmupPaths
	if len(paths) == 0 {
		paths = slices.Repeat([]string{cmp.Or(b.spec.ReadinessPath, defaultProbePath)}, recordedRequestCount)
	}
	err := b.recordWorkingSet(ctx, checkpointPath, paths)
	if errors.Is(err, errTrialExited) {
		// An app that a request ends is still deployable.
		err = b.recordWorkingSet(ctx, checkpointPath, nil)
	}
	if err != nil {
		return err
	}
	err = b.runTrial(ctx, b.spec.OutputPath, restoreOptions{}, func(trial *instance) error {
		ctx, cancel := context.WithTimeout(ctx, trialQuiescenceTimeout)
		defer cancel()
		_ = waitUntilQuiescent(ctx, trial.sandbox, shortIdleSampleCount) // only an exit fails the trial
		if trial.hasRootEnded(trial.sandbox.ListProcesses()) {
			return describeTrialExit(trial)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return b.checkLongSleep(ctx)
}

func (b *build) recordWorkingSet(ctx context.Context, checkpointPath string, paths []string) error {
	return b.runTrial(ctx, checkpointPath, restoreOptions{mode: plan.Recording}, func(trial *instance) error {
		ctx, cancel := context.WithTimeout(ctx, recordingTimeout)
		defer cancel()
		if !hasConfiguredRequest(&b.spec) {
			// The user did not ask for this request, so it must have no effect outside the trial.
			trial.sandbox.DisableEgress()
		}
		for _, path := range paths {
			err := trial.newClient().sendRequest(ctx, http.MethodGet, path) // a failed request touches pages too
			if errors.Is(err, errUnavailable) && !hasConfiguredRequest(&b.spec) {
				b.isTrialUnavailable = true
			}
		}
		initPID, err := trial.sandbox.ReadInitPID()
		if err == nil {
			err = workingset.Optimize(trial.snapshot.getImage(b.newTrialSpec(checkpointPath)), initPID, b.spec.OutputPath)
		}
		if err != nil && trial.IsCrashing() {
			return describeTrialExit(trial)
		}
		return err
	})
}

func describeTrialExit(trial *instance) error {
	select {
	case <-trial.exited:
		return attributeToApp(fmt.Errorf("%w: %w", errTrialExited, trial.ExitError()))
	case <-time.After(recordingTimeout): // only a worker has ended
		return attributeToApp(errTrialExited)
	}
}

func (b *build) newTrialSpec(snapshotPath string) driver.RestoreSpec {
	return driver.RestoreSpec{
		Project: b.spec.Project, SnapshotPath: snapshotPath, EncryptionKey: b.spec.EncryptionKey,
		ArtifactDirectory: b.spec.ArtifactDirectory, Limits: b.spec.Limits, Log: b.output.writeChunk,
	}
}

// runTrial restores the snapshot at path, calls inspect and kills the instance.
func (b *build) runTrial(ctx context.Context, path string, options restoreOptions, inspect func(*instance) error) error {
	source, err := b.driver.openSnapshot(path, b.spec.EncryptionKey)
	if err != nil {
		return err
	}
	defer source.Close()
	source.metadata.Realtime -= int64(options.addedTimeAsleep)
	spec := b.newTrialSpec(path)
	spec.Snapshot = source
	trial, err := b.driver.restoreInstance(ctx, spec, options)
	if err != nil {
		return attributeToApp(err)
	}
	defer trial.killAndWait()
	if err := trial.waitRestored(ctx); err != nil {
		return attributeToApp(err)
	}
	<-trial.sandbox.Resumed()
	return inspect(trial)
}
