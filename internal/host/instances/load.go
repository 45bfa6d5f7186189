package instances

import (
	"errors"
	"log/slog"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"cirrus.example/cirrus/internal/host/core/gate"
)

const (
	loadInterval = 250 * time.Millisecond
	// The gap between the two CPU utilizations keeps the load level from oscillating.
	busyUtilization   = 0.85
	normalUtilization = 0.70
)

// monitorLoad reports the machine's memory and CPU to the core, so that it
// spills or refuses before either runs out. It ends when the host has no instance.
func (s *Shell) monitorLoad() {
	var cpu cpuMonitor
	for ticks, isRunning := time.Tick(loadInterval), true; isRunning; {
		select {
		case <-s.ctx.Done():
			return
		case <-ticks:
		}
		load := gate.LoadNormal
		if cpu.sampleIsBusy() {
			load = gate.LoadBusy
		}
		memory := s.config.Driver.ReadMemory()
		if memory.HeadroomBytes <= 0 {
			load = gate.LoadFull
		}
		now := s.lockCore()
		if isRunning = len(s.instances) > 0 || load == gate.LoadFull; !isRunning {
			s.isMonitoringLoad, load = false, gate.LoadNormal
		}
		s.core.SetLoad(load, now)
		s.unlockCore(now)
	}
}

type cpuMonitor struct {
	idleSeconds, totalSeconds float64
	sampleCount               int
	isBusy                    bool
}

// sampleIsBusy judges the interval since the previous call, on the CPUs that
// this process and so its instances may use.
func (m *cpuMonitor) sampleIsBusy() bool {
	var statistics procfs.Stat
	var allowedCPUs unix.CPUSet
	fileSystem, err := procfs.NewDefaultFS()
	if err == nil {
		statistics, err = fileSystem.Stat()
	}
	if err = errors.Join(err, unix.SchedGetaffinity(os.Getpid(), &allowedCPUs)); err != nil {
		slog.Debug("cannot read CPU times", "error", err)
	} else {
		m.addSample(statistics.CPU, &allowedCPUs)
	}
	return m.isBusy
}

func (m *cpuMonitor) addSample(timesByCPU map[int64]procfs.CPUStat, allowedCPUs *unix.CPUSet) {
	var idle, total float64
	for index, times := range timesByCPU {
		if allowedCPUs.IsSet(int(index)) {
			idle += times.Idle + times.Iowait
			total += times.Idle + times.Iowait + times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
		}
	}
	if m.totalSeconds > 0 && total > m.totalSeconds {
		utilization := 1 - (idle-m.idleSeconds)/(total-m.totalSeconds)
		m.isBusy = utilization > busyUtilization || m.isBusy && utilization > normalUtilization
	}
	m.idleSeconds, m.totalSeconds = idle, total
	m.sampleCount++
}
