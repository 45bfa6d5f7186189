package instances

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/provision"
	"cirrus.example/cirrus/internal/host/telemetry"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
	"cirrus.example/cirrus/internal/util/background"
)

var errRevisionRemoved = errors.New("the revision has been removed")

// restoreInstance returns nil when the app runs. After an error no process and no handle remains.
func (s *Shell) restoreInstance(ctx context.Context, i *instance) (err error) {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	settings, isFound := s.config.Catalog.FindRevision(i.serviceKey, i.revision)
	if !isFound {
		return errRevisionRemoved
	}
	i.serviceIdentity = naming.FormatIdentity(i.serviceKey, settings.ServiceID)
	i.shutdownTimeout = cmp.Or(settings.ShutdownTimeout, driver.DefaultGracePeriod)
	i.files, err = s.config.Provisioner.Acquire(ctx, provision.Request{
		ServiceKey: i.serviceKey, Revision: i.revision, SnapshotKey: settings.SnapshotKey, ArtifactDigest: settings.ArtifactDigest,
	})
	if err != nil {
		return err
	}
	i.wake.filesTime, i.wake.resumeBackground = time.Now(), background.Pause()
	if start := i.files.Snapshot.Snapshot.GetStartDecision(); start.Mode == driver.StartBoot {
		now := s.lockCore()
		s.core.ReportBoot(i.id, cmp.Or(settings.BootTimeout, start.BootTimeout))
		s.unlockCore(now)
	}
	secretValues := i.files.Snapshot.Snapshot.ListSecrets()
	i.secrets = telemetry.NewSecrets(secretValues)
	i.output = s.config.Logs.NewWriter(i.serviceIdentity, i.revision, i.name, logs.NewRedactor(secretValues))
	project, _ := naming.SplitKey(i.serviceKey)
	i.suspension = s.config.Suspensions.Track(i.describeIdentity(), settings.SuspendMode)
	reportResume := func() {
		now := s.lockCore()
		s.core.ReportResume(i.id)
		s.unlockCore(now)
	}
	isDelayed := false
	i.suspension.BeforeRestore = func() {
		if isDelayed {
			isDelayed = false
			s.waitForWakeSlot(ctx, i)
		}
	}
	i.suspension.OnStartDelay = func(delay time.Duration) {
		isDelayed = true
		now := s.lockCore()
		s.core.ReportStartDelay(i.id, delay, now)
		s.unlockCore(now)
	}
	if i.suspension.MayResume() {
		reportResume()
	}
	i.process, err = i.suspension.Start(ctx, driver.RestoreSpec{
		Project:           project,
		Snapshot:          i.files.Snapshot.Snapshot,
		SnapshotPath:      i.files.Snapshot.Path,
		EncryptionKey:     i.files.Snapshot.EncryptionKey,
		WorkingSetPath:    i.files.Snapshot.WorkingSetPath,
		ArtifactDirectory: i.files.Artifact.Path,
		Image:             i.files.Artifact.Root,
		Limits:            driver.Limits{MemoryBytes: settings.MemoryBytes, CPUMillicores: settings.CPUMillicores},
		Log:               i.output.WriteChunk,
		BootTimeout:       settings.BootTimeout,
		ShutdownTimeout:   i.shutdownTimeout,
		OnCreated:         i.sampler.beginRestore(),
		OnOverdueWork:     reportResume,
	})
	if err != nil {
		i.suspension.End(nil)
		defer i.files.Release()
		return s.recordSnapshotResult(i, err)
	}
	i.endpoint = forwarder.NewEndpoint(i.process, s.buildEndpointConfig(i, settings))
	i.endpoint.SetSource(i.getSource(), i.secrets)
	i.endpoint.HidePath(settings.AfterRestorePath)
	if err = s.recordSnapshotResult(i, s.completeRestore(ctx, i)); err != nil {
		// Only the driver knows whether the app has started. If so, it gets its SIGTERM: it may be a resumed instance.
		var gracePeriod time.Duration
		select {
		case <-i.process.Restored():
		default:
			i.process.AbortRestore()
		}
		if waitUntilRestored(context.Background(), i.process) == nil {
			gracePeriod = i.shutdownTimeout
		}
		s.endProcess(i, gracePeriod)
	}
	return err
}

