package suspension

import (
	"errors"
	"fmt"
	"slices"
	"time"

	clusterv1 "cirrus.example/cirrus/api/cluster/v1"
	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/host/catalog"
	"cirrus.example/cirrus/internal/model/naming"
)

const (
	// A clone is suspended if its first request took slowRequestTime of CPU time, or of elapsed time and opened a connection.
	slowRequestTime    = 30 * time.Millisecond
	costSampleInterval = 10 * time.Millisecond
	costSampleTimeout  = time.Second
	// It is also suspended if an earlier clone's exit took costlyExitTime of CPU time, which is that of a typical checkpoint.
	costlyExitTime = 100 * time.Millisecond

	// maxConnectedSleep is below MySQL's default wait_timeout of 8 hours.
	maxConnectedSleep = 6 * time.Hour
	// maxSleep bounds the delay of an app's own timers, such as a periodic flush.
	maxSleep = 24 * time.Hour

	// resumeFailureBackoff keeps an app that cannot resume from losing its shutdown at every sleep.
	resumeFailureBackoff = time.Hour
	// Suspension stops when the free space is below both minFreeDiskBytes and 1/minFreeDiskDivisor of the disk.
	minFreeDiskBytes, minFreeDiskDivisor = 4 << 30, 10
)

var (
	errDraining   = errors.New("the host is shutting down")
	errDrained    = errors.New("the host is drained")
	errFenced     = errors.New("the host has lost its admission lease")
	errBooting    = errors.New("a deploy or a rebuild boots the app")
	errNotHome    = errors.New("the host is not the service's home")
	errNoTraffic  = errors.New("the revision has no traffic")
	errDisabled   = errors.New("suspend is never, or start_mode is not auto")
	errOtherStart = errors.New("another instance of the service starts or runs")
)

// checkRevision returns nil if the records let this host keep a suspended instance of the revision.
func (m *Manager) checkRevision(key string, number naming.Revision) error {
	revisions, shard := m.config.Catalog.FindService(key)
	index := slices.IndexFunc(revisions, func(revision catalog.Revision) bool { return revision.Number == number })
	switch {
	case !m.config.Catalog.IsHome(shard):
		return errNotHome
	case m.isDrainedWithoutSuccessor.Load():
		return errDrained
	case index < 0 || !revisions[index].HasTraffic():
		return errNoTraffic
	case revisions[index].GetSettings().SuspendMode == clusterv1.SuspendMode_SUSPEND_MODE_NEVER:
		return errDisabled
	}
	return nil
}

func (m *Manager) isFencedLocked() bool { return m.config.ReadClock() >= m.admissionDeadline }

func (m *Manager) checkFreeSpace() error {
	usedBytes, freeBytes, err := m.config.ReadDiskSpace()
	if err == nil && freeBytes < min((usedBytes+freeBytes)/minFreeDiskDivisor, minFreeDiskBytes) {
		return errors.New("the host's disk is almost full")
	}
	return err
}

func (m *Manager) acquireBudget(project string, cost driver.SuspensionCost) error {
	if !m.config.DiskBytes.TryAcquire(project, cost.DiskBytes) {
		return fmt.Errorf("an image of %d bytes exceeds the project's share of the host's disk for suspended instances", cost.DiskBytes)
	}
	if cost.ConnectionCount > 0 && !m.config.Connections.TryAcquire(project, int64(cost.ConnectionCount)) {
		m.config.DiskBytes.Release(project, cost.DiskBytes)
		return fmt.Errorf("%d connections exceed the project's share of the host's kept connections", cost.ConnectionCount)
	}
	return nil
}

func (m *Manager) releaseBudget(project string, cost driver.SuspensionCost) {
	m.config.DiskBytes.Release(project, cost.DiskBytes)
	m.config.Connections.Release(project, int64(cost.ConnectionCount))
}

// Requests is the part of forwarder.Endpoint that MeasureFirstRequest uses.
type Requests interface {
	HasResponded() bool
	CountRequests() int64
}

// MeasureFirstRequest follows the restore, and returns by the first response. It reads
// nothing from the kernel if that response arrives within costSampleInterval.
func (i *Instance) MeasureFirstRequest(requests Requests) {
	if i.process == nil || i.benefit.Load() != nil || i.mode == clusterv1.SuspendMode_SUSPEND_MODE_NEVER {
		return
	}
	startTime := time.Now()
	time.Sleep(costSampleInterval)
	// Only requests that precede the first response share the CPU time. A client may send more right after it.
	requestCount := requests.CountRequests()
	if requests.HasResponded() || requestCount == 0 {
		return
	}
	initialCPUTime := i.process.ReadCPUTime()
	for hasResponded := false; !hasResponded && time.Since(startTime) < costSampleTimeout; {
		time.Sleep(max(costSampleInterval, time.Since(startTime)/4))
		currentCount := requests.CountRequests()
		if hasResponded = requests.HasResponded(); !hasResponded {
			requestCount = currentCount
		}
		if !hasResponded && time.Since(startTime) >= slowRequestTime {
			i.hadSlowRequest.Store(true)
		}
		if i.process.ReadCPUTime()-initialCPUTime >= slowRequestTime*time.Duration(requestCount) {
			i.benefit.Store(new("the first request of a clone takes much CPU time"))
			return
		}
	}
}

// measureExit precedes the stop of a clone. It samples, because the CPU time of a process ends with it.
func (i *Instance) measureExit() {
	initialCPUTime := i.process.ReadCPUTime()
	go func() {
		for delay, elapsed := costlyExitTime, time.Duration(0); elapsed < costSampleTimeout; delay, elapsed = costlyExitTime/4, elapsed+delay {
			select {
			case <-i.process.Exited():
				return
			case <-i.manager.ctx.Done():
				return
			case <-time.After(delay):
			}
			if i.process.ReadCPUTime()-initialCPUTime >= costlyExitTime {
				i.manager.updateService(i.identity.ServiceKey, func(row *service) {
					if i.manager.checkRevision(i.identity.ServiceKey, i.identity.Revision) == nil {
						row.costlyExitRevision = i.identity.Revision
					}
				})
				return
			}
		}
	}()
}

// findBenefit returns why a resume would be faster than a new instance, or "".
func (i *Instance) findBenefit() string {
	if benefit := i.benefit.Load(); benefit != nil {
		return *benefit
	}
	if i.hadSlowRequest.Load() && i.process.HasOutboundConnection() {
		return "the first request of a clone waits for a new connection"
	}
	return ""
}
