// Package scaler is the policy of a service's home: how many hosts the service needs, which
// ones, and each one's share of the cap. It has no I/O or clock, and the safety of the cap
// does not depend on it.
package scaler

import (
	"math"
	"slices"
	"time"

	"cirrus.example/cirrus/internal/host/core/limiter"
)

const (
	// BusyUtilization is the utilization from which a host has no capacity left for a service.
	BusyUtilization = 0.9
	// A spread grows beyond its replicas to the minimum of growthSampleCount samples, so
	// that a short burst starts no downloads, and by at most maxGrowthFactor at once.
	growthSampleCount = 3
	maxGrowthFactor   = 16
	// maxHostCount bounds the home's messages and the size of the shard record.
	maxHostCount = 256
	// minOverloadCPUTime is the CPU time per host that a CPU-bound service must have used without emptying its
	// queue. It is no wall-clock time, because other work can stall a cheap service for any duration.
	minOverloadCPUTime = 0
)

// Sample is the load of a service since the previous sample, summed over its hosts.
type Sample struct {
	Duration time.Duration
	// BusyHosts is the sum of the hosts' utilizations by the service, each at most 1.
	BusyHosts float64
	// CPUTime is what the service has used. Unlike BusyHosts, it excludes waits behind other work.
	CPUTime time.Duration
	// ArrivalRate counts requests per second at routers, and AdmissionRate at instances.
	ArrivalRate, AdmissionRate float64
	// Backlog is the mean number of requests in routers' queues. Demand is the current number on hosts.
	Backlog float64
	Demand  int
	// ReadyCount counts the hosts that serve, and AcceptedCount also those that prepare to.
	ReadyCount, AcceptedCount int
	// CanGrow means that further hosts are expected to accept.
	CanGrow bool
}

// Limits describes the service.
type Limits struct {
	Cap, ReplicaCount int
	// SlotsPerHost is the number of open requests whose instances one host should hold in memory.
	SlotsPerHost int
}

// Target is the range for the number of hosts. Both bounds are at least 1.
type Target struct {
	MinCount, MaxCount int
	// IsOverloaded means that the hosts have no spare CPU and no further one accepts.
	IsOverloaded bool
}

type peak struct {
	hostCount int
	expiresAt time.Duration
}

// Scaler sizes one service by target tracking on the runnable time of its instances.
type Scaler struct {
	// ShrinkDelay is the window over which Target.MaxCount is the maximum of Target.MinCount.
	ShrinkDelay time.Duration

	// needs holds the fully used hosts that the latest samples call for, newest first.
	needs       [growthSampleCount]float64
	sampleCount int
	// peaks is a monotonic queue for the sliding maximum: hostCount decreases along it.
	peaks []peak
	// The ratio of these exponentially decayed sums is the mean wait, by Little's law.
	backlogSum, admissionRateSum float64
	// minRequestCost is the lowest ratio of busyHostsSum to admissionRateSum so far, in host-seconds.
	busyHostsSum, minRequestCost float64
	// backloggedCPUTime is compared with minOverloadCPUTime.
	backloggedCPUTime time.Duration
	overloadedUntil   time.Duration
}

// RetainHosts keeps Target.MaxCount at hostCount or above for ShrinkDelay.
func (s *Scaler) RetainHosts(hostCount int, now time.Duration) {
	s.peaks = slices.DeleteFunc(s.peaks, func(p peak) bool { return p.hostCount <= hostCount || p.expiresAt <= now })
	s.peaks = append(s.peaks, peak{hostCount, now + s.ShrinkDelay})
}

// NeedsSamples reports whether there are too few samples to grow beyond the replicas.
func (s *Scaler) NeedsSamples() bool { return s.sampleCount < growthSampleCount }

// IsIdle reports whether one host was enough in the latest sample and during ShrinkDelay.
func (s *Scaler) IsIdle() bool {
	return s.needs[0] <= limiter.TargetUtilization && !s.NeedsSamples() && s.peaks[0].hostCount == 1
}

