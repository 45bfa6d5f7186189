//go:build linux

package process

import (
	"context"
	"errors"
	"net/http"

	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// The user did not ask for the requests of this file, so only isolated instances get them.

func skipPatches(context.Context, []checkpoint.StoppedProcess) ([]image.Patch, error) {
	return nil, nil
}

// probeBootedApp sets b.unavailablePath from a copy of app, and reports whether app can still be suspended.
func (b *build) probeBootedApp(ctx context.Context, app *instance) (canSave bool) {
	err := b.saveCopy(ctx, app, skipPatches)
	canSave = err == nil || isTransient(err)
	if err == nil {
		err = b.probeCheckpoint(ctx)
	}
	if err != nil && !b.hasBootTraffic { // Such an app boots in the same way without the network.
		isolated, err := b.driver.bootInstance(ctx, &b.plan, b.newTrialSpec(b.spec.OutputPath), restoreOptions{isolatesEgress: true}, b.plan.waitUntilServing)
		if err == nil {
			defer isolated.killAndWait()
			b.unavailablePath = b.findUnavailablePath(ctx, isolated)
		}
	}
	return canSave
}

// probeCheckpoint sets b.unavailablePath from an instance of b.checkpointPath.
func (b *build) probeCheckpoint(ctx context.Context) error {
	source, err := b.driver.openSnapshot(b.checkpointPath, b.spec.EncryptionKey)
	if err != nil {
		return err
	}
	defer source.Close()
	trial := sleepTrial{driver: b.driver, source: source, spec: b.newTrialSpec(b.checkpointPath)}
	return trial.inspectWake(ctx, noSleepOffset, 0, func(isolated *instance) { b.unavailablePath = b.findUnavailablePath(ctx, isolated) })
}

// findUnavailablePath returns a path that has the status 503 because the app is still loading, or "".
func (b *build) findUnavailablePath(ctx context.Context, isolated *instance) string {
	ctx, cancel := context.WithTimeout(ctx, recordingTimeout)
	defer cancel()
	eventCount := isolated.sandbox.ReadEgressActivity().EventCount
	hasTraffic := func() bool { return isolated.sandbox.ReadEgressActivity().EventCount != eventCount }
	// A handler that uses a connection has accepted the request, and will get no reply.
	// But unless the instance has waited for quiescence, that traffic can belong to its boot.
	isQuiescent := b.plan.QuiescenceTimeout > 0
	if isQuiescent {
		go func() {
			pollUntil(ctx, hasTraffic)
			cancel()
		}()
	}
	isUnavailable := func(path string) bool {
		return errors.Is(isolated.newClient().sendRequest(ctx, http.MethodGet, path), errUnavailable)
	}
	switch {
	case !isUnavailable(defaultProbePath):
	case !hasTraffic():
		return defaultProbePath
	case !isQuiescent && isUnavailable(unroutedProbePath):
		return unroutedProbePath
	}
	return ""
}
