//go:build linux

package process

import (
	"fmt"
	"os"
	"sync"
	"time"

	"cirrus.example/cirrus/internal/driver"
	"cirrus.example/cirrus/internal/driver/sandbox/cgroup"
)

const (
	// A sample older than refreshAge is refreshed in the background. One older
	// than maxSampleAge is refreshed before it is used.
	refreshAge   = 50 * time.Millisecond
	maxSampleAge = time.Second
	// refreshDelay keeps a background refresh from competing with the wake that caused it.
	refreshDelay = 25 * time.Millisecond
	// restoreEstimateBytes is charged for each restore until the next sample shows its real use.
	restoreEstimateBytes = 8 << 20
	// The memory reserve is for the host, the page cache and the growth of running instances.
	memoryReserveDivisor = 20
	minimumMemoryReserve = 128 << 20
)

// capacityMonitor samples the machine's memory on demand.
type capacityMonitor struct {
	readBytes func() (total, available int64)

	mutex        sync.Mutex
	memory       driver.Memory
	sampledAt    time.Time
	isRefreshing bool
}

func newCapacityMonitor() *capacityMonitor {
	return &capacityMonitor{readBytes: cgroup.NewMemoryReader().ReadMemory}
}

func (m *capacityMonitor) takeSample() driver.Memory {
	total, available := m.readBytes()
	reserve := max(total/memoryReserveDivisor, minimumMemoryReserve)
	return driver.Memory{TotalBytes: total, HeadroomBytes: max(available-reserve, 0)}
}

func (m *capacityMonitor) readMemory() driver.Memory { return m.chargeMemory(0) }

func (m *capacityMonitor) admitRestore() bool {
	return m.chargeMemory(restoreEstimateBytes).HeadroomBytes > 0
}

// chargeMemory returns the memory before the charge.
func (m *capacityMonitor) chargeMemory(chargeBytes int64) driver.Memory {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if age := time.Since(m.sampledAt); age > maxSampleAge || (age > refreshAge && m.memory.HeadroomBytes == 0) {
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
	before := m.memory
	m.memory.HeadroomBytes = max(before.HeadroomBytes-chargeBytes, 0)
	return before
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
	memory := m.readMemory()
	return err == nil && taskCount < maximum/2 && memory.HeadroomBytes > memory.TotalBytes/10
}
