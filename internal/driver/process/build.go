//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/procstat"
	"cirrus.example/cirrus/internal/driver/reseed"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// build is one boot of an app, and the snapshot that results from it.
type build struct {
	driver *Driver
	pool   *sandbox.Pool
	spec   driver.BuildSpec
	// checkpointPath is a temporary file for the image without a working set.
	checkpointPath string
	output         outputTail
	plan           bootPlan
	hazard         error // see reportHazard
	// bootDuration is the time until the latest boot could have received a request.
	bootDuration time.Duration
	// readyTime is when the first boot passed its readiness check.
	readyTime time.Time
	// unavailablePath is the result of findUnavailablePath.
	unavailablePath string
	// hasBootTraffic means that the first boot used the network.
	hasBootTraffic bool
	// stopping has the instances that stopInstance has sent SIGTERM.
	stopping []*instance
}

// BuildSnapshot implements driver.Driver.
func (d *Driver) BuildSnapshot(ctx context.Context, spec driver.BuildSpec) error {
	if err := validateSpec(&spec); err != nil {
		return &driver.BuildError{Cause: err}
	}
	pool, err := d.getPool()
	if err != nil {
		return err
	}
	descriptor, err := d.layers.createTemporaryFile()
	if err != nil {
		return classifyError(fmt.Errorf("create the checkpoint file: %w", err))
	}
	defer unix.Close(descriptor)
	newBuild := func(loadingPath string) *build {
		return &build{driver: d, pool: pool, spec: spec, checkpointPath: fmt.Sprintf("/proc/self/fd/%d", descriptor), plan: bootPlan{
			Command: spec.Command, Environment: spec.Environment, Secrets: spec.Secrets, ReadinessPath: spec.ReadinessPath, AfterRestorePath: spec.AfterRestorePath,
			UsesH2C: spec.UsesH2C, BootTimeout: cmp.Or(spec.BootTimeout, defaultBootTimeout), LoadingPath: loadingPath,
		}}
	}

	b := newBuild("")
	if err = b.createSnapshot(ctx); err == nil && b.unavailablePath != "" {
		// The app was waiting for a timer, which looks like quiescence. Only its responses show the end of its boot.
		b = newBuild(b.unavailablePath)
		if err = b.createSnapshot(ctx); errors.Is(err, errNotLoading) {
			err = nil // the first snapshot is still in place
		}
	}
	var appFailure *driver.BuildError
	switch {
	case err == nil:
		return nil
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case pool.HasFailed():
		return errors.New("the host's sandboxes were killed during the build")
	case errors.As(err, &appFailure):
		appFailure.Output = b.output.String()
	}
	return err
}

func validateSpec(spec *driver.BuildSpec) error {
	if len(spec.Command) == 0 || spec.Command[0] == "" {
		return errors.New("the command is empty")
	}
	if strings.ContainsRune(strings.Join(slices.Concat(spec.Command, spec.Environment), ""), 0) {
		return errors.New("the command or environment contains a NUL byte")
	}
	for _, path := range append([]string{spec.ReadinessPath, spec.AfterRestorePath}, spec.WarmupPaths...) {
		if _, err := url.ParseRequestURI(path); path != "" && (err != nil || path[0] != '/') {
			return fmt.Errorf("request path %q is not a URL path that starts with /", path)
		}
	}
	return nil
}

// attributeToApp returns err as a failure of the app, unless the host lacks resources.
func attributeToApp(err error) error {
	if err == nil || errors.Is(err, driver.ErrNoCapacity) {
		return err
	}
	if sandbox.IsExhausted(err) {
		return classifyError(err)
	}
	return &driver.BuildError{Cause: err}
}

func (b *build) logChunk(chunk []byte) {
	b.output.writeChunk(chunk)
	if b.spec.Log != nil {
		b.spec.Log(chunk)
	}
}

