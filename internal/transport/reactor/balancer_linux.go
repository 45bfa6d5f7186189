package reactor

import (
	"sync/atomic"
"os"
"strconv"
	"time"
)

// A wake-up costs more than a request, and a loop shares each one among all the
// requests that arrived meanwhile. So load is packed onto the first few loops of
// a group, the active ones. See journal/483-net-utilization.md.
const (
	// BalanceInterval is the period over which load is measured.
	BalanceInterval = 25 * time.Millisecond

	// iterationOverhead is what an iteration costs on a VM whatever its number of requests: a wake-up,
	// and a read and a write of a session. Utilization omits it, because more load makes iterations
	// longer and fewer. With it, a loop with small batches would always look nearly full.

	// The active set grows after growIntervalCount intervals above growUtilization. Each loop feeds
	// one loop of a peer, which may have more work per request, so the peers' utilization counts too.

	// It shrinks if one loop fewer would have stayed below shrinkUtilization over shrinkDelay.
	shrinkDelay       = 250 * time.Millisecond

	peerReportLifetime = 3 * BalanceInterval
	// imbalanceFactor is how far above its group's least busy loop a loop must be for spreading to help.
	imbalanceFactor = 1.5

	// An open stream cannot move, so quiet ones are spread before they all turn active.
	connectionsPerLoop = 3000

	// Open streams can overload one active loop while the others have room. A loop that is above
	// divertPercent, and divertMarginPercent above the least busy one, passes keys on to the others.
	divertPercent       = 75
	divertMarginPercent = 20
	// A loop diverts a multiple of 1/keyShareCount of its keys. That rises by divertStep
	// in each interval with an imbalance, and falls by one in each other.
	keyShareCount = 128
	divertStep    = 8
)

// loopLoad is written by its loop and read by the balancer.
type loopLoad struct {
	busyTime        atomic.Int64 // without iterationOverhead, so it may be negative
	connectionCount atomic.Int64
	peerPercent     atomic.Int64
	peerReportTime  atomic.Int64

	// These are written by the balancer.
	imbalancedPercent  atomic.Int64
	divertedShareCount atomic.Int64
	ownPercent         atomic.Int64
	pathPercent        int // the higher of the loop's own utilization and its peers'
}

func (l *loopLoad) addIteration(duration time.Duration) {
	l.busyTime.Add(int64(duration - iterationOverhead))
}

// loadSample is the load of all loops in one interval.
type loadSample struct {
	interval, busyTime            time.Duration
	connectionCount               int
	peerBusyTime, maxPeerBusyTime time.Duration
}

// balancer computes the number of active loops.
type balancer struct {
	overloadedCount int        // consecutive intervals
	window          loadSample // the sum of the intervals since the last overload or decision to shrink
}

func (b *balancer) computeActiveCount(activeCount int, sample loadSample) int {
	if sample.computeDemand() > growUtilization*float64(activeCount) {
		b.window = loadSample{}
		if b.overloadedCount++; b.overloadedCount >= growIntervalCount {
			activeCount += (activeCount + 1) / 2
		}
	} else {
		b.overloadedCount = 0
		b.window.addSample(sample)
	}
	if b.window.interval >= shrinkDelay {
		if b.window.isUnderloaded(activeCount) {
			activeCount -= int(b.window.interval / shrinkDelay)
		}
		b.window = loadSample{}
	}
	return max(activeCount, 1+sample.connectionCount/connectionsPerLoop)
}

func (s *loadSample) addSample(other loadSample) {
	s.interval += other.interval
	s.busyTime += other.busyTime
	s.peerBusyTime += other.peerBusyTime
	s.maxPeerBusyTime += other.maxPeerBusyTime
}

// computeDemand returns how many loops the load would fill, here or on the peers.
func (s *loadSample) computeDemand() float64 {
	return float64(max(s.busyTime, s.peerBusyTime)) / float64(s.interval)
}

func (s *loadSample) isUnderloaded(activeCount int) bool {
	hasOverloadedPeer := float64(s.maxPeerBusyTime) > growUtilization*float64(s.interval)
	return s.computeDemand() < shrinkUtilization*float64(activeCount-1) && !hasOverloadedPeer
}

