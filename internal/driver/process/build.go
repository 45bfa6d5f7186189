//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/reseed"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/rootfs"
	"cirrus.example/cirrus/internal/driver/snapshot/checkpoint"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

// build is one call of BuildSnapshot.
type build struct {
	driver *Driver
	spec   driver.BuildSpec
	output outputTail
}

// BuildSnapshot implements driver.Driver.
func (d *Driver) BuildSnapshot(ctx context.Context, spec driver.BuildSpec) error {
	if err := validateSpec(&spec); err != nil {
		return &driver.BuildError{Cause: err}
	}
	pool, err := d.admitSandbox()
	if err != nil {
		return err
	}
	descriptor, err := d.layers.createTemporaryFile(spec.OutputPath)
	if err != nil {
		return classifyError(fmt.Errorf("create the checkpoint file: %w", err))
	}
	defer unix.Close(descriptor)
	checkpointPath := fmt.Sprintf("/proc/self/fd/%d", descriptor)

	b := &build{driver: d, spec: spec}
	if err = b.createCheckpoint(ctx, pool, checkpointPath); err == nil {
		err = b.writeOutput(ctx, checkpointPath)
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

func (b *build) createCheckpoint(ctx context.Context, pool *sandbox.Pool, path string) error {
	if needsJavaAgent(&b.spec) {
		err := b.bootAndCheckpoint(ctx, pool, addJavaAgent(b.spec.Command), path)
		if err == nil || !javaAgentRefusal.MatchString(b.output.String()) {
			return err
		}
		b.logChunk([]byte("cirrus: this JVM cannot load the warm-up agent; starting it again without the agent\n"))
	}
	return b.bootAndCheckpoint(ctx, pool, b.spec.Command, path)
}

func (b *build) bootAndCheckpoint(ctx context.Context, pool *sandbox.Pool, command []string, path string) error {
	limits := applyDefaultLimits(b.spec.Limits)
	box, err := pool.CreateBootSandbox(limits)
	if err != nil {
		return classifyError(err)
	}
	waitForOutput := forwardOutput(box.Output(), b.logChunk)
	running, reportExit := context.WithCancelCause(ctx)
	exited := make(chan struct{})
	go func() {
		reportExit(box.Wait())
		close(exited)
	}()
	defer func() {
		box.SendSignal(unix.SIGKILL)
		<-exited
		waitForOutput()
		box.Release()
	}()

	upper, err := box.MountApp(ctx, []string{b.spec.ArtifactDirectory})
	if err != nil {
		return classifyError(err)
	}
	defer upper.Close()
	if err := box.Boot(ctx, command, buildEnvironment(b.spec.Environment, limits)); err != nil {
		return attributeToApp(err)
	}
	if err = warmUpApp(running, box, &b.spec); err == nil {
		waitUntilQuiescent(box)
	}
	if running.Err() != nil {
		err = fmt.Errorf("%w before it was ready", context.Cause(running))
	} else if err == nil {
		err = b.saveCheckpoint(ctx, box, upper, path)
	}
	return attributeToApp(err)
}

func (b *build) saveCheckpoint(ctx context.Context, box *sandbox.Sandbox, upper *os.Root, path string) error {
	initPID, err := box.ReadInitPID()
	if err != nil {
		return err
	}
	manifest := &manifest{Version: sandboxVersion, AfterRestorePath: b.spec.AfterRestorePath, UsesH2C: b.spec.UsesH2C}
	return checkpoint.Save(ctx, checkpoint.Options{
		InitPID:            initPID,
		Port:               appPort,
		Path:               path,
		ScratchDirectories: []string{rootfs.ScratchDirectory},
		WhileStopped: func(processes []checkpoint.StoppedProcess) ([]image.Patch, error) {
			for _, process := range processes {
				manifest.PIDs = append(manifest.PIDs, process.PID)
			}
			if slices.Contains(b.spec.Environment, reseed.DisablingVariable) {
				return nil, nil
			}
			return reseed.FindPatches(ctx, processes)
		},
		WriteAttachment: func(output io.Writer) error { return writeAttachment(output, manifest, upper) },
	})
}
