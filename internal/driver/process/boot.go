//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
)

// minQuiescenceTimeout bounds the wait for the code that follows listen() in an app that is never quiescent.
const minQuiescenceTimeout = 250 * time.Millisecond

// A background boot yields to wakes during the first 1/yieldTimeoutDivisor of its timeout, which leaves most of it to the app.
const yieldTimeoutDivisor = 8

// startFromBootPlan returns a booted instance that is ready for requests.
func (d *Driver) startFromBootPlan(ctx context.Context, spec driver.RestoreSpec) (*instance, error) {
	plan, err := readBootPlan(spec.SnapshotPath, spec.EncryptionKey)
	if err != nil {
		return nil, err
	}
	booted, upper, err := d.bootInstance(ctx, plan, spec, plan.waitUntilServing)
	if appFailure, isAppFailure := errors.AsType[*driver.BuildError](err); isAppFailure {
		return nil, fmt.Errorf("%w: %w", driver.ErrRestoreFailed, appFailure.Cause)
	} else if err != nil {
		return nil, err
	}
	upper.Close()
	return booted, nil
}

// bootInstance runs the app's command and then prepare, whose context ends if
// the app exits. upper receives the app's changes to its directory, and the
// caller closes it. A failure of the app is a *driver.BuildError. spec has no
// SnapshotPath in the boot from which a build makes the snapshot.
func (d *Driver) bootInstance(ctx context.Context, plan *bootPlan, spec driver.RestoreSpec,
	prepare func(context.Context, *instance) error,
) (booted *instance, upper *os.Root, err error) {
	pool, err := d.admitSandbox()
	if err != nil {
		return nil, nil, err
	}
	limits := applyDefaultLimits(spec.Limits)
	var box *sandbox.Sandbox
	if spec.SnapshotPath == "" {
		box, err = pool.CreateBootSandbox(limits)
	} else {
		box, err = pool.Acquire(ctx, limits)
	}
	if err != nil {
		return nil, nil, classifyError(err)
	}
	if upper, err = box.MountApp(ctx, []string{spec.ArtifactDirectory}); err != nil {
		box.Discard()
		return nil, nil, classifyError(err)
	}
	booted = d.newInstance(box, &snapshot{manifest: &manifest{AfterRestorePath: plan.AfterRestorePath, UsesH2C: plan.UsesH2C, IsForkingServer: plan.IsForkingServer}}, spec, restoreOptions{})
	var bootError error
	go booted.supervise(func() error {
		if spec.IsBackground {
			defer time.AfterFunc(plan.BootTimeout/yieldTimeoutDivisor, func() { booted.setBackground(false) }).Stop()
		}
		if bootError = box.Boot(ctx, plan.Command, buildEnvironment(plan.Environment, limits)); bootError == nil {
			bootError = booted.completeBoot(ctx, prepare)
		}
		return bootError
	})
	select {
	case <-booted.restored:
	case <-booted.exited:
	}
	if bootError != nil {
		upper.Close()
		return nil, nil, attributeToApp(bootError)
	}
	return booted, upper, nil
}

func (i *instance) completeBoot(ctx context.Context, prepare func(context.Context, *instance) error) error {
	running, reportExit := context.WithCancelCause(ctx)
	defer reportExit(nil)
	go func() { reportExit(i.waitForSandbox()) }()
	err := prepare(running, i)
	if running.Err() != nil {
		return fmt.Errorf("%w before it was ready", context.Cause(running))
	}
	for pid := range i.sandbox.ListProcesses() {
		i.snapshot.manifest.PIDs = append(i.snapshot.manifest.PIDs, pid)
	}
	return err
}

// waitUntilServing repeats the waits that the build found necessary. An app that
// is ready, but outlasts them, gets its requests as it would in a container.
func (p *bootPlan) waitUntilServing(ctx context.Context, app *instance) error {
	ctx, cancel := p.applyBootTimeout(ctx)
	defer cancel()
	if err := p.waitUntilReady(ctx, app); err != nil || p.ReadinessPath != "" {
		return err
	}
	if p.LoadingPath != "" {
		_, _ = app.newClient().requestUntilAvailable(ctx, p.LoadingPath)
		return nil
	}
	app.waitForLoadingTimers(ctx)
	ctx, cancel = context.WithTimeout(ctx, cmp.Or(p.QuiescenceTimeout, minQuiescenceTimeout))
	defer cancel()
	_ = waitUntilQuiescent(ctx, app.sandbox, shortIdleSampleCount)
	return nil
}
