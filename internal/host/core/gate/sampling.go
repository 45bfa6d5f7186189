package gate

import (
	"math"
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
	"cirrus.example/cirrus/internal/transport/session"
)

// A sample costs about as much as a request, so its interval depends on what waits for the result.
const (
	// blockedSampleInterval applies while a request or a restore waits for the instance's CPU use to fall.
	blockedSampleInterval = 10 * time.Millisecond
	// activeSampleInterval applies after a new lease, and while the instance is busy.
	activeSampleInterval = limiter.ControlInterval
	// streamSampleInterval applies while the instance has only older leases.
	streamSampleInterval = time.Second
	// minSampledRequestCount is the number of ended leases that are worth a sample.
	minSampledRequestCount = 8
)

// SampleRequest asks the caller to read an instance's CPU counters and to call AddCPUSample.
// The caller may omit that while it cannot tell whether the instance waits for a CPU.
type SampleRequest struct {
	Instance InstanceID
	// IsOverloaded asks for OverloadedCPUWeight, until a later request has it unset.
	IsOverloaded bool
}

// OverloadedCPUWeight is the CPU weight of instances whose requests are being returned, relative to their neighbors'.
const OverloadedCPUWeight = 1.0 / 8

// samplingState describes the latest SampleRequest of an instance.
type samplingState struct {
	time         time.Duration
	requestCount uint64
	isOverloaded bool
}

// MarkAnswered reports the response head of a lease that stays open. Release implies it.
func (g *Gate) MarkAnswered(id LeaseID, now time.Duration) {
	if lease := g.leases.find(id); lease != nil && lease.instance != nil {
		lease.leaveLimiter(false, now)
		g.endWake(lease.instance)
		g.updateService(lease.service, now)
	}
}

func (l *lease) leaveLimiter(isAbandoned bool, now time.Duration) {
	if !l.isAnswered {
		l.isAnswered = true
		l.instance.limiter.EndRequest(l.limiterRequest, isAbandoned, now)
	}
}

// AddCPUSample answers a SampleRequest.
func (g *Gate) AddCPUSample(id InstanceID, sample limiter.Sample, now time.Duration) {
	instance := g.instances[id]
	if instance == nil || instance.state == Stopping {
		return
	}
	pool, service := instance.pool, instance.pool.service
	interval := instance.limiter.AddSample(sample)
	instance.cpuTime += time.Duration(interval.UsedCores * float64(interval.Duration))
	if instance.isWaking {
		g.recordWakeSample(instance, sample, interval, now)
	}
	if instance.state != Restoring {
		duration := float64(min(interval.Duration, streamSampleInterval))
		busyCores := interval.RunnableCores
		if instance.isStarved() && now < pool.returningUntil {
			// The pool gets no further instance, so it already has all that this host can give it.
			busyCores *= float64(g.config.CPUCount)
		}
		service.counters.BusyTime += time.Duration(busyCores * duration)
		service.counters.CPUTime += time.Duration(interval.UsedCores * duration)
		if instance.limiter.IsBusy() && instance.leases.length > 1 {
			service.Observer.StartLoadMeasurement(now)
		}
	}
	utilization := 0.0
	for _, member := range pool.instances {
		utilization += member.limiter.GetUtilization()
	}
	pool.balancedCount = int(math.Ceil(utilization / limiter.TargetUtilization))
	g.scheduleNextSample(instance, now)
	g.updateService(service, now)
}

// requestSample is the callback of instance.sampleTimer.
func (g *Gate) requestSample(instance *instance, now time.Duration) {
	if instance.leases.length == 0 && !instance.needsActiveSampling() && instance.requestCount < instance.sampling.requestCount+minSampledRequestCount {
		return
	}
	instance.sampling = samplingState{now, instance.requestCount, now < instance.pool.overloadEndTime}
	g.output.Samples = append(g.output.Samples, SampleRequest{instance.id, instance.sampling.isOverloaded})
	g.scheduleNextSample(instance, now)
}

// needsActiveSampling covers an instance without leases that abandoned requests keep at its limit, since only a sample clears those.
func (i *instance) needsActiveSampling() bool {
	return i.isWaking || i.limiter.IsBusy() || !i.limiter.HasRoom() || i.sampling.isOverloaded
}

func (g *Gate) scheduleNextSample(instance *instance, now time.Duration) {
	switch {
	case instance.pool.waiters.length > 0 && instance.isLimited(), len(g.restoreQueue) > 0 && instance.occupiesWakeSlot():
		g.timers.ScheduleBy(&instance.sampleTimer, max(now, instance.sampling.time+blockedSampleInterval))
	case instance.needsActiveSampling():
		g.schedulePeriodicSample(instance, activeSampleInterval, now)
	case instance.leases.length > 0:
		g.schedulePeriodicSample(instance, streamSampleInterval, now)
	}
}

// schedulePeriodicSample uses a multiple of interval, so that all instances share one timer event.
func (g *Gate) schedulePeriodicSample(instance *instance, interval, now time.Duration) {
	g.timers.ScheduleBy(&instance.sampleTimer, now.Truncate(interval)+interval)
}

// isLimited reports whether only its limiter keeps the instance from taking a lease.
func (i *instance) isLimited() bool { return i.hasFreeSlot() && !i.limiter.HasRoom() }

// isStarved reports whether the machine is the bottleneck of a busy instance, and not its threads or its quota.
func (i *instance) isStarved() bool {
	return i.limiter.IsBusy() && i.limiter.GetUtilization() < limiter.TargetUtilization
}

func (i *instance) hasFreeSlot() bool {
	return i.state == Ready && i.leases.length < i.pool.getConcurrency()
}

// isShortOfCPU reports whether the waiters of pool wait for a limiter or a CPU, and not for a restore.
func (g *Gate) isShortOfCPU(pool *pool) bool {
	counts := pool.countInstances()
	return counts.limited > 0 || g.hasMaxBusyInstances(counts)
}

// returnExpiredWaiters bounds the wait for instances that are short of CPU. The router
// then queues the request, where it can still choose another host or refuse it.
func (g *Gate) returnExpiredWaiters(pool *pool, now time.Duration) {
	if !g.isShortOfCPU(pool) {
		return
	}
	firstReadyAt, usesCPU := now, false
	for _, instance := range pool.instances {
		if instance.state == Ready {
			firstReadyAt = min(firstReadyAt, instance.readyAt)
			usesCPU = usesCPU || instance.limiter.GetUtilization() >= limiter.IdleFraction
			g.scheduleNextSample(instance, now)
		}
	}
	for pool.waiters.head != nil && g.isDue(pool.service, max(pool.waiters.head.admittedAt, firstReadyAt)+limiter.TargetDelay, now) {
		g.shedWaiter(pool.waiters.head, session.RetryLater, now)
		pool.returningUntil = now + limiter.OverloadDuration
		if usesCPU || now < pool.overloadEndTime { // If the instances have only waited for a CPU, a lower weight would prolong that.
			pool.overloadEndTime = now + limiter.OverloadDuration
		}
		pool.service.Observer.StartLoadMeasurement(now)
	}
}
