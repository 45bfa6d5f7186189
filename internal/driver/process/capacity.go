//go:build linux

package process

import (
	"fmt"
	"os"
	"strings"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox"
	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
	"cirrus.example/cirrus/internal/driver/snapshot/procfs"
)

const (
	// A sample older than refreshAge is refreshed in the background. One older
	// than maxSampleAge is refreshed before it is used.
	refreshAge   = 50 * time.Millisecond
	maxSampleAge = time.Second
	// minSampleAge bounds the rate of samples while memory is scarce.
	minSampleAge = 2 * time.Millisecond
	// refreshDelay keeps a background refresh from competing with the wake that caused it.
	refreshDelay = 25 * time.Millisecond
	// footprintUnit is coarse, so that the snapshots of similar apps share one manifest.
	footprintUnit = 8 << 20
	// The first boot of a build is charged this fraction of its memory limit.
	unmeasuredFootprintDivisor = 8
	// The memory reserve is for the host, the page cache and the growth of running instances.
	memoryReserveDivisor = 20
	minimumMemoryReserve = 128 << 20
)

// capacityMonitor samples the machine's memory on demand.
type capacityMonitor struct {
	readBytes func() (total, available int64)
	loads     loadSampler

	mutex        sync.Mutex
	memory       driver.Memory
	sampledAt    time.Time
	isRefreshing bool
	// reservedBytes is what the holders of reservations have not loaded.
	reservedBytes int64
	// idleResumeBytes is the size of the reservations of the instances that were resumed without requests.
	idleResumeBytes int64
}

func newCapacityMonitor() *capacityMonitor {
	return &capacityMonitor{readBytes: cgroup.NewMemoryReader().ReadMemory}
}

func (m *capacityMonitor) takeSample() driver.Memory {
	total, available := m.readBytes()
	return driver.Memory{TotalBytes: total, HeadroomBytes: max(available-computeMemoryReserve(total), 0)}
}

func computeMemoryReserve(totalBytes int64) int64 {
	return max(totalBytes/memoryReserveDivisor, minimumMemoryReserve)
}

func (m *capacityMonitor) readMemory() driver.Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.refreshLocked(0)
	return m.memory
}

// releaseLocked counts releasedBytes as used until the next sample.
func (m *capacityMonitor) releaseLocked(releasedBytes int64) {
	m.reservedBytes -= releasedBytes
	m.memory.HeadroomBytes = max(m.memory.HeadroomBytes-releasedBytes, 0)
}

// refreshLocked waits for a new sample only if the last is very old, or would refuse requiredBytes.
func (m *capacityMonitor) refreshLocked(requiredBytes int64) {
	if age := time.Since(m.sampledAt); age > maxSampleAge || (age > minSampleAge && m.memory.HeadroomBytes <= requiredBytes) {
		m.memory, m.sampledAt = m.takeSample(), time.Now()
	} else if age > refreshAge && !m.isRefreshing {
		m.isRefreshing = true
		time.AfterFunc(refreshDelay, func() {
			sample := m.takeSample()
			m.mutex.Lock()
			defer m.mutex.Unlock()
			m.memory, m.sampledAt, m.isRefreshing = sample, time.Now(), false
		})
	}
}

// measureFootprint returns the memory of an app that is not page cache, rounded up to footprintUnit.
// A boot allocates that much, and a clone does once it has used all its pages.
func measureFootprint(box *sandbox.Sandbox) int64 {
	return (measureAnonymousBytes(box)/footprintUnit + 1) * footprintUnit
}

func measureAnonymousBytes(box *sandbox.Sandbox) (totalBytes int64) {
	visitProcesses(box, func(process appProcess) bool {
		rollup, _ := procfs.ReadText(process.pid, "smaps_rollup") // fails if the process has ended
		for line := range strings.Lines(rollup) {
			var name string
			var kibibytes int64
			if _, err := fmt.Sscan(line, &name, &kibibytes); err == nil && (name == "Pss_Anon:" || name == "Pss_Shmem:") {
				totalBytes += kibibytes << 10
			}
		}
		return true
	})
	return totalBytes
}

func (m *capacityMonitor) hasRoomForCaches() bool {
	memory := m.readMemory()
	return memory.HeadroomBytes > memory.TotalBytes/10
}

// hasRoomForReserve keeps the idle sandboxes of all the machine's hosts from
// taking the memory and pids that instances need.
func (m *capacityMonitor) hasRoomForReserve() bool {
	loadAverage, _ := os.ReadFile("/proc/loadavg")
	pidMax, _ := os.ReadFile("/proc/sys/kernel/pid_max")
	var (
		average                          float64
		runningCount, taskCount, maximum int
	)
	_, err := fmt.Sscanf(string(pidMax)+string(loadAverage), "%d\n%f %f %f %d/%d", &maximum, &average, &average, &average, &runningCount, &taskCount)
	return err == nil && taskCount < maximum/2 && m.hasRoomForCaches()
}
