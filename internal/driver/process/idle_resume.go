//go:build linux

package process

import (
	"context"
	"fmt"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const (
	// idleResumeMemoryDivisor leaves memory for wakes: concurrent idle resumes together get this fraction of the headroom.
	idleResumeMemoryDivisor = 2
	// loadSampleInterval bounds how long loaded pages count both as used and as reserved.
	loadSampleInterval = 250 * time.Millisecond
)

// idleReservation is the memory of an instance that was resumed without requests. Such an instance
// loads its pages on demand, often only in its shutdown, so the reservation lasts until its exit.
type idleReservation struct {
	monitor *capacityMonitor
	// Guarded by monitor.mutex, and zero after releaseMemory. They are part of idleResumeBytes and reservedBytes, respectively.
	footprintBytes, unloadedBytes int64
	isOvercommittable             bool // guarded by monitor.mutex
}

// reserveForIdleResume lets a single instance use half of the reserve, so that stops proceed on a full host.
// With isUrgent, it may also use what the other idle resumes have not loaded within maxWakeDuration.
// It requires footprintBytes. Without isUrgent, it reserves up to writableBytes, but leaves wakes as much as half
// of the reserve. The reserve absorbs those wakes if the shutdown loads all of a heap that fitted without them.
func (m *capacityMonitor) reserveForIdleResume(footprintBytes, writableBytes int64, isUrgent bool) (*idleReservation, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	total, available := m.readBytes()
	headroomBytes := available - computeMemoryReserve(total) - m.reservedBytes
	freeBytes := headroomBytes + computeMemoryReserve(total)/2
	exceedsLimit := m.idleResumeBytes+max(footprintBytes, writableBytes) > (headroomBytes+m.idleResumeBytes)/idleResumeMemoryDivisor
	if isUrgent {
		freeBytes += m.overcommittableBytes
		exceedsLimit = freeBytes < footprintBytes
	}
	if m.idleResumeBytes > 0 && exceedsLimit {
		return nil, driver.ErrIdleResumeLimit
	}
	if freeBytes < footprintBytes {
		return nil, fmt.Errorf("%w: the app needs %d MiB, and %d MiB are available above half of the reserve", driver.ErrNoCapacity, footprintBytes>>20, max(freeBytes, 0)>>20)
	}
	if !isUrgent {
		footprintBytes = max(footprintBytes, min(writableBytes, headroomBytes-computeMemoryReserve(total)/2))
	}
	m.idleResumeBytes += footprintBytes
	m.reservedBytes += footprintBytes
	return &idleReservation{monitor: m, footprintBytes: footprintBytes, unloadedBytes: footprintBytes}, nil
}

// setLoadedBytes deducts the memory that a sample of the machine includes. It returns false after releaseMemory.
func (r *idleReservation) setLoadedBytes(loadedBytes int64) (isHeld bool) {
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	r.setUnloadedBytesLocked(max(r.footprintBytes-loadedBytes, 0))
	return r.footprintBytes > 0
}

func (r *idleReservation) setUnloadedBytesLocked(unloadedBytes int64) {
	r.monitor.releaseLocked(r.unloadedBytes - unloadedBytes)
	if r.isOvercommittable {
		r.monitor.overcommittableBytes -= r.unloadedBytes - unloadedBytes
	}
	r.unloadedBytes = unloadedBytes
}

// allowOvercommit is called once, when a wake would release its reservation.
func (r *idleReservation) allowOvercommit() {
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	r.isOvercommittable = true
	r.monitor.overcommittableBytes += r.unloadedBytes
}

// releaseMemory is idempotent, and accepts a nil r.
func (r *idleReservation) releaseMemory() {
	if r == nil {
		return
	}
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	r.monitor.idleResumeBytes -= r.footprintBytes
	r.footprintBytes = 0
	r.setUnloadedBytesLocked(0)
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

// countWritableBytes returns the size of the writable memory in saved, including that in its parent images.
// measureFootprint omits the pages that the last wake has not loaded. A page that processes share counts once.
func countWritableBytes(saved *image.Image) (writableBytes int64, _ error) {
	state, err := saved.ReadState()
	if err != nil {
		return 0, err
	}
	var fileRanges []image.Range
	for _, process := range state.Processes {
		for _, mapping := range process.Mappings {
			if mapping.Protection&unix.PROT_WRITE == 0 {
				continue
			}
			for _, segment := range mapping.Segments {
				fileRanges = append(fileRanges, image.Range{Start: segment.Offset, End: segment.Offset + segment.Size()})
			}
		}
	}
	for _, fileRange := range image.MergeRanges(0, fileRanges) {
		writableBytes += int64(fileRange.Size())
	}
	return writableBytes, nil
}

// resumeWithoutRequests is Resume after PrepareIdleResume.
func (s *suspendedInstance) resumeWithoutRequests(ctx context.Context, spec driver.RestoreSpec) (driver.Suspender, error) {
	reservation, err := s.driver.capacity.reserveForIdleResume(s.snapshot.manifest.FootprintBytes, s.writableBytes, spec.IsUrgentStop)
	if err != nil {
		return nil, err
	}
	resumed, err := s.restoreImage(ctx, spec, reservation)
	if err != nil {
		reservation.releaseMemory()
		return nil, err
	}
	go reservation.trackLoadedBytes(resumed)
	go s.driver.finishWake(resumed, reservation.allowOvercommit)
	return resumed, nil
}
