package reactor

import (
	"sync/atomic"
	"time"
)

// A wake-up costs more than a request, and a loop shares each one among all the
// requests that arrived meanwhile. So load is packed onto the first few loops of
// a group, the active ones. Utilization alone cannot say when more are needed: a
// loop with small batches is always nearly busy. See journal/034-loop-packing.md.
const (
	balanceInterval = 25 * time.Millisecond

	// The active set grows after growIntervalCount intervals above both limits.
	growUtilization   = 0.9
	growIterationTime = 120 * time.Microsecond
	growIntervalCount = 2

	// It shrinks after shrinkDelay below either limit.
	shrinkUtilization   = 0.4
	shrinkIterationTime = 50 * time.Microsecond
	shrinkDelay         = 250 * time.Millisecond

	// An open stream cannot move, so quiet ones are spread before they all turn active.
	connectionsPerLoop = 5000
)

// loopLoad is written by its loop and read by the balancer.
type loopLoad struct {
	busyTime        atomic.Int64
	iterationCount  atomic.Int64
	connectionCount atomic.Int64
}

// loadSample is the load of all loops in one interval.
type loadSample struct {
	interval, busyTime              time.Duration
	iterationCount, connectionCount int
}

// balancer computes the number of active loops.
type balancer struct {
	overloadedCount int           // consecutive intervals
	underloadedTime time.Duration // since the last change or the last interval with enough load
}

func (b *balancer) computeActiveCount(activeCount int, sample loadSample) int {
	utilization := float64(sample.busyTime) / float64(sample.interval) / float64(activeCount)
	iterationTime := sample.busyTime / time.Duration(max(sample.iterationCount, 1))
	switch {
	case utilization > growUtilization && iterationTime > growIterationTime:
		b.underloadedTime = 0
		if b.overloadedCount++; b.overloadedCount >= growIntervalCount {
			activeCount += (activeCount + 1) / 2
		}
	case utilization < shrinkUtilization || iterationTime < shrinkIterationTime:
		b.overloadedCount = 0
		b.underloadedTime += sample.interval
		activeCount -= int(b.underloadedTime / shrinkDelay)
		b.underloadedTime %= shrinkDelay
	default:
		*b = balancer{}
	}
	return max(activeCount, 1+sample.connectionCount/connectionsPerLoop)
}

// recordIteration runs at the end of each iteration. Whichever loop first passes
// the interval's end balances, so an idle group needs no timer.
func (l *Loop) recordIteration() {
	endTime, g := time.Since(clockOrigin), l.group
	l.load.busyTime.Add(int64(endTime - l.now))
	l.load.iterationCount.Add(1)
	startTime := g.intervalStartTime.Load()
	sample := loadSample{interval: endTime - time.Duration(startTime)}
	if sample.interval < balanceInterval || !g.intervalStartTime.CompareAndSwap(startTime, int64(endTime)) {
		return
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	for _, loop := range g.loops {
		sample.busyTime += time.Duration(loop.load.busyTime.Swap(0))
		sample.iterationCount += int(loop.load.iterationCount.Swap(0))
		sample.connectionCount += int(loop.load.connectionCount.Load())
	}
	g.activeCount.Store(int32(min(g.balancer.computeActiveCount(l.CountActiveLoops(), sample), len(g.loops))))
}

// CountActiveLoops returns how many loops of l's group take new work. It is safe for concurrent use.
func (l *Loop) CountActiveLoops() int { return int(l.group.activeCount.Load()) }

// SelectActiveLoop maps key to an active loop of l's group, by jump consistent
// hashing: when the active set changes, as few keys as possible change their
// loop. It is safe for concurrent use.
func (l *Loop) SelectActiveLoop(key uint64) *Loop {
	index := 0
	for next, activeCount := 0, l.CountActiveLoops(); next < activeCount; {
		index, key = next, key*2862933555777941757+1
		next = int(uint64(index+1) << 31 / (key>>33 + 1))
	}
	return l.group.loops[index]
}
