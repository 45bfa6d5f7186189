package instances

import (
	"time"

	"cirrus.example/cirrus/internal/host/core/gate"
)

const loadInterval = 250 * time.Millisecond

// monitorLoad reports the machine's memory to the core, so that it
// spills or refuses before memory runs out. It ends when the host has no instance.
func (s *Shell) monitorLoad() {
	for ticks, isRunning := time.Tick(loadInterval), true; isRunning; {
		select {
		case <-s.ctx.Done():
			return
		case <-ticks:
		}
		load := gate.LoadNormal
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
