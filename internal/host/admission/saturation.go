package admission

import (
	"cmp"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/forwarder"
)

// A service is saturated when the machine is busy, its instance always has a runnable
// thread, and its responses are late. Further requests would only queue inside the instance,
// where they can neither move to another host nor be refused. See journal/167-throttling.md.
const (
	saturationInterval = 100 * time.Millisecond
	// A saturated instance is runnable, and runs, for at least these fractions of the time.
	minRunnableFraction, minRunFraction = 0.9, 0.05
	// A saturated service may have a backlog of maxQueueDelay, and at least minBacklogLimit requests.
	maxQueueDelay   = 200 * time.Millisecond
	minBacklogLimit = 32
)

// limiter bounds a service's backlog: its requests that have a slot and no response head.
type limiter struct {
	// limit is zero if there is none. It and instances, oldest first, are guarded by Shell.mutex.
	limit     int
	instances []*instance
	// answerRate is a moving average, per second.
	answerRate float64
	needsLimit bool

	sampled           *instance
	sampleTime        time.Time
	runTime, waitTime time.Duration
	isSaturated       bool
}

// sharedDetector exists while its service has an instance on this host.
type sharedDetector struct {
	*forwarder.QueueDetector
	instanceCount int
}

func (s *Shell) retainDetectorLocked(serviceKey string) *sharedDetector {
	if s.detectors[serviceKey] == nil {
		s.detectors[serviceKey] = &sharedDetector{QueueDetector: forwarder.NewQueueDetector(s.config.ReadClock())}
	}
	s.detectors[serviceKey].instanceCount++
	return s.detectors[serviceKey]
}

func (s *Shell) countBacklogLocked(serviceKey string, instances []*instance) int {
	backlog := s.core.CountInstanceWaiters(serviceKey)
	for _, running := range instances {
		backlog += running.endpoint.CountUnanswered()
	}
	return backlog
}

func (s *Shell) isAtLimitLocked(serviceKey string) bool {
	l := s.limiters[serviceKey]
	return l != nil && l.limit > 0 && s.countBacklogLocked(serviceKey, l.instances) >= l.limit
}

func (s *Shell) startSaturationMonitorLocked() {
	if s.limiters == nil && s.ctx.Err() == nil {
		s.limiters = map[string]*limiter{}
		s.goroutines.Go(s.monitorSaturation)
	}
}

// monitorSaturation ends when no service has a large backlog.
func (s *Shell) monitorSaturation() {
	cpu := cpuMonitor{isBusy: true} // until its second sample, so that the instances' first is not skipped
	for previousTime := time.Duration(0); s.ctx.Err() == nil; time.Sleep(saturationInterval) {
		now := s.lockCore()
		limiters := s.updateLimitersLocked(now - previousTime)
		isDone := len(limiters) == 0 && previousTime != 0
		if s.limiters, previousTime = limiters, now; isDone {
			s.limiters = nil
		}
		if s.unlockCore(now); isDone {
			return
		}
		isBusy := len(limiters) > 0 && cpu.sampleIsBusy()
		for _, l := range limiters {
			l.sampleInstance(isBusy)
		}
		if isBusy {
			s.applyLimits(limiters)
		}
	}
}

// updateLimitersLocked returns the limiters of the services that need one.
func (s *Shell) updateLimitersLocked(elapsed time.Duration) map[string]*limiter {
	instancesByService := map[string][]*instance{}
	for _, running := range s.instances {
		if running.isLeasable && (running.sampledAnswerCount < running.leaseCount || running.endpoint.CountUnanswered() > 0) {
			instancesByService[running.serviceKey] = append(instancesByService[running.serviceKey], running)
		}
	}
	limiters := map[string]*limiter{}
	for serviceKey, instances := range instancesByService {
		answerCount := 0
		for _, running := range instances {
			total := running.leaseCount - running.endpoint.CountUnanswered()
			answerCount, running.sampledAnswerCount = answerCount+total-running.sampledAnswerCount, total
		}
		l, backlog := cmp.Or(s.limiters[serviceKey], &limiter{}), s.countBacklogLocked(serviceKey, instances)
		if l.relaxLimit(backlog); l.limit > 0 || backlog >= minBacklogLimit {
			slices.SortFunc(instances, func(a, b *instance) int { return cmp.Compare(a.id, b.id) })
			l.instances, limiters[serviceKey] = instances, l
			l.answerRate += (float64(answerCount)/elapsed.Seconds() - l.answerRate) / 2
			l.needsLimit = instances[0].detector.CheckNeedsLimit(answerCount > 0, s.config.ReadClock())
		}
	}
	return limiters
}

// relaxLimit doubles the limit of a service that was not saturated, and removes it once it is far above backlog.
func (l *limiter) relaxLimit(backlog int) {
	if !l.isSaturated {
		if l.limit *= 2; l.limit > 8*backlog {
			l.limit = 0
		}
	}
}

// sampleInstance judges by the oldest instance, which the gate fills first.
func (l *limiter) sampleInstance(isMachineBusy bool) {
	if !isMachineBusy {
		l.sampled, l.isSaturated = nil, false
		return
	}
	oldest := l.instances[0]
	runTime, waitTime := oldest.process.ReadCPUTimes()
	elapsed := time.Since(l.sampleTime).Seconds()
	runFraction, waitFraction := (runTime-l.runTime).Seconds()/elapsed, (waitTime-l.waitTime).Seconds()/elapsed
	l.isSaturated = oldest == l.sampled && l.needsLimit && runFraction+waitFraction >= minRunnableFraction && runFraction*float64(len(l.instances)) >= minRunFraction
	l.sampled, l.sampleTime, l.runTime, l.waitTime = oldest, time.Now(), runTime, waitTime
}

func (s *Shell) applyLimits(limiters map[string]*limiter) {
	now := s.lockCore()
	defer s.unlockCore(now)
	for serviceKey, l := range limiters {
		if l.isSaturated {
			// Requests that wait for a database are no queue, so allow for the app's own response time.
			allowedDelay := maxQueueDelay + 2*l.sampled.endpoint.GetMinResponseTime()
			l.limit = max(minBacklogLimit, int(l.answerRate*allowedDelay.Seconds()))
			s.core.ShedWaiters(serviceKey, s.countBacklogLocked(serviceKey, l.instances)-l.limit, now)
		}
	}
}
