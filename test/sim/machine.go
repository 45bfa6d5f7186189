package sim

import (
	"fmt"
	"time"
)

// machine runs one process at a time and has its own clock.
type machine struct {
	cluster *cluster
	index   int
	address string
	// blockedTargets has a bit for each machine that this one's packets do not reach.
	blockedTargets uint64
	clockRate      float64
	clockOffset    time.Duration

	// processID changes with each start. It is zero while no process runs.
	processID   uint64
	hasPower    bool
	pausedUntil time.Duration
}

// networkConditions apply to all datagrams.
type networkConditions struct {
	maxDelay time.Duration
	// A straggler is delayed by up to maxStragglerDelay.
	lossProbability, duplicateProbability, stragglerProbability float64
}

const maxStragglerDelay = 20 * time.Second

func (c *cluster) addMachine(name string) *machine {
	added := &machine{
		cluster: c, index: len(c.machines), address: fmt.Sprintf("%s@%d", name, len(c.machines)),
		// The extreme rates differ by just under the declared limit of 10%.
		clockRate:   drawElement(c, 0.954, 1.049, 0.954+0.095*c.random.Float64()),
		clockOffset: time.Minute + c.drawDuration(time.Hour),
	}
	c.machines = append(c.machines, added)
	return added
}

func (m *machine) String() string { return m.address }

func (m *machine) startProcess() {
	m.processID, m.hasPower, m.pausedUntil = m.cluster.random.Uint64()|1, true, 0
}

func (m *machine) isRunning() bool { return m.processID != 0 }
func (m *machine) isPaused() bool  { return m.cluster.now < m.pausedUntil }

func (m *machine) readClock() time.Duration {
	return m.clockOffset + time.Duration(float64(m.cluster.now)*m.clockRate)
}

var clockOrigin = time.Unix(0, 0)

func (m *machine) readTime() time.Time { return clockOrigin.Add(m.readClock()) }

// computeDelay returns the simulated time until the machine's clock has passed deadline.
func (m *machine) computeDelay(deadline time.Duration) time.Duration {
	return max(0, time.Duration(float64(deadline-m.readClock())/m.clockRate)) + 2
}

// schedule runs a handler in the current process after delay and after any pause.
func (m *machine) schedule(delay time.Duration, handle func()) {
	processID := m.processID
	m.cluster.schedule(delay, func() {
		switch {
		case processID == 0 || m.processID != processID:
		case m.isPaused():
			m.schedule(m.pausedUntil-m.cluster.now+m.cluster.drawDuration(time.Millisecond), handle)
		default:
			handle()
		}
	})
}

func (m *machine) repeat(interval time.Duration, handle func()) {
	var run func()
	run = func() {
		handle()
		m.schedule(time.Duration(float64(interval)/m.clockRate), run)
	}
	m.schedule(m.cluster.drawDuration(min(interval, 100*time.Millisecond)), run)
}

func (m *machine) canReach(target *machine) bool {
	return m.blockedTargets&(1<<target.index) == 0 && m.hasPower && target.hasPower
}

func (m *machine) isConnectedTo(peer *machine) bool { return m.canReach(peer) && peer.canReach(m) }

func (m *machine) blockTarget(target *machine) { m.blockedTargets |= 1 << target.index }

// sendDatagram runs handle zero or more times, in whichever process runs on target at the arrival.
func (m *machine) sendDatagram(target *machine, handle func()) {
	c := m.cluster
	if target == nil || !m.canReach(target) {
		return
	}
	for isSending := true; isSending; isSending = c.drawBool(c.network.duplicateProbability) {
		if c.drawBool(c.network.lossProbability) {
			continue
		}
		delay := c.drawDuration(c.network.maxDelay)
		if c.drawBool(c.network.stragglerProbability) {
			delay = c.drawDuration(drawElement(c, 100*time.Millisecond, 2*time.Second, maxStragglerDelay))
			c.lastArrivalAt = max(c.lastArrivalAt, c.now+delay)
		}
		c.schedule(delay, func() {
			if target.isPaused() {
				target.schedule(0, handle)
			} else if target.isRunning() {
				handle()
			}
		})
	}
}

// sendReply is sendDatagram for a reply, which only the process that asked can receive.
func (m *machine) sendReply(target *machine, processID uint64, handle func()) {
	m.sendDatagram(target, func() {
		if target.processID == processID {
			handle()
		}
	})
}
