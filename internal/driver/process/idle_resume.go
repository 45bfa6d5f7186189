//go:build linux

package process

import (
	"context"
	"errors"
	"fmt"
	"time"

	"cirrus.example/cirrus/internal/driver"
)

const (
	// idleResumeMemoryDivisor leaves memory for wakes: concurrent idle resumes together get this fraction of the headroom.
	idleResumeMemoryDivisor = 2
	// loadSampleInterval bounds how long loaded pages count both as used and as reserved.
	loadSampleInterval = 250 * time.Millisecond
	// minSurvivalDuration covers the resume, the delivery of its peers' data and a default shutdown.
	minSurvivalDuration = driver.DefaultGracePeriod + 3*time.Second
)

// idleReservation is the memory of an instance that was resumed without requests. Such an instance
// loads its pages on demand, often only in its shutdown, so the reservation lasts until its exit.
type idleReservation struct {
	monitor *capacityMonitor
	// Guarded by monitor.mutex, and zero after releaseMemory. They are part of idleResumeBytes and reservedBytes, respectively.
	footprintBytes, unloadedBytes int64
}

// reserveForIdleResume lets a single instance use half of the reserve, so that stops proceed on a full host.
func (m *capacityMonitor) reserveForIdleResume(footprintBytes int64) (*idleReservation, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	total, available := m.readBytes()
	headroomBytes := available - computeMemoryReserve(total) - m.reservedBytes
	if m.idleResumeBytes > 0 && m.idleResumeBytes+footprintBytes > (headroomBytes+m.idleResumeBytes)/idleResumeMemoryDivisor {
		return nil, driver.ErrIdleResumeLimit
	}
	if freeBytes := headroomBytes + computeMemoryReserve(total)/2; freeBytes < footprintBytes {
		return nil, fmt.Errorf("%w: the app needs %d MiB, and %d MiB are available above half of the reserve", driver.ErrNoCapacity, footprintBytes>>20, max(freeBytes, 0)>>20)
	}
	m.idleResumeBytes += footprintBytes
	m.reservedBytes += footprintBytes
	return &idleReservation{monitor: m, footprintBytes: footprintBytes, unloadedBytes: footprintBytes}, nil
}

// setLoadedBytes deducts the memory that a sample of the machine includes. It returns false after releaseMemory.
func (r *idleReservation) setLoadedBytes(loadedBytes int64) (isHeld bool) {
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	unloadedBytes := max(r.footprintBytes-loadedBytes, 0)
	r.monitor.releaseLocked(r.unloadedBytes - unloadedBytes)
	r.unloadedBytes = unloadedBytes
	return r.footprintBytes > 0
}

// releaseMemory is idempotent, and accepts a nil r.
func (r *idleReservation) releaseMemory() {
	if r == nil {
		return
	}
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	r.monitor.idleResumeBytes -= r.footprintBytes
	r.monitor.releaseLocked(r.unloadedBytes)
	r.footprintBytes, r.unloadedBytes = 0, 0
}

// trackLoadedBytes returns after releaseMemory.
func (r *idleReservation) trackLoadedBytes(resumed *instance) {
	for {
		select {
		case <-resumed.exited:
			return
		case <-time.After(loadSampleInterval):
		}
		if !r.setLoadedBytes(measureFootprint(resumed.sandbox) - footprintUnit) { // rounded down
			return
		}
	}
}

// resumeWithoutRequests is Resume after PrepareIdleResume.
func (s *suspendedInstance) resumeWithoutRequests(ctx context.Context, spec driver.RestoreSpec) (driver.Suspender, error) {
	// A queue of stops would otherwise run into the survival deadline, which kills the instances that run then.
	if s.hasWaitedForOthers && s.driver.isSurvivalExpiringWithin(minSurvivalDuration) {
		return nil, driver.ErrSurvivalExpired
	}
	reservation, err := s.driver.capacity.reserveForIdleResume(s.snapshot.manifest.FootprintBytes)
	if err != nil {
		s.hasWaitedForOthers = s.hasWaitedForOthers || errors.Is(err, driver.ErrIdleResumeLimit)
		return nil, err
	}
	resumed, err := s.restoreImage(ctx, spec, reservation)
	if err != nil {
		reservation.releaseMemory()
		return nil, err
	}
	go reservation.trackLoadedBytes(resumed)
	go s.driver.finishWake(resumed, func() {})
	return resumed, nil
}