func (s *Shell) buildEndpointConfig(i *instance, settings catalog.Settings) forwarder.EndpointConfig {
	config := forwarder.EndpointConfig{
		IsPerRequest: settings.ConnectsPerRequest, ShutdownTimeout: i.shutdownTimeout, History: &i.files.Snapshot.KeepAlive,
		OnReuseDisabled: func() {
			s.config.Logs.AppendMessage(i.serviceIdentity, i.revision, fmt.Sprintf(
				"instance %s closed a reused connection during a request, so this host now opens a new connection for each request", i.name))
		},
		OnLimitLowered: func(limit int32) {
			s.config.Logs.AppendMessage(i.serviceIdentity, i.revision, fmt.Sprintf(
				"instance %s refused or dropped a new connection, so this host now keeps no idle connection above %d open ones", i.name, limit))
		},
	}
	if settings.Protocol == clusterv1.AppProtocol_APP_PROTOCOL_H2C {
		config.Protocol = forwarder.ProtocolH2C
	}
	return config
}

// waitForWakeSlot follows a start delay. It also returns when ctx ends.
func (s *Shell) waitForWakeSlot(ctx context.Context, i *instance) {
	granted := make(chan struct{})
	now := s.lockCore()
	i.wakeSlotGranted = granted
	s.core.RequeueStart(i.id, now)
	s.unlockCore(now)
	select {
	case <-granted:
	case <-ctx.Done():
	}
}

// completeRestore waits for the app to run and makes the instance leasable.
//
// In an overlapped restore the lease comes first, so the request is already in
// the app's socket when the app resumes (journal/072). The gate takes that
// restore for finished, and neither counts it nor times it out. So there are
// only a few at once, each has a short timeout, and the router's retry after a
// failure takes the ordinary order, in which the app must also accept a connection first.
func (s *Shell) completeRestore(ctx context.Context, i *instance) error {
	if followsFailure := i.files.Snapshot.HasLastRestoreFailed.Load(); followsFailure || !s.tryAcquireOverlap(i) {
		err := waitUntilRestored(ctx, i.process)
		if err == nil && followsFailure {
			err = s.waitUntilAccepting(ctx, i.process)
		}
		if err == nil {
			s.markLeasable(i)
		}
		return err
	}
	defer s.overlapSlots.Release(1)
	defer i.files.Snapshot.HasOverlappedRestore.Store(false)
	i.endpoint.BeginOverlap()
	s.markLeasable(i)
	// After a pause of this process the app may be serving although Restored is not
	// closed yet, so only the driver can decide whether the timeout ends the instance.
	defer time.AfterFunc(s.config.Core.Gate.SlowRestoreTimeout, func() {
		i.files.Snapshot.HasLastRestoreFailed.Store(true) // This must precede the retry.
		i.process.AbortRestore()
	}).Stop()
	err := waitUntilRestored(ctx, i.process)
	i.endpoint.EndOverlap()
	return err
}

// tryAcquireOverlap allows one overlapped restore per snapshot. The gate retries one timeout at once, but
// takes two for a broken snapshot and refuses its requests, although a stalled machine causes both.
func (s *Shell) tryAcquireOverlap(i *instance) bool {
	if !s.overlapSlots.TryAcquire(1) {
		return false
	}
	if i.files.Snapshot.HasOverlappedRestore.Swap(true) {
		s.overlapSlots.Release(1)
		return false
	}
	return true
}

func waitUntilRestored(ctx context.Context, process driver.Instance) (err error) {
	select {
	case <-process.Restored():
	case <-process.Exited():
		err = fmt.Errorf("the instance ended before its first request: %w", process.ExitError())
	case <-ctx.Done():
		err = ctx.Err()
	}
	select {
	case <-process.Restored():
		return nil // The first select is random when several cases are ready.
	default:
		return err
	}
}

func (s *Shell) recordSnapshotResult(i *instance, err error) error {
	i.files.Snapshot.HasLastRestoreFailed.Store(err != nil)
	if errors.Is(err, driver.ErrCorruptSnapshot) {
		return errors.Join(err, s.config.Provisioner.RejectSnapshot(i.files.Snapshot, err))
	}
	return err
}

func (s *Shell) recordRestoreFailure(ctx context.Context, i *instance, err error) failure.Code {
	code := failure.RestoreFailed
	if errors.Is(err, driver.ErrNoCapacity) || provision.IsDiskFull(err) {
		code = failure.NoCapacity
	}
	if ctx.Err() != nil || errors.Is(err, errRevisionRemoved) {
		s.metrics.restores.WithLabelValues(resultCanceled).Inc()
	} else {
		if code == failure.RestoreFailed {
			s.recordStartResult(i, true)
		}
		s.metrics.restores.WithLabelValues(code.String()).Inc()
		s.config.Telemetry.CountFailedStart(i.getSource())
		err = provision.OmitAppOutput(err)
		slog.Warn("restore failed", "service", i.serviceKey, "revision", i.revision, "error", err)
		s.config.Logs.AppendMessage(i.serviceIdentity, i.revision, fmt.Sprintf("cannot restore instance %s: %v", i.name, err))
	}
	return code
}
