package admission

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/failure"
	"cirrus.example/cirrus/internal/forwarder"
	"cirrus.example/cirrus/internal/gate"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/provision"
	"cirrus.example/cirrus/internal/naming"
)

var errRevisionRemoved = errors.New("the revision has been removed")

// instance is the shell's part of one gate instance. One goroutine, runInstance,
// takes it from restore to exit.
type instance struct {
	id         gate.InstanceID
	serviceKey string
	revision   naming.Revision
	// stop ends the context of runInstance.
	stop context.CancelFunc

	// Set by runInstance before it reports the restore, and constant afterwards.
	name     string
	endpoint *forwarder.Endpoint
	process  driver.Instance
	files    provision.Files
	output   *logs.Writer

	// Guarded by Shell.mutex.
	unmeteredRequestCount uint64
	meteredUntil          time.Duration // zero until the instance is ready
}

func (s *Shell) formatInstanceName(id gate.InstanceID) string {
	return s.instancePrefix + strconv.FormatUint(uint64(id), 10)
}

func (s *Shell) startInstanceLocked(action gate.InstanceAction) {
	ctx, stop := context.WithCancel(s.ctx)
	started := &instance{id: action.Instance, serviceKey: action.Service, revision: action.Revision, stop: stop}
	s.instances[started.id] = started
	if !s.isMonitoringLoad {
		s.isMonitoringLoad = true
		s.goroutines.Go(s.monitorLoad)
	}
	s.goroutines.Go(func() { s.runInstance(ctx, started) })
}

func (s *Shell) stopInstanceLocked(action gate.InstanceAction) {
	if stopped := s.instances[action.Instance]; stopped != nil {
		stopped.stop()
	}
}

func (s *Shell) runInstance(ctx context.Context, i *instance) {
	defer i.stop()
	startTime := s.config.ReadClock()
	i.name = s.formatInstanceName(i.id)
	err := s.restoreInstance(ctx, i)
	if errors.Is(err, driver.ErrCorruptSnapshot) {
		err = s.restoreInstance(ctx, i) // The file has been deleted, so this attempt obtains another.
	}
	if err != nil {
		s.reportRestoreFailure(ctx, i, err)
		return
	}
	readyTime := s.lockCore()
	i.meteredUntil = readyTime
	s.core.FinishRestore(i.id, failure.None, readyTime)
	s.unlockCore(readyTime)
	s.metrics.restores.WithLabelValues(resultReady).Inc()
	s.metrics.restoreDuration.Observe((readyTime - startTime).Seconds())
	s.config.Usage.AddWake(i.serviceKey, readyTime-startTime)

	select {
	case <-ctx.Done():
	case <-i.process.Exited():
		s.metrics.crashes.Inc()
	}
	s.endProcess(i, driver.DefaultGracePeriod)
	if err := i.process.ExitError(); err != nil {
		s.config.Logs.AppendMessage(i.serviceKey, i.revision, fmt.Sprintf("instance %s ended: %v", i.name, err))
	}
	now := s.lockCore()
	s.meterInstanceLocked(i, now)
	delete(s.instances, i.id)
	s.core.RemoveInstance(i.id, now)
	s.unlockCore(now)
}

// restoreInstance returns nil when the app runs. After an error no process and no handle remains.
func (s *Shell) restoreInstance(ctx context.Context, i *instance) (err error) {
	settings, isFound := s.config.Catalog.FindRevision(i.serviceKey, i.revision)
	if !isFound {
		return errRevisionRemoved
	}
	i.files, err = s.config.Provisioner.Acquire(ctx, provision.Request{
		ServiceKey: i.serviceKey, Revision: i.revision, SnapshotKey: settings.SnapshotKey, ArtifactDigest: settings.ArtifactDigest,
	})
	if err != nil {
		return err
	}
	i.output = s.config.Logs.NewWriter(i.serviceKey, i.revision, i.name, logs.NewRedactor(i.files.Snapshot.Secrets))
	i.process, err = s.config.Driver.Restore(ctx, driver.RestoreSpec{
		Snapshot:          i.files.Snapshot.Snapshot,
		ArtifactDirectory: i.files.Artifact.Path,
		Limits:            driver.Limits{MemoryBytes: settings.MemoryBytes},
		Log:               i.output.WriteChunk,
	})
	if err != nil {
		err = s.recordSnapshotFailure(i, err)
		i.files.Release()
		return err
	}
	protocol := forwarder.ProtocolHTTP1
	if settings.Protocol == clusterv1.AppProtocol_APP_PROTOCOL_H2C {
		protocol = forwarder.ProtocolH2C
	}
	i.endpoint = forwarder.NewEndpoint(i.process, protocol)
	select {
	case <-i.process.Restored():
		return nil
	case <-i.process.Exited():
		err = s.recordSnapshotFailure(i, fmt.Errorf("the instance ended before its first request: %w", i.process.ExitError()))
	case <-ctx.Done():
		err = ctx.Err()
	}
	s.endProcess(i, 0)
	return err
}

func (s *Shell) recordSnapshotFailure(i *instance, err error) error {
	if errors.Is(err, driver.ErrCorruptSnapshot) {
		return errors.Join(err, s.config.Provisioner.RejectSnapshot(i.files.Snapshot, err))
	}
	return err
}

// endProcess stops the app if it still runs, waits for its exit and releases its files.
func (s *Shell) endProcess(i *instance, gracePeriod time.Duration) {
	i.endpoint.Close()
	i.process.Stop(gracePeriod)
	select {
	case <-i.process.Exited():
	case <-s.ctx.Done():
		i.process.Stop(0)
		<-i.process.Exited()
	}
	i.output.Close()
	i.files.Release()
}

func (s *Shell) reportRestoreFailure(ctx context.Context, i *instance, err error) {
	code := failure.RestoreFailed
	if errors.Is(err, driver.ErrNoCapacity) || provision.IsDiskFull(err) {
		code = failure.NoCapacity
		s.config.FreeMemory()
	}
	if ctx.Err() != nil {
		s.metrics.restores.WithLabelValues(resultCanceled).Inc()
	} else {
		s.metrics.restores.WithLabelValues(code.String()).Inc()
		err = provision.OmitAppOutput(err)
		slog.Warn("restore failed", "service", i.serviceKey, "revision", i.revision, "error", err)
		s.config.Logs.AppendMessage(i.serviceKey, i.revision, fmt.Sprintf("cannot restore instance %s: %v", i.name, err))
	}
	now := s.lockCore()
	delete(s.instances, i.id)
	s.core.FinishRestore(i.id, code, now)
	s.unlockCore(now)
}

// MeterInstances adds to the usage meter what the running instances have consumed so far.
func (s *Shell) MeterInstances() {
	now := s.lockCore()
	defer s.unlockCore(now)
	for _, running := range s.instances {
		if running.meteredUntil != 0 {
			s.meterInstanceLocked(running, now)
		}
	}
}

func (s *Shell) meterInstanceLocked(i *instance, now time.Duration) {
	s.config.Usage.AddConsumption(i.serviceKey, now-i.meteredUntil, i.unmeteredRequestCount)
	i.meteredUntil, i.unmeteredRequestCount = now, 0
}