// AddSample returns the target that follows from sample and the earlier ones.
func (s *Scaler) AddSample(sample Sample, limits Limits, now time.Duration) Target {
	s.sampleCount++
	copy(s.needs[1:], s.needs[:])
	decay := math.Exp(-sample.Duration.Seconds() / limiter.MaxBurstDelay.Seconds())
	s.backlogSum = decay*s.backlogSum + sample.Backlog
	s.admissionRateSum = decay*s.admissionRateSum + sample.AdmissionRate
	s.busyHostsSum = decay*s.busyHostsSum + sample.BusyHosts
	s.needs[0] = min(sample.computeNeed(), s.computeMaxNeed(sample))
	sustainedNeed := slices.Min(s.needs[:])

	size := sustainedNeed / limiter.TargetUtilization
	if s.needs[0] > float64(sample.ReadyCount) { // Replicas have the files, so one sample justifies them.
		size = max(size, min(s.needs[0]/limiter.TargetUtilization, float64(limits.ReplicaCount)))
	}
	// An instance with a background thread is runnable without any request.
	requestCount := float64(sample.Demand) + sample.Backlog + sample.ArrivalRate*sample.Duration.Seconds()
	size = max(min(size, requestCount), float64(sample.Demand)/float64(limits.SlotsPerHost))
	desiredCount := max(1, min(int(math.Ceil(size)), limits.Cap, maxGrowthFactor*max(1, sample.ReadyCount)))
	minCount := min(desiredCount, maxHostCount)
	s.RetainHosts(minCount, now)

	s.detectOverload(sample, desiredCount, now)
	return Target{MinCount: minCount, MaxCount: s.peaks[0].hostCount, IsOverloaded: now < s.overloadedUntil}
}

func (s *Scaler) detectOverload(sample Sample, desiredCount int, now time.Duration) {
	if sample.Backlog < 1 {
		s.backloggedCPUTime = 0
	}
	sample.Backlog = 0 // The backlog of a burst that has ended is served late, and not refused.
	if sample.AcceptedCount >= desiredCount || min(slices.Min(s.needs[:]), sample.computeNeed()) < BusyUtilization*float64(sample.AcceptedCount) {
		return
	}
	s.backloggedCPUTime += sample.CPUTime / time.Duration(max(1, sample.ReadyCount))
	// Refusals keep the queue short, so it only decides the start of an overload.
	isLasting := s.backloggedCPUTime >= minOverloadCPUTime && s.backlogSum > limiter.MaxBurstDelay.Seconds()*s.admissionRateSum
	if (isLasting || now < s.overloadedUntil) && (!sample.CanGrow || sample.AcceptedCount >= maxHostCount) {
		s.overloadedUntil = now + limiter.OverloadDuration
	}
}

// computeMaxNeed lets a service without a backlog grow only with its request rate. A background
// thread keeps every added host busy too, which looks like a rising cost per request.
func (s *Scaler) computeMaxNeed(sample Sample) float64 {
	if cost := s.busyHostsSum / s.admissionRateSum; sample.AdmissionRate > 0 && (s.minRequestCost == 0 || cost < s.minRequestCost) {
		s.minRequestCost = cost
	}
	if sample.Backlog >= 1 {
		return math.Inf(1)
	}
	return max(s.minRequestCost*sample.ArrivalRate, limiter.TargetUtilization*float64(sample.AcceptedCount))
}

// computeNeed returns the hosts that the offered load would use fully.
func (s Sample) computeNeed() float64 {
	need := s.BusyHosts
	// On mostly idle hosts, the cap or a restore holds requests back, and further hosts would not help.
	if s.BusyHosts >= (1-BusyUtilization)*float64(s.ReadyCount) {
		offeredRate := s.ArrivalRate + s.Backlog/limiter.MaxBurstDelay.Seconds()
		need *= max(1, offeredRate/max(s.AdmissionRate, 1/s.Duration.Seconds()))
	}
	return need
}
