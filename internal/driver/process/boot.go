//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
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
	plan.BootTimeout = cmp.Or(spec.BootTimeout, plan.BootTimeout)
	booted, err := d.bootInstance(ctx, plan, spec, plan.waitUntilServing)
	if appFailure, isAppFailure := errors.AsType[*driver.BuildError](err); isAppFailure {
		return nil, fmt.Errorf("%w: %w", driver.ErrRestoreFailed, appFailure.Cause)
	}
	if err == nil {
		booted.sandbox.RaiseListenBacklog(booted.getPort()) // All requests that have waited for the boot connect at once.
	}
	return booted, err
}

// bootInstance runs the app's command and then prepare, whose context ends if
// the app exits. A failure of the app is a *driver.BuildError, and follows the app's
// shutdown. spec has no SnapshotPath in the boot from which a build makes the snapshot.
func (d *Driver) bootInstance(ctx context.Context, plan *bootPlan, spec driver.RestoreSpec, prepare func(context.Context, *instance) error) (*instance, error) {
	source := &snapshot{secrets: newSecretList(plan.Secrets), manifest: &manifest{AfterRestorePath: plan.AfterRestorePath, UsesH2C: plan.UsesH2C}}
	source.manifest.Port = plan.Port
	plan.copyMeasurements(source.manifest)
	options := restoreOptions{startMethod: sandbox.StartByBoot}
	if spec.SnapshotPath == "" {
		options.startMethod, options.macAddress = sandbox.StartByBuildBoot, sandbox.NewMACAddress()
	}
	booted, err := d.createInstance(ctx, source, spec, options)
	if err != nil {
		return nil, err
	}
	booted.startMonitoring()
	environment := buildEnvironment(plan.Environment, booted.getPort(), spec)
	booted.origin.sources = newSourceBaseline(plan.SourceDirectories)
	var bootError error
	go booted.supervise(func() error {
		if spec.IsBackground {
			defer time.AfterFunc(plan.BootTimeout/yieldTimeoutDivisor, func() { booted.setBackground(false) }).Stop()
		}
		if bootError = booted.sandbox.Boot(ctx, plan.Command, environment); bootError == nil {
			bootError = booted.completeBoot(ctx, prepare)
			if bootError != nil { // An app can take jobs without ever being ready.
				booted.Stop(booted.getShutdownTimeout())
				_ = booted.waitForSandbox() // bootError is the cause
			}
		}
		return bootError
	})
	select {
	case <-booted.restored:
	case <-booted.exited:
	}
	if bootError != nil {
		return nil, attributeToApp(bootError)
	}
	return booted, nil
}

func (i *instance) completeBoot(ctx context.Context, prepare func(context.Context, *instance) error) error {
	running, reportExit := context.WithCancelCause(ctx)
	defer reportExit(nil)
	go func() { reportExit(i.waitForSandbox()) }()
	enableThrottle := i.sandbox.DisableLookupThrottle()
	err := prepare(running, i)
	enableThrottle()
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
	ctx, cancel = context.WithTimeout(ctx, cmp.Or(p.QuiescenceTimeout, minQuiescenceTimeout))
	defer cancel()
	_ = waitUntilQuiescent(ctx, app.sandbox, shortIdleSampleCount)
	return nil
}
