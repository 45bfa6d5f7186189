package instances

import "time"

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
		isFull := s.config.Driver.ReadMemory().HeadroomBytes <= 0
		now := s.lockCore()
		isRunning = len(s.instances) > 0 || isFull
		s.isMonitoringLoad = isRunning
		s.core.SetMemoryFull(isFull)
		s.unlockCore(now)
	}
}
