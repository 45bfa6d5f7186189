//go:build linux

package process

import (
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/snapshot/image"
)

const (
	// idleResumeMemoryDivisor leaves memory for wakes: concurrent idle resumes together get this fraction of the
	// headroom.
	idleResumeMemoryDivisor = 2
	// A measurement of the loaded pages takes about a millisecond for each instance. So it only precedes a refusal,
	// and the next one follows after minLoadSampleInterval, or loadSamplePauseFactor times its duration.
	minLoadSampleInterval = 250 * time.Millisecond
	loadSamplePauseFactor = 4
)

// reservation is the memory that an instance will use once it has loaded its saved pages. It loads them on demand,
// often only in its shutdown, so it reserves what it has not loaded until its exit. Growth beyond that is not reserved.
type reservation struct {
	monitor *capacityMonitor

	// Guarded by monitor.mutex.
	sizeBytes     int64
	unloadedBytes int64 // part of monitor.reservedBytes
	isIdleResume  bool  // sizeBytes is part of monitor.idleResumeBytes
}

// reserveMemory fails unless sizeBytes are free above the reserve and all other reservations.
func (m *capacityMonitor) reserveMemory(sizeBytes int64) (*reservation, error) {
	return m.retryAfterSample(func() (*reservation, error) { return m.tryReserve(sizeBytes) })
}

func (m *capacityMonitor) tryReserve(sizeBytes int64) (*reservation, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshLocked(m.reservedBytes + sizeBytes)
	if freeBytes := m.memory.HeadroomBytes - m.reservedBytes; freeBytes < sizeBytes {
		return nil, newMemoryError(sizeBytes, freeBytes, "the reserve")
	}
	return m.addReservationLocked(sizeBytes), nil
}

// reserveForIdleResume is reserveMemory for a resume without requests. Several share half of the headroom.
//
// A single one must proceed on a full host, or the app would get no SIGTERM. So it requires only footprintBytes, and
// may use half of the reserve. It reserves up to writableBytes, but leaves wakes as much as half of the reserve, whose
// other half absorbs them.
func (m *capacityMonitor) reserveForIdleResume(footprintBytes, writableBytes int64) (*reservation, error) {
	return m.retryAfterSample(func() (*reservation, error) { return m.tryReserveForIdleResume(footprintBytes, writableBytes) })
}

func (m *capacityMonitor) tryReserveForIdleResume(footprintBytes, writableBytes int64) (*reservation, error) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	total, available := m.readBytes()
	halfReserveBytes := computeMemoryReserve(total) / 2
	headroomBytes := available - computeMemoryReserve(total) - m.reservedBytes
	if m.idleResumeBytes > 0 && m.idleResumeBytes+max(footprintBytes, writableBytes) > (headroomBytes+m.idleResumeBytes)/idleResumeMemoryDivisor {
		return nil, driver.ErrIdleResumeLimit
	}
	if freeBytes := headroomBytes + halfReserveBytes; freeBytes < footprintBytes {
		return nil, newMemoryError(footprintBytes, freeBytes, "half of the reserve")
	}
	added := m.addReservationLocked(max(footprintBytes, min(writableBytes, headroomBytes-halfReserveBytes)))
	added.isIdleResume = true
	m.idleResumeBytes += added.sizeBytes
	return added, nil
}

// retryAfterSample repeats a refused attempt, because loaded pages count both as used and as reserved until they are
// measured.
func (m *capacityMonitor) retryAfterSample(reserve func() (*reservation, error)) (*reservation, error) {
	if added, err := reserve(); err == nil {
		return added, nil
	}
	m.loads.deductLoadedBytes()
	return reserve()
}

// loadSampler has the reservations whose instances run.
type loadSampler struct {
	instances sync.Map // from *reservation to *instance

	mutex    sync.Mutex
	nextTime time.Time
}

func (s *loadSampler) deductLoadedBytes() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	startTime := time.Now()
	if startTime.Before(s.nextTime) {
		return
	}
	for key, started := range s.instances.Range {
		key.(*reservation).setLoadedBytes(measureAnonymousBytes(started.(*instance).sandbox))
	}
	s.nextTime = time.Now().Add(max(minLoadSampleInterval, loadSamplePauseFactor*time.Since(startTime)))
}

func newMemoryError(requiredBytes, freeBytes int64, limit string) error {
	return fmt.Errorf("%w: the app needs %d MiB, and %d MiB are available above %s",
		driver.ErrNoCapacity, requiredBytes>>20, max(freeBytes, 0)>>20, limit)
}

func (m *capacityMonitor) addReservationLocked(sizeBytes int64) *reservation {
	m.reservedBytes += sizeBytes
	return &reservation{monitor: m, sizeBytes: sizeBytes, unloadedBytes: sizeBytes}
}

// setLoadedBytes deducts the memory that a sample of the machine includes.
func (r *reservation) setLoadedBytes(loadedBytes int64) {
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	unloadedBytes := min(r.unloadedBytes, max(r.sizeBytes-loadedBytes, 0))
	r.monitor.releaseLocked(r.unloadedBytes - unloadedBytes)
	r.unloadedBytes = unloadedBytes
}

// endIdleResume returns the instance's part of the idle resumes' share. It is idempotent, and accepts a nil r.
func (r *reservation) endIdleResume() {
	if r == nil {
		return
	}
	r.monitor.mutex.Lock()
	defer r.monitor.mutex.Unlock()
	if r.isIdleResume {
		r.isIdleResume = false
		r.monitor.idleResumeBytes -= r.sizeBytes
	}
}

// releaseMemory is idempotent, and accepts a nil r.
func (r *reservation) releaseMemory() {
	if r != nil {
		r.endIdleResume()
		r.setLoadedBytes(math.MaxInt64)
	}
}

// holdUntilExit returns when started has exited.
func (r *reservation) holdUntilExit(started *instance) {
	r.monitor.loads.instances.Store(r, started)
	<-started.exited
	r.monitor.loads.instances.Delete(r)
	r.releaseMemory()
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
