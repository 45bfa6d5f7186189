//go:build linux

package process

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
	"cirrus.example/cirrus/internal/driver/snapshot/plan"
	"cirrus.example/cirrus/internal/driver/snapshot/workingset"
)

const (
	// recordingTimeout bounds the requests whose page accesses are recorded.
	recordingTimeout = 2 * time.Second
	// recordedRequestCount is above one because the pages differ from one request to the next (journal 151).
	recordedRequestCount = 3
	// maxRecordedPathCount bounds the instances that a build starts to record them.
	maxRecordedPathCount   = 8
	trialQuiescenceTimeout = 3 * time.Second
)

var errTrialExited = errors.New("the app exited right after a restore")

// writeOutput writes the snapshot with the working set of a first request, and
// verifies that the result restores.
func (b *build) writeOutput(ctx context.Context, checkpointPath string) error {
	err := b.recordWorkingSet(ctx, checkpointPath, listRecordedRequests(&b.spec))
	if errors.Is(err, errTrialExited) {
		// An app that a request ends is still deployable.
		err = b.recordWorkingSet(ctx, checkpointPath, [][]string{nil})
	}
	if err != nil {
		return err
	}
	return b.runTrial(ctx, b.spec.OutputPath, restoreOptions{isolatesEgress: b.spec.AfterRestorePath == ""}, func(trial *instance) error {
		ctx, cancel := context.WithTimeout(ctx, trialQuiescenceTimeout)
		defer cancel()
		_ = waitUntilQuiescent(ctx, trial.sandbox, shortIdleSampleCount) // only an exit fails the trial
		if trial.hasRootEnded(trial.sandbox.ListProcesses()) {
			return describeTrialExit(trial)
		}
		return nil
	})
}

// addTrialResult copies an attachment, and adds to its manifest what only a trial of its image could show.
func (b *build) addTrialResult(output io.Writer, input io.Reader) error {
	reader := bufio.NewReader(input)
	decoded, _, err := decodeManifest(reader)
	if err != nil {
		return err
	}
	decoded.HasTimerIO, decoded.Start = b.plan.HasTimerIO, b.describeCloneDecision()
	if err := json.NewEncoder(output).Encode(decoded); err != nil {
		return err
	}
	_, err = reader.WriteTo(output)
	return err
}

// listRecordedRequests returns the paths to request from each recorded instance. A wake waits only for
// its first request, and one instance that served all warm-up requests would have used most of its heap.
func listRecordedRequests(spec *driver.BuildSpec) (requests [][]string) {
	if len(spec.WarmupPaths) == 0 {
		return [][]string{slices.Repeat([]string{cmp.Or(spec.ReadinessPath, defaultProbePath)}, recordedRequestCount)}
	}
	isListed := map[string]bool{}
	for _, path := range spec.WarmupPaths {
		if len(requests) < maxRecordedPathCount && !isListed[path] {
			requests, isListed[path] = append(requests, []string{path}), true
		}
	}
	return requests
}

func (b *build) recordWorkingSet(ctx context.Context, checkpointPath string, requests [][]string) error {
	source, err := image.OpenUnverified(checkpointPath, b.spec.EncryptionKey)
	if err != nil {
		return err
	}
	recorder, err := workingset.NewRecorder(source)
	if err != nil {
		return err
	}
	recorder.EditAttachment = b.addTrialResult
	b.recordOverdueTimers(ctx, checkpointPath, recorder)
	for _, paths := range requests {
		if err := b.recordInstance(ctx, checkpointPath, paths, recorder); err != nil {
			return err
		}
	}
	return recorder.WriteImage(b.spec.OutputPath)
}

// recordOverdueTimers records what the app does after a sleep, without a request. The trial has no
// egress, because it runs timers early. checkLongSleep reports an app that fails in it.
func (b *build) recordOverdueTimers(ctx context.Context, checkpointPath string, recorder *workingset.Recorder) {
	const timeAsleep, duration = 10 * time.Minute, 5 * time.Millisecond
	options := restoreOptions{mode: plan.Recording, disablesEgress: true, addedTimeAsleep: timeAsleep}
	_ = b.runTrial(ctx, checkpointPath, options, func(trial *instance) error {
		time.Sleep(duration)
		initPID, err := trial.sandbox.ReadInitPID()
		if err != nil {
			return err
		}
		return recorder.AddInstance(initPID)
	})
	recorder.MarkCommon()
}

func (b *build) recordInstance(ctx context.Context, checkpointPath string, paths []string, recorder *workingset.Recorder) error {
	// The user did not ask for a default request, so it must have no effect outside the trial.
	options := restoreOptions{mode: plan.Recording, disablesEgress: !hasConfiguredRequest(&b.spec)}
	// As in a wake, the first request is sent during the restore, so it reaches the same worker.
	return b.startTrial(ctx, checkpointPath, options, func(trial *instance) error {
		requestContext, cancel := context.WithTimeout(ctx, recordingTimeout)
		defer cancel()
		for _, path := range paths {
			_ = trial.newClient().sendRequest(requestContext, http.MethodGet, path) // a failed request touches pages too
		}
		if err := waitUntilResumed(ctx, trial); err != nil {
			return err
		}
		initPID, err := trial.sandbox.ReadInitPID()
		if err == nil {
			err = recorder.AddInstance(initPID)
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
		ArtifactDirectory: b.spec.ArtifactDirectory, Image: b.spec.Image, Limits: b.spec.Limits, Log: b.output.writeChunk, IsBackground: true,
		ShutdownTimeout: b.spec.ShutdownTimeout,
	}
}

func waitUntilResumed(ctx context.Context, trial *instance) error {
	err := trial.waitRestored(ctx)
	select {
	case <-trial.restored: // A request may have ended the app since.
		<-trial.sandbox.Resumed()
		return nil
	default:
		return attributeToApp(err)
	}
}

// runTrial restores the snapshot at path, calls inspect and ends the instance.
func (b *build) runTrial(ctx context.Context, path string, options restoreOptions, inspect func(*instance) error) error {
	return b.startTrial(ctx, path, options, func(trial *instance) error {
		if err := waitUntilResumed(ctx, trial); err != nil {
			return err
		}
		return inspect(trial)
	})
}

// startTrial is runTrial, but calls inspect while the restore may be in progress.
func (b *build) startTrial(ctx context.Context, path string, options restoreOptions, inspect func(*instance) error) error {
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
	if options.hasNetwork() {
		defer b.stopInstance(trial)
	} else {
		defer trial.killAndWait()
	}
	return inspect(trial)
}
