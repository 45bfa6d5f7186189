//go:build linux

package process

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net/url"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/procstat"
	"cirrus.example/cirrus/internal/driver/reseed"
	"cirrus.example/cirrus/internal/driver/sandbox"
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
	// unfinishedWork is what the app was still doing when the build stopped waiting for quiescence.
	unfinishedWork error
	// sleepHazard is the first reason why the app would misbehave after a long sleep.
	sleepHazard error
	// cloneHazard is the first state that a clone loses or that cannot be reseeded.
	cloneHazard error
	// bootDuration is the time until the first boot could have received a request.
	bootDuration time.Duration
	// resumeDuration is the result of probeCopy.
	resumeDuration time.Duration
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
	spec.StartMode = cmp.Or(spec.StartMode, driver.StartAuto)
	b := &build{driver: d, pool: pool, spec: spec, checkpointPath: fmt.Sprintf("/proc/self/fd/%d", descriptor), plan: newBootPlan(&spec)}
	err = b.createSnapshot(ctx)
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
	if spec.Port < 0 || spec.Port > math.MaxUint16 {
		return fmt.Errorf("port %d is not between 1 and %d", spec.Port, math.MaxUint16)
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

// createSnapshot writes an image of the app in the mode driver.StartClone, and otherwise a boot plan.
func (b *build) createSnapshot(ctx context.Context) error {
	reservation, err := b.driver.capacity.reserveMemory(applyDefaultLimits(b.spec.Limits).MemoryBytes / unmeasuredFootprintDivisor)
	if err != nil {
		return err
	}
	app, err := b.bootWithOptionalPreload(ctx)
	reservation.releaseMemory()
	if err != nil {
		return explainCommandError(err, &b.spec)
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
	if b.spec.StartMode != driver.StartClone {
		return b.writeBootOutput(ctx, app)
	}
	err = b.writeCloneOutput(ctx, app)
	isDetached = err == nil && b.spec.IsAwaited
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
	if needsJavaAgent(&b.spec) {
		planWithAgent := b.plan
		planWithAgent.Command = addJavaAgent(b.spec.Command)
		app, err := b.driver.bootInstance(ctx, &planWithAgent, spec, prepare)
		if err == nil || !javaAgentRefusal.MatchString(b.output.String()) {
			return app, err
		}
		b.logChunk([]byte("cirrus: this JVM cannot load the warm-up agent; starting it again without the agent\n"))
	}
	return b.driver.bootInstance(ctx, &b.plan, spec, prepare)
}

// patchFinder is checkpoint.Options.WhileStopped with a context.
type patchFinder func(context.Context, []checkpoint.StoppedProcess) ([]image.Patch, error)

// saveCheckpoint writes b.checkpointPath. The app keeps running, but cannot be saved again if suspension is nil.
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
	manifest := &manifest{Version: sandboxVersion, UsesH2C: b.spec.UsesH2C, FootprintBytes: b.plan.FootprintBytes}
	manifest.Port, manifest.HasOwnRoot = b.spec.Port, b.spec.Image != nil
	b.plan.copyMeasurements(manifest)
	var sources sourceVersions
	return box.SaveCheckpoint(ctx, checkpoint.Options{
		InitPID:           initPID,
		Port:              manifest.getPort(),
		Path:              b.checkpointPath,
		Key:               b.spec.EncryptionKey,
		Descriptors:       b.driver.descriptors,
		Project:           b.spec.Project,
		ResetsConnections: b.spec.StartMode == driver.StartClone,
		PauseGuard:        box.PauseGuard,
		IsGuardBusy:       box.IsGuardBusy,
		BeforeParentsRun:  box.RenewHeartbeatFiles,
		Suspension:        suspension,
		LeavesRunning:     true,
		WhileStopped: func(processes []checkpoint.StoppedProcess) ([]image.Patch, error) {
			manifest.ConnectionCount = len(box.ReadEgressActivity().Destinations)
			manifest.PIDs = nil // of an attempt that a TransientError ended
			for _, process := range processes {
				manifest.PIDs = append(manifest.PIDs, process.PID)
			}
			b.cloneHazard = findOpenConnection(box)
			if sources, err = b.findSystemSources(ctx, processes); err != nil {
				return nil, err
			}
			b.plan.SourceDirectories = sources.listDirectories()
			return findPatches(ctx, processes)
		},
		WriteAttachment: func(output io.Writer) error {
			manifest.IsLayerConfidential = !hasOnlyBytecode(upper.FS(), b.spec.ArtifactDirectory) || manifest.HasOwnRoot
			if b.spec.StartMode == driver.StartClone { // Any other image stands for a suspended instance.
				manifest.Start, manifest.AfterRestorePath = b.describeCloneDecision(), b.spec.AfterRestorePath
			}
			return writeAttachment(output, storedManifest{
				manifest: *manifest, Secrets: []byte(newSecretList(b.spec.Secrets)), Hostname: box.Hostnames().AtBoot, SystemSources: sources,
			}, upper, box.IDs())
		},
	})
}

// findPatches sets b.sleepHazard from the app's memory, and returns the patches that every restore needs.
func (b *build) findPatches(ctx context.Context, processes []checkpoint.StoppedProcess) ([]image.Patch, error) {
	statReaders, err := procstat.Inspect(ctx, processes)
	if err != nil {
		return nil, err
	}
	monitorHazard, err := findEventLoopMonitor(ctx, processes)
	if err != nil {
		return nil, err
	}
	// After another error, such as that for an unknown JVM, the sleep trial decides.
	timerHazard, err := reseed.FindFixedRateTimer(ctx, processes)
	if isTransient(err) {
		return nil, err
	}
	b.sleepHazard = cmp.Or(statReaders.Hazard, monitorHazard, timerHazard)
	return statReaders.Patches, ctx.Err()
}

func isTransient(err error) bool {
	_, isTransient := errors.AsType[*checkpoint.TransientError](err)
	return isTransient
}
