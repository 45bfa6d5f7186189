package instances

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/core/gate"
	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/host/logs"
	"cirrus.example/cirrus/internal/host/provision"
	"cirrus.example/cirrus/internal/host/suspension"
	"cirrus.example/cirrus/internal/host/telemetry"
	"cirrus.example/cirrus/internal/model/failure"
	"cirrus.example/cirrus/internal/model/naming"
)

// instance is the shell's part of one gate instance. One goroutine, runInstance,
// takes it from restore to exit.
type instance struct {
	sampler cpuSampler
	wake    wakeTimes

	id         gate.InstanceID
	serviceKey string
	revision   naming.Revision
	// stop ends the context of runInstance.
	stop context.CancelFunc

	// Set by runInstance before it reports the restore, and constant afterwards.
	name            string
	serviceIdentity naming.ServiceIdentity // empty after errRevisionRemoved
	endpoint        *forwarder.Endpoint
	process         driver.Instance
	files           provision.Files
	suspension      *suspension.Instance
	output          *logs.Writer
	secrets         *telemetry.Secrets
	shutdownTimeout time.Duration

	// Guarded by Shell.mutex.
	unmeteredRequestCount uint64
	meteredUntil          time.Duration
	isLeasable            bool          // written only by runInstance
	wakeSlotGranted       chan struct{} // set by waitForWakeSlot
}

func (s *Shell) formatInstanceName(id gate.InstanceID) string {
	return s.instancePrefix + strconv.FormatUint(uint64(id), 10)
}

func (s *Shell) startInstanceLocked(action gate.InstanceAction) {
	ctx, stop := context.WithCancel(s.ctx)
	started := &instance{id: action.Instance, serviceKey: action.Service, revision: action.Revision, stop: stop}
	started.wake.startTime = time.Now()
	s.instances[started.id] = started
	if !s.isMonitoringLoad {
		s.isMonitoringLoad = true
		s.goroutines.Go(s.monitorLoad)
	}
	s.goroutines.Add(1)
	s.deferWakeUpLocked(func() { go s.runInstance(ctx, started) })
}

func (s *Shell) stopInstanceLocked(action gate.InstanceAction) {
	if stopped := s.instances[action.Instance]; stopped != nil {
		stopped.markIfIdleLocked(action)
		s.deferWakeUpLocked(stopped.stop)
	}
}

func (s *Shell) runInstance(ctx context.Context, i *instance) {
	defer s.goroutines.Done()
	defer i.stop()
	startTime := s.config.ReadClock()
	i.name = s.formatInstanceName(i.id)
	stopWatchingDisk := s.watchDisk(ctx, i)
	err := s.restoreInstance(ctx, i)
	if errors.Is(err, driver.ErrCorruptSnapshot) && !i.isLeasable {
		err = s.restoreInstance(ctx, i) // The file has been deleted, so this attempt obtains another.
	}
	stopWatchingDisk()
	if err != nil {
		s.removeInstance(i, s.recordRestoreFailure(ctx, i, err))
		return
	}
	i.wake.restoredTime, i.wake.restoreDiskTime = time.Now(), i.process.ReadDiskTime()
	restoreDuration := s.config.ReadClock() - startTime
	s.recordStartResult(i, false)
	s.metrics.restores.WithLabelValues(resultReady).Inc()
	s.metrics.restoreDuration.Observe(restoreDuration.Seconds())
	s.config.Usage.AddWake(i.serviceIdentity, restoreDuration)
	defer s.config.Telemetry.TrackInstance(i.getSource(), i.secrets)()

	s.monitorHealth(ctx, i)
	hasExited := s.endProcess(i, i.shutdownTimeout)
	if err := i.process.ExitError(); hasExited && err != nil {
		s.config.Logs.AppendMessage(i.serviceIdentity, i.revision, fmt.Sprintf("instance %s ended: %v", i.name, err))
		if errors.Is(err, driver.ErrDamagedSnapshot) && !i.suspension.IsResumed() {
			slog.Warn("an instance accessed a damaged page of its snapshot", "service", i.serviceKey, "error", s.recordSnapshotResult(i, err))
		}
	}
	s.removeInstance(i, failure.None)
}

// markLeasable lets the gate assign requests to the instance.
func (s *Shell) markLeasable(i *instance) {
	now := s.lockCore()
	defer s.unlockCore(now)
	i.isLeasable, i.meteredUntil = true, now
	s.core.FinishRestore(i.id, failure.None, now)
}

// removeInstance reports that the instance has no process. restoreCode says why, if it never became leasable.
func (s *Shell) removeInstance(i *instance, restoreCode failure.Code) {
	now := s.lockCore()
	defer s.unlockCore(now)
	delete(s.instances, i.id)
	if i.isLeasable {
		s.meterInstanceLocked(i, now)
		s.core.RemoveInstance(i.id, now)
	} else {
		s.core.FinishRestore(i.id, restoreCode, now)
	}
}

// endProcess stops the app if it still runs, waits for its exit and releases its files.
// It returns false if the suspension manager has taken the app over instead.
func (s *Shell) endProcess(i *instance, gracePeriod time.Duration) (hasExited bool) {
	i.endpoint.CloseIdleConnections()
	i.suspension.DrainConnections = i.endpoint.DrainConnections
	output, files := i.output, i.files // releaseFiles can outlive i
	releaseFiles := func() {
		output.Close()
		files.Release()
	}
	if i.suspension.End(releaseFiles) {
		return false
	}
	i.endpoint.Close()
	i.process.Stop(gracePeriod)
	<-i.process.Exited()
	releaseFiles()
	return true
}

// MeterInstances adds to the usage meter what the running instances have consumed so far.
func (s *Shell) MeterInstances() {
	now := s.lockCore()
	defer s.unlockCore(now)
	for _, running := range s.instances {
		if running.isLeasable {
			s.meterInstanceLocked(running, now)
		}
	}
}

func (s *Shell) meterInstanceLocked(i *instance, now time.Duration) {
	s.config.Usage.AddConsumption(i.serviceIdentity, now-i.meteredUntil, i.unmeteredRequestCount)
	i.meteredUntil, i.unmeteredRequestCount = now, 0
}