// createSnapshot writes an image of the app if it can be cloned, and otherwise a boot plan.
func (b *build) createSnapshot(ctx context.Context) error {
	if b.spec.StartMode == driver.StartBoot {
		b.hazard = errors.New(cmp.Or(b.spec.BootReason, "start_mode is boot"))
	}
	releaseMemory, err := b.driver.capacity.reserveMemory(applyDefaultLimits(b.spec.Limits).MemoryBytes / unmeasuredFootprintDivisor)
	if err != nil {
		return err
	}
	app, err := b.bootWithOptionalPreload(ctx)
	releaseMemory()
	if err != nil {
		return err
	}
	isDetached := false
	defer func() {
		if isDetached {
			b.detachStops()
		} else {
			b.waitForStops()
		}
	}()
	defer b.stopInstance(app)
	b.plan.FootprintBytes = measureFootprint(app.sandbox)
	connectionHazard := findOpenConnection(app.sandbox)
	b.plan.NeedsHookAtEachWake = b.spec.AfterRestorePath != "" && connectionHazard == nil && !b.isBootChosen()
	if hazard := b.reportHazard(connectionHazard); hazard != nil {
		if err := b.checkRunningAppSleep(ctx, app); err != nil {
			return err
		}
		return b.writeBootOutput(ctx, app, hazard)
	}
	err = attributeToApp(b.saveCheckpoint(ctx, app.sandbox, nil, b.findPatches))
	b.stopInstance(app)
	if hazard := b.reportHazard(nil); hazard != nil {
		if err := b.checkBootedAppSleep(ctx, err); err != nil {
			return err
		}
		return b.writeBootOutput(ctx, app, hazard)
	}
	if err == nil {
		err = b.writeOutput(ctx, b.checkpointPath)
	}
	if err == nil {
		err = b.measureWake(ctx)
	}
	if err != nil && b.canFallBackToBoot(ctx, err) {
		return b.writeBootOutput(ctx, app, err)
	}
	isDetached = err == nil && b.spec.IsAwaited && b.unavailablePath == ""
	return err
}

// stopInstance starts the shutdown of an instance that has the real network, and so may hold
// a job, a lock or buffered writes. A build kills only instances that never had that network.
func (b *build) stopInstance(app *instance) {
	app.Stop(app.getShutdownTimeout())
	b.stopping = append(b.stopping, app)
}

// waitForStops precedes each further boot, and each change of an image that an instance may still read.
func (b *build) waitForStops() {
	for _, app := range b.stopping {
		<-app.exited
	}
}

// detachStops lets the shutdowns outlast the build.
func (b *build) detachStops() {
	for _, app := range b.stopping {
		app.log.replaceSink(func([]byte) {})
	}
}

func (b *build) bootApp(ctx context.Context) (*instance, error) {
	spec := b.newTrialSpec("")
	spec.Log = b.logChunk
	return b.bootWithOptionalAgent(ctx, spec, b.prepareApp)
}

// bootWithOptionalAgent is Driver.bootInstance with the Java agent, if the app needs it and can load it.
func (b *build) bootWithOptionalAgent(ctx context.Context, spec driver.RestoreSpec, prepare func(context.Context, *instance) error) (*instance, error) {
	options := restoreOptions{omitsMACAddress: spec.SnapshotPath == "" && b.reportHazard(nil) == nil}
	if needsJavaAgent(&b.spec) {
		planWithAgent := b.plan
		planWithAgent.Command = addJavaAgent(b.spec.Command)
		app, err := b.driver.bootInstance(ctx, &planWithAgent, spec, options, prepare)
		if err == nil || !javaAgentRefusal.MatchString(b.output.String()) {
			return app, err
		}
		b.logChunk([]byte("cirrus: this JVM cannot load the warm-up agent; starting it again without the agent\n"))
	}
	return b.driver.bootInstance(ctx, &b.plan, spec, options, prepare)
}

// patchFinder is checkpoint.Options.WhileStopped with a context.
type patchFinder func(context.Context, []checkpoint.StoppedProcess) ([]image.Patch, error)