// recordIteration runs at the end of each iteration. Whichever loop first passes
// the interval's end balances, so an idle group needs no timer.
func (l *Loop) recordIteration() {
	endTime, g := time.Since(clockOrigin), l.group
	l.load.addIteration(endTime - l.now)
	startTime := g.intervalStartTime.Load()
	sample := loadSample{interval: endTime - time.Duration(startTime)}
	if sample.interval < BalanceInterval || !g.intervalStartTime.CompareAndSwap(startTime, int64(endTime)) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.sampleLoops(&sample, endTime)
	activeCount := min(g.balancer.computeActiveCount(l.CountActiveLoops(), sample), len(g.loops))
	g.activeCount.Store(int32(activeCount))
	divertKeys(g.loops[:activeCount])
}

func (g *Group) sampleLoops(sample *loadSample, now time.Duration) {
	minPercent := 100
	for _, loop := range g.loops {
		load := &loop.load
		// An iteration counts when it ends. The excess of a long one fills the intervals in which none ends.
		totalTime := time.Duration(max(load.busyTime.Swap(0), 0))
		busyTime := min(totalTime, sample.interval)
		load.busyTime.Add(int64(min(totalTime-busyTime, peerReportLifetime)))
		peerPercent := 0
		if now-time.Duration(load.peerReportTime.Load()) < peerReportLifetime {
			peerPercent = int(load.peerPercent.Load())
		}
		ownPercent := int(100 * busyTime / sample.interval)
		load.ownPercent.Store(int64(ownPercent))
		load.pathPercent, minPercent = max(ownPercent, peerPercent), min(minPercent, ownPercent)

		sample.busyTime += busyTime
		peerBusyTime := sample.interval * time.Duration(peerPercent) / 100
		sample.peerBusyTime += peerBusyTime
		sample.maxPeerBusyTime = max(sample.maxPeerBusyTime, peerBusyTime)
		sample.connectionCount += int(load.connectionCount.Load())
	}
	for _, loop := range g.loops {
		percent := loop.GetUtilization()
		if float64(percent) < imbalanceFactor*float64(minPercent) {
			percent = 0
		}
		loop.load.imbalancedPercent.Store(int64(percent))
	}
}

func divertKeys(activeLoops []*Loop) {
	minPercent := 100
	for _, loop := range activeLoops {
		minPercent = min(minPercent, loop.load.pathPercent)
	}
	for _, loop := range activeLoops {
		step := int64(-1)
		if loop.load.pathPercent > max(divertPercent, minPercent+divertMarginPercent) {
			step = divertStep
		}
		loop.load.divertedShareCount.Store(min(max(loop.load.divertedShareCount.Load()+step, 0), keyShareCount))
	}
}

// GetUtilization returns the loop's recent utilization in percent, without iterationOverhead. It is safe for concurrent use.
func (l *Loop) GetUtilization() int { return int(l.load.ownPercent.Load()) }

// GetImbalancedUtilization returns the loop's recent utilization in percent, or
// zero if the group's other loops are about as busy.
func (l *Loop) GetImbalancedUtilization() int { return int(l.load.imbalancedPercent.Load()) }

// ReportPeerUtilization takes GetImbalancedUtilization of a loop that l sends
// work to. A report lasts briefly, so repeat it every BalanceInterval.
func (l *Loop) ReportPeerUtilization(percent int) {
	if int64(percent) >= l.load.peerPercent.Load() || l.now-time.Duration(l.load.peerReportTime.Load()) >= BalanceInterval {
		l.load.peerPercent.Store(int64(percent))
		l.load.peerReportTime.Store(int64(l.now))
	}
}

// CountActiveLoops returns how many loops of l's group take new work. It is safe for concurrent use.
func (l *Loop) CountActiveLoops() int { return int(l.group.activeCount.Load()) }

// SelectActiveLoop maps key to an active loop of l's group, by jump consistent
// hashing: when the active set changes, as few keys as possible change their
// loop. It is safe for concurrent use.
func (l *Loop) SelectActiveLoop(key uint64) (selected *Loop) {
	const maxAttemptCount = 8
	for range maxAttemptCount {
		for next, activeCount, state := 0, l.CountActiveLoops(), key; next < activeCount; {
			selected, state = l.group.loops[next], state*2862933555777941757+1
			next = int(uint64(next+1) << 31 / (state>>33 + 1))
		}
		if key = key*6364136223846793005 + 1; int64(key>>32%keyShareCount) >= selected.load.divertedShareCount.Load() {
			break
		}
	}
	return selected
}

func Knob(name string, d int) int { if v, err := strconv.Atoi(os.Getenv(name)); err == nil { d = v }; return d }
var growUtilization, shrinkUtilization = float64(Knob("X_G", 85))/100, float64(Knob("X_S", 75))/100
var iterationOverhead, growIntervalCount = time.Duration(Knob("X_C", 40))*time.Microsecond, Knob("X_N", 2)
