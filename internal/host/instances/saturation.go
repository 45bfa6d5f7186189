package instances

import (
	"cmp"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/forwarder"
	"cirrus.example/cirrus/internal/transport/reactor"
)

const (
	saturationInterval = 100 * time.Millisecond
	// The monitor starts at minMonitoredCount requests on an instance, or on a busy host.
	minMonitoredCount = 16
)

// sharedBaseline exists while its service has an instance on this host.
type sharedBaseline struct {
	forwarder.BaselineTracker
	instanceCount int
}

func (s *Shell) retainBaselineLocked(serviceKey string) *sharedBaseline {
	if s.baselines[serviceKey] == nil {
		s.baselines[serviceKey] = &sharedBaseline{}
	}
	s.baselines[serviceKey].instanceCount++
	return s.baselines[serviceKey]
}

// monitoredService is guarded by Shell.mutex, except that monitorSaturation calls addCPUSample without it.
type monitoredService struct {
	limiter
	instances []*instance
	// longestQueue is the instance with the most queued requests at the latest sample.
	longestQueue *instance
}

func (m *monitoredService) sampleQueues(instances []*instance, waiterCount int, isHostOverloaded bool, now time.Duration) {
	m.instances, m.longestQueue = instances, slices.MaxFunc(instances, func(a, b *instance) int {
		return cmp.Or(cmp.Compare(a.endpoint.CountQueued(), b.endpoint.CountQueued()),
			cmp.Compare(a.endpoint.ComputeQueueDelay(now), b.endpoint.ComputeQueueDelay(now)))
	})
	m.addQueueSample(queueSample{
		Baseline: m.longestQueue.baseline.ComputeBaseline(now), delay: m.longestQueue.endpoint.ComputeQueueDelay(now),
		queuedCount: countQueued(instances), waiterCount: waiterCount,
	}, isHostOverloaded, now)
}

func countQueued(instances []*instance) (count int) {
	for _, running := range instances {
		count += running.endpoint.CountQueued()
	}
	return count
}

func (s *Shell) countBacklogLocked(serviceKey string, instances []*instance) int {
	return s.core.CountInstanceWaiters(serviceKey) + countQueued(instances)
}

func (s *Shell) isAtLimitLocked(serviceKey string) bool {
	l := s.limiters[serviceKey]
	if l == nil || l.limit == 0 || s.countBacklogLocked(serviceKey, l.instances) < l.limit {
		return false
	}
	l.rejectionTime = reactor.ReadClock()
	return true
}

func (s *Shell) startSaturationMonitorLocked() {
	if s.limiters == nil && s.ctx.Err() == nil {
		s.limiters = map[string]*monitoredService{}
		s.goroutines.Go(s.monitorSaturation)
	}
}

// monitorSaturation ends when no service has a backlog or a limit, and the CPU weight is restored.
func (s *Shell) monitorSaturation() {
	var cpu cpuMonitor
	var overloadEndTime, lowWeightEndTime time.Duration
	cpuWeight := 1.0
	for isFirst := true; s.ctx.Err() == nil; isFirst = false {
		now := s.lockCore()
		limiters := s.updateLimitersLocked(now < overloadEndTime)
		isDone := len(limiters) == 0 && !isFirst && cpuWeight == 1
		if s.limiters = limiters; isDone {
			s.limiters = nil
		}
		if s.unlockCore(now); isDone {
			return
		}
		addCPUSamples(limiters, &cpu)
		var saturatedInstances []*instance
		now = s.lockCore()
		for serviceKey, l := range limiters {
			if l.updateLimit(reactor.ReadClock()) {
				overloadEndTime, saturatedInstances = now+limitRetention, append(saturatedInstances, l.longestQueue)
				s.core.ShedWaiters(serviceKey, s.countBacklogLocked(serviceKey, l.instances)-l.limit, now)
			}
		}
		s.unlockCore(now)
		if slices.ContainsFunc(saturatedInstances, func(i *instance) bool {
			return i.cost.sampleIsCostly(i.process.ReadCPUTime, i.endpoint.CountRequests(), now)
		}) {
			lowWeightEndTime = now + limitRetention
		}
		cpuWeight = s.updateCPUWeight(cpuWeight, now < lowWeightEndTime)
		time.Sleep(saturationInterval)
	}
}

// addCPUSamples samples cpu at most once, and resets it if no limiter needs a sample.
func addCPUSamples(limiters map[string]*monitoredService, cpu *cpuMonitor) {
	isSampled := false
	for _, l := range limiters {
		if l.needsCPUSample() && !isSampled {
			cpu.sampleIsBusy()
			isSampled = true
		}
		// The first sample has no result, and must not delay the instances' first.
		l.addCPUSample(cpu.isBusy || cpu.sampleCount == 1, l.longestQueue.process.HasRunnableThread, reactor.ReadClock())
	}
	if !isSampled {
		*cpu = cpuMonitor{}
	}
}

// updateLimitersLocked returns the limiters of the services that need one.
func (s *Shell) updateLimitersLocked(isHostOverloaded bool) map[string]*monitoredService {
	instancesByService := map[string][]*instance{}
	for _, running := range s.instances {
		if running.isLeasable && (running.endpoint.CountQueued() > 0 || s.limiters[running.serviceKey] != nil) {
			instancesByService[running.serviceKey] = append(instancesByService[running.serviceKey], running)
		}
	}
	limiters := map[string]*monitoredService{}
	for serviceKey, instances := range instancesByService {
		if l := s.limiters[serviceKey]; l != nil && l.limit > 0 || s.countBacklogLocked(serviceKey, instances) >= forwarder.MinQueueLength {
			limiters[serviceKey] = cmp.Or(l, &monitoredService{})
			limiters[serviceKey].sampleQueues(instances, s.core.CountInstanceWaiters(serviceKey), isHostOverloaded, reactor.ReadClock())
		}
	}
	return limiters
}
