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

// checkStartDecision returns why the instances that start as start says are not suspended, or nil.
func checkStartDecision(mode clusterv1.SuspendMode, start driver.StartDecision) error {
	switch {
	case mode == clusterv1.SuspendMode_SUSPEND_MODE_ALWAYS:
	case start.FailsAfterSleep:
		return errors.New("the app misbehaves after a long sleep")
	case start.Mode == driver.StartClone:
		return errors.New("each wake starts a clone")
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