// saveCheckpoint writes b.checkpointPath despite any hazard, since trials need the image in both
// start modes. The app keeps running, but cannot be saved again if suspension is nil.
func (b *build) saveCheckpoint(ctx context.Context, box *sandbox.Sandbox, suspension *checkpoint.Suspension, findPatches patchFinder) error {
	initPID, err := box.ReadInitPID()
	if err != nil {
		return err
	}
	upper, err := box.OpenUpperDirectory()
	if err != nil {
		return err
	}
	defer upper.Close()
	manifest := &manifest{Version: sandboxVersion, AfterRestorePath: b.spec.AfterRestorePath, UsesH2C: b.spec.UsesH2C}
	manifest.IsForkingServer, manifest.FootprintBytes = b.plan.IsForkingServer, b.plan.FootprintBytes
	manifest.IsNeverQuiescent, manifest.HasEventLoop = b.plan.IsNeverQuiescent, b.plan.HasEventLoop
	var sources sourceVersions
	return checkpoint.Save(ctx, checkpoint.Options{
		InitPID:            initPID,
		Port:               appPort,
		Path:               b.checkpointPath,
		Key:                b.spec.EncryptionKey,
		Descriptors:        b.driver.descriptors,
		Project:            b.spec.Project,
		ScratchDirectories: []string{rootfs.ScratchDirectory},
		ResetsConnections:  b.spec.StartMode == driver.StartClone,
		PauseGuard:         box.PauseGuard,
		IsGuardBusy:        box.IsGuardBusy,
		BeforeParentsRun:   box.RenewHeartbeatFiles,
		Suspension:         suspension,
		LeavesRunning:      true,
		WhileStopped: func(processes []checkpoint.StoppedProcess) ([]image.Patch, error) {
			manifest.ConnectionCount = len(box.ReadEgressActivity().Destinations)
			manifest.PIDs = nil // of an attempt that a TransientError ended
			for _, process := range processes {
				manifest.PIDs = append(manifest.PIDs, process.PID)
			}
			// A timer may have opened a connection since the app was quiescent.
			_ = b.reportHazard(findOpenConnection(box))
			if b.plan.Reason == "" { // Later images are only for trials.
				if sources, err = b.driver.findSystemSources(ctx, processes); err != nil {
					return nil, err
				}
				b.plan.SourceDirectories = sources.listDirectories()
			}
			return findPatches(ctx, processes)
		},
		WriteAttachment: func(output io.Writer) error {
			manifest.IsLayerConfidential = !hasOnlyBytecode(upper.FS(), b.spec.ArtifactDirectory)
			manifest.Start = b.describeCloneDecision()
			if b.reportHazard(nil) != nil {
				manifest.AfterRestorePath = "" // The image stands for a suspended instance, which gets no such request.
			}
			return writeAttachment(output, storedManifest{
				manifest: *manifest, Secrets: []byte(newSecretList(b.spec.Secrets)), Hostname: box.Hostnames().AtBoot, SystemSources: sources,
			}, upper)
		},
	})
}

// findPatches records the hazards in the app's memory, and returns the patches of its clones.
func (b *build) findPatches(ctx context.Context, processes []checkpoint.StoppedProcess) ([]image.Patch, error) {
	statReaders, err := procstat.Inspect(ctx, processes)
	if err != nil {
		return nil, err
	}
	monitorHazard, err := findEventLoopMonitor(ctx, processes)
	if err != nil {
		return nil, err
	}
	_ = b.reportHazard(cmp.Or(statReaders.Hazard, monitorHazard))
	b.plan.FailsAfterSleep = statReaders.Hazard != nil || monitorHazard != nil
	if slices.Contains(b.spec.Environment, reseed.DisablingVariable) {
		return statReaders.Patches, nil
	}
	var found reseed.Result
	if b.reportHazard(nil) == nil {
		found, err = reseed.FindPatches(ctx, processes)
	} else { // An app that boots needs no reseeding, and may hold a lock until the end of this search.
		found.Hazard, err = reseed.FindFixedRateTimer(ctx, processes)
		found.HasFixedRateTimer = found.Hazard != nil
	}
	if err != nil && (isTransient(err) || !b.canFallBackToBoot(ctx, err)) {
		return nil, err
	}
	b.plan.FailsAfterSleep = b.plan.FailsAfterSleep || found.HasFixedRateTimer
	if b.reportHazard(cmp.Or(err, found.Hazard)) != nil {
		found.Patches = nil
	}
	return append(found.Patches, statReaders.Patches...), nil
}

func isTransient(err error) bool {
	_, isTransient := errors.AsType[*checkpoint.TransientError](err)
	return isTransient
}
